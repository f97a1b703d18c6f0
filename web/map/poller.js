import { sleep } from "./stopwatch.js";

const POLL_INTERVAL_MS = 1000;

/** Repeats an update, with a pause of one second, whether or not it fails. */
export class Poller {
  /** Ends the pause. During an update, it ends the following one. */
  requestUpdate = () => {};

  /** @param {() => Promise<void>} update */
  constructor(update) {
    this.#runUpdates(update);
  }

  /** @param {() => Promise<void>} update */
  async #runUpdates(update) {
    for (;;) {
      const request = new Promise((resolve) => (this.requestUpdate = () => resolve(undefined)));
      await update().catch(console.warn);
      await Promise.race([sleep(POLL_INTERVAL_MS), request]);
    }
  }
}
