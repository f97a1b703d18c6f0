import { createElement, getElement, getTypedElement } from "../common/dom.js";
import { getInputTime, setInputTime } from "./history_time.js";

const STEP_S = 60;
const PLAY_INTERVAL_MS = 500;
const PLAY_STEP_S = 15;

/** The slider with the recorded times below it, and the other inputs for the time of the replay. */
export class TimeControls {
  timeS = 0;
  firstTimeS = 0;
  lastTimeS = 0;
  #slider = getTypedElement("history-slider", HTMLInputElement);
  #input = getTypedElement("history-time", HTMLInputElement);
  #playButton = getElement("history-play");
  /** @type {number | undefined} */
  #playTimer;
  #handleChange;

  /** @param {() => void} handleChange Called after the user has changed `timeS`. */
  constructor(handleChange) {
    this.#handleChange = handleChange;
    this.#slider.addEventListener("input", () => this.#changeTime(this.#slider.valueAsNumber));
    this.#input.addEventListener("change", () => {
      const timeS = getInputTime(this.#input);
      if (timeS >= 0) this.#changeTime(timeS);
    });
    getElement("history-earlier").addEventListener("click", () => this.#stepTime(-STEP_S));
    getElement("history-later").addEventListener("click", () => this.#stepTime(STEP_S));
    this.#playButton.addEventListener("click", () => this.setPlaying(!this.#playTimer));
  }

  /** @param {import("./history_api.js").Span[]} spans Not empty. */
  setSpans(spans) {
    // A host's clock can be years off.
    const timed = spans.filter(({ clock }) => clock === "gnss");
    const shown = timed.length > 0 ? timed : spans;
    this.firstTimeS = Math.min(...shown.map((span) => span.from_unix_s));
    this.lastTimeS = Math.max(...shown.map((span) => span.to_unix_s));
    Object.assign(this.#slider, { min: this.firstTimeS, max: this.lastTimeS, value: this.timeS });
    const getPercent = (/** @type {number} */ durationS) =>
      `${(100 * durationS) / (this.lastTimeS - this.firstTimeS + 1)}%`;
    getElement("history-spans").replaceChildren(
      ...shown.map((span) => {
        const bar = createElement("span", span.positions);
        bar.style.left = getPercent(span.from_unix_s - this.firstTimeS);
        bar.style.width = getPercent(span.to_unix_s - span.from_unix_s + 1);
        return bar;
      }),
    );
  }

  /** @param {number} timeS */
  setTime(timeS) {
    this.timeS = this.#slider.valueAsNumber = timeS;
    if (document.activeElement !== this.#input) setInputTime(this.#input, timeS);
  }

  /** @param {boolean} isPlaying */
  setPlaying(isPlaying) {
    clearInterval(this.#playTimer);
    this.#playTimer = isPlaying
      ? setInterval(() => this.#stepTime(PLAY_STEP_S), PLAY_INTERVAL_MS)
      : undefined;
    this.#playButton.ariaPressed = String(isPlaying);
  }

  /** @param {number} stepS */
  #stepTime(stepS) {
    const timeS = Math.min(Math.max(this.timeS + stepS, this.firstTimeS), this.lastTimeS);
    if (timeS === this.lastTimeS) this.setPlaying(false);
    this.#changeTime(timeS);
  }

  /** @param {number} timeS */
  #changeTime(timeS) {
    this.setTime(timeS);
    this.#handleChange();
  }
}
