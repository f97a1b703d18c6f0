import { getElement } from "../common/dom.js";

const PERIOD_S = 2;
/** The frequency of each quarter second at the start of a period. */
const TONES_HZ = [1320, 880, 1320, 880];

/** @param {AudioContext} context */
function createAlarmBuffer(context) {
  const buffer = context.createBuffer(1, PERIOD_S * context.sampleRate, context.sampleRate);
  const samples = buffer.getChannelData(0);
  for (let index = 0; index < samples.length; index++) {
    const timeS = index / context.sampleRate;
    samples[index] = 0.8 * Math.sin(2 * Math.PI * (TONES_HZ[Math.floor(4 * timeS)] ?? 0) * timeS);
  }
  return buffer;
}

/** An alarm that loops without a timer. A browser permits it only after a tap on the page. */
export class OrderSound {
  /** @type {AudioContext | undefined} */
  #context;
  /** @type {AudioBufferSourceNode | undefined} */
  #source;

  constructor() {
    for (const type of ["click", "keydown"]) {
      document.addEventListener(type, () => this.#getContext().resume(), { capture: true });
    }
  }

  /** @param {boolean} isPlaying */
  setPlaying(isPlaying) {
    if (isPlaying && !this.#source) {
      const context = this.#getContext();
      const buffer = createAlarmBuffer(context);
      this.#source = new AudioBufferSourceNode(context, { buffer, loop: true });
      this.#source.connect(context.destination);
      this.#source.start();
    } else if (!isPlaying) {
      this.#source?.stop();
      this.#source = undefined;
    }
  }

  #getContext() {
    if (!this.#context) {
      const context = (this.#context = new AudioContext());
      context.onstatechange = () => {
        getElement("sound-notice").hidden = context.state === "running";
      };
    }
    return this.#context;
  }
}
