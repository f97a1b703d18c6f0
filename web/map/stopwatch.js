/** Two clocks that differ by less than this have seen neither a sleep nor a step. */
const CLOCK_TOLERANCE_MS = 1000;

/**
 * Measures elapsed time. The monotonic clock stops while a phone sleeps,
 * and the wall clock can be set back, so each reading advances by the larger of their increments.
 * Both at once hide some time, so a disagreement of the clocks counts as a gap.
 */
export class Stopwatch {
  /** A duration that starts before this reading is only a lower bound. */
  gapEndMs = 0;
  #elapsedMs = 0;
  #monotonicMs = performance.now();
  #wallMs = Date.now();

  getElapsedMs() {
    const [monotonicMs, wallMs] = [performance.now(), Date.now()];
    const [monotonicStepMs, wallStepMs] = [monotonicMs - this.#monotonicMs, wallMs - this.#wallMs];
    this.#elapsedMs += Math.max(monotonicStepMs, wallStepMs);
    if (Math.abs(monotonicStepMs - wallStepMs) > CLOCK_TOLERANCE_MS) {
      this.gapEndMs = this.#elapsedMs;
    }
    [this.#monotonicMs, this.#wallMs] = [monotonicMs, wallMs];
    return this.#elapsedMs;
  }
}

/** The page's time base. */
export const stopwatch = new Stopwatch();

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
