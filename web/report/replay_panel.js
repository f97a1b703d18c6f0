import { createElement, getElement, getTypedElement, setText } from "../common/dom.js";
import { PlaneMap } from "../common/plane_map.js";
import { sortRoster } from "../common/roster.js";
import { describeFault, formatClockTime, formatExactDuration } from "./figures.js";
import { createLinkOverlay, findComponents } from "./link_overlay.js";
import { decodeFrame } from "./replay_frame.js";
import {
  createReplayMarkers,
  findMissingEmergencies,
  showFrameSummary,
  showIslandSummary,
  showLargestErrors,
  showMissingEmergencies,
  showSubject,
} from "./replay_view.js";

/**
 * @typedef {object} ReplayTarget
 * @property {number} timeS
 * @property {[number, number]} [eventS] The start and the exclusive end of the event at `timeS`.
 * @property {number} [observer]
 * @property {number} [subject]
 */

const PLAYBACK_INTERVAL_MS = 125;
const MAX_FAULT_LANE_COUNT = 6;
/** The share of the timeline that a bar of the minimum width takes on a phone. */
const MIN_FAULT_BAR_SHARE = 0.04;

/** @param {import("../common/roster.js").Person} person */
function createOption({ radio, name }) {
  return new Option(name === `Radio ${radio}` ? name : `${name} (radio ${radio})`, String(radio));
}

/** The time slider, the choice of observer and subject, and the map that they select. */
export class ReplayPanel {
  #data;
  #map;
  #slider = getTypedElement("time", HTMLInputElement);
  #observerSelect = getTypedElement("observer", HTMLSelectElement);
  #subjectSelect = getTypedElement("subject", HTMLSelectElement);
  #linkCheckbox = getTypedElement("show-links", HTMLInputElement);
  /** @type {{index: number, frame: import("./replay_frame.js").ReplayFrame} | undefined} */
  #decoded;
  #isDecoding = false;
  #isPanPending = false;
  /** @type {{index: number, timeS: number} | undefined} The frame that replaces an event without one. */
  #missedEvent;
  /** @type {number | undefined} */
  #playbackTimer;

