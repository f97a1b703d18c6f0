/**
 * Measures elapsed time without understating it. The monotonic clock stops while a phone sleeps,
 * and the wall clock can be set back, so each reading advances by the larger of their increments.
 */
export class Stopwatch {
  #elapsedMs = 0;
  #monotonicMs = performance.now();
  #wallMs = Date.now();

  getElapsedMs() {
    const [monotonicMs, wallMs] = [performance.now(), Date.now()];
    this.#elapsedMs += Math.max(monotonicMs - this.#monotonicMs, wallMs - this.#wallMs);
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