  /** @param {import("./report_data.js").ReportData} data */
  constructor(data) {
    this.#data = data;
    this.#map = new PlaneMap(getElement("map"), data.origin, (radio) => {
      this.#subjectSelect.value = String(radio ?? "");
      this.#refresh();
    });
    if (data.terrain) this.#map.setTerrain(data.terrain);
    for (const select of [this.#observerSelect, this.#subjectSelect]) {
      select.append(...sortRoster(data.roster).map(createOption));
    }
    this.#observerSelect.value = String(data.report.command_post?.radio ?? 0);
    this.#slider.max = String(data.replay.frames.length - 1);
    this.#slider.addEventListener("input", () => this.#refresh());
    this.#observerSelect.addEventListener("change", () => this.#refresh());
    this.#linkCheckbox.addEventListener("change", () => this.#refresh());
    this.#subjectSelect.addEventListener("change", () => this.#showSubjectPosition());
    getElement("error-list").addEventListener("click", ({ target }) => {
      if (!(target instanceof HTMLButtonElement)) return;
      this.#subjectSelect.value = target.value;
      this.#showSubjectPosition();
    });
    getElement("play").addEventListener("click", () => this.#togglePlayback());
    getElement("use-as-observer").addEventListener("click", () => {
      this.#observerSelect.value = this.#subjectSelect.value;
      this.#refresh();
    });
    setText(getElement("replay-step"), formatExactDuration(data.replay.step_s));
    this.#showFaultTimeline();
  }

  /**
   * Shows the frame nearest to `target.timeS`, if possible within `target.eventS`.
   * @param {ReplayTarget} target
   */
  async seekTarget({ timeS, eventS: [startS, endS] = [0, Infinity], observer, subject }) {
    const { frames } = this.#data.replay;
    const eventFrames = frames.filter((frame) => startS <= frame.time_s && frame.time_s < endS);
    const nearest = (eventFrames.length > 0 ? eventFrames : frames).reduce((best, frame) =>
      Math.abs(frame.time_s - timeS) <= Math.abs(best.time_s - timeS) ? frame : best,
    );
    const index = frames.indexOf(nearest);
    this.#slider.valueAsNumber = index;
    this.#missedEvent = eventFrames.length > 0 ? undefined : { index, timeS };
    this.#isPanPending = subject !== undefined;
    if (observer !== undefined) this.#observerSelect.value = String(observer);
    if (subject !== undefined) this.#subjectSelect.value = String(subject);
    await this.#refresh();
  }

  #getSubject() {
    return this.#subjectSelect.value === "" ? undefined : Number(this.#subjectSelect.value);
  }

  #showSubjectPosition() {
    this.#isPanPending = true;
    this.#refresh();
  }

  /** Puts each bar in the first lane that is free at its start, or else in the first to be free. */
  #showFaultTimeline() {
    const durationS = this.#data.report.duration_s;
    const laneEndsS = Array(MAX_FAULT_LANE_COUNT).fill(-Infinity);
    const faults = [...this.#data.faults].sort((first, second) => first.start_s - second.start_s);
    for (const fault of faults) {
      const lane = laneEndsS.findIndex(
        (endS) => endS <= Math.max(fault.start_s, Math.min(...laneEndsS)),
      );
      const minEndS = fault.start_s + MIN_FAULT_BAR_SHARE * durationS;
      laneEndsS[lane] = Math.max(fault.end_s ?? Infinity, minEndS);
      const bar = createElement("button", "");
      bar.style.gridRow = `${lane + 1} / span 1`;
      bar.title = `${formatClockTime(fault.start_s)}: ${describeFault(fault)}`;
      bar.style.marginLeft = `${(100 * fault.start_s) / durationS}%`;
      bar.style.marginRight = `${100 * Math.max(0, 1 - (fault.end_s ?? Infinity) / durationS)}%`;
      bar.addEventListener("click", () =>
        this.seekTarget({ timeS: fault.start_s, eventS: [fault.start_s, fault.end_s ?? Infinity] }),
      );
      getElement("fault-timeline").append(bar);
    }
  }

  #togglePlayback() {
    const isAtEnd = () => this.#slider.value === this.#slider.max;
    const isStarting = this.#playbackTimer === undefined;
    setText(getElement("play"), isStarting ? "Pause" : "Play");
    clearInterval(this.#playbackTimer);
    this.#playbackTimer = undefined;
    if (!isStarting) return;
    if (isAtEnd()) this.#slider.valueAsNumber = 0;
    this.#playbackTimer = setInterval(() => {
      this.#slider.stepUp();
      this.#refresh();
      if (isAtEnd()) this.#togglePlayback();
    }, PLAYBACK_INTERVAL_MS);
  }

  /** Decodes one frame at a time, and skips those that the slider has passed meanwhile. */
  async #refresh() {
    if (this.#isDecoding) return;
    this.#isDecoding = true;
    getElement("replay").ariaBusy = "true";
    do {
      const index = this.#slider.valueAsNumber;
      const { time_s: timeS, base64 } = this.#data.replay.frames[index];
      if (this.#decoded?.index !== index) {
        this.#decoded = { index, frame: await decodeFrame(base64, this.#data.roster) };
      }
      this.#showFrame(this.#decoded.frame, timeS);
    } while (this.#decoded.index !== this.#slider.valueAsNumber);
    getElement("replay").ariaBusy = "false";
    this.#isDecoding = false;
  }

  /**
   * @param {import("./replay_frame.js").ReplayFrame} frame
   * @param {number} timeS
   */
  #showFrame(frame, timeS) {
    const observer = Number(this.#observerSelect.value);
    const selected = this.#getSubject();
    const entries = frame.getView(observer);
    const isFirstFrame = getElement("clock").textContent === "";
    this.#slider.ariaValueText = formatClockTime(timeS);
    setText(getElement("clock"), formatClockTime(timeS));
    const { report, roster } = this.#data;
    const missingEmergencies = findMissingEmergencies(report.everyone.flags, entries, timeS);
    this.#map.setMarkers([
      ...createReplayMarkers(frame.radios, entries, { observer, selected }),
      ...showMissingEmergencies(missingEmergencies, frame.radios, roster),
    ]);
    if (isFirstFrame) this.#map.fitMarkers();
    if (this.#decoded?.index === this.#slider.valueAsNumber) {
      if (this.#isPanPending && selected !== undefined)
        this.#map.showPosition(frame.radios[selected].position);
      this.#isPanPending = false;
    }
    const missed =
      this.#missedEvent?.index === this.#decoded?.index ? this.#missedEvent : undefined;
    getElement("missed-event").hidden = !missed;
    if (missed) setText(getElement("missed-event-time"), formatClockTime(missed.timeS));
    showFrameSummary(frame.radios, entries, this.#data.faults, timeS);
    const components = findComponents(frame.radios, observer);
    this.#map.setOverlay(
      this.#linkCheckbox.checked ? createLinkOverlay(frame.radios, components) : undefined,
    );
    showIslandSummary(components, entries);
    showLargestErrors(frame.radios, entries);
    getElement("largest-errors").hidden = selected !== undefined;
    getElement("subject-details").hidden = selected === undefined;
    if (selected !== undefined) {
      const isMissing = missingEmergencies.has(selected);
      showSubject(roster[selected], frame.radios[selected], entries[selected], isMissing);
    }
  }
}
