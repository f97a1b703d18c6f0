import { createElement, getElement, setText, showText } from "../common/dom.js";
import { createEntryMarkers } from "../common/entry_marker.js";
import { PlaneMap } from "../common/plane_map.js";
import { sortRoster } from "../common/roster.js";
import { fetchDocument } from "../map/api.js";
import { isActive } from "../map/duty.js";
import { Poller } from "../map/poller.js";
import { drawZoneOverlay } from "../zones/zone_overlay.js";
import { EventPanel } from "./event_panel.js";
import { ExportPanel } from "./export_panel.js";
import { HistoryError, describeFailure, fetchHistory } from "./history_api.js";
import { formatDateTime } from "./history_time.js";
import { updateRecorderNotice } from "./recorder_notice.js";
import { convertEntry, describeLimits, showReplayLists } from "./replay_panel.js";
import { TimeControls } from "./time_controls.js";
import { drawTrails, getPointPosition } from "./trail_overlay.js";
import { TrailPanel } from "./trail_panel.js";

const TAB_NAMES = ["replay", "trail", "event", "export"];

/**
 * Replays the history on a map of its own, which covers the live map and its panel. The banners and
 * notices above them stay live.
 */
export class HistoryPage {
  #incident;
  #map;
  #time = new TimeControls(() => {
    this.#periodId = undefined;
    this.#loadReplay();
  });
  #trails;
  #events = new EventPanel((event) => {
    this.#time.setTime(event.time_unix_s);
    this.#periodId = event.period;
    this.#selected = event.person?.radio;
    this.#loadReplay();
  });
  #exports = new ExportPanel();
  /** @type {{replay: import("./history_api.js").Replay, trails?: import("./history_api.js").Trail[]} | undefined} */
  #shown;
  /** @type {import("../zones/zone_api.js").Landmarks | undefined} */
  #landmarks;
  /** @type {number | undefined} Selects among periods that a clock step has made overlap. */
  #periodId;
  /** @type {number | undefined} */
  #selected;
  #isLoading = false;
  /** What the next load must do. */
  #pending = { isRequested: false, needsLatest: false, needsFit: false };

  /**
   * @param {import("../map/api.js").Incident} incident
   * @param {import("../map/map_page.js").MapPage} livePage
   */
  constructor(incident, livePage) {
    this.#incident = incident;
    this.#map = new PlaneMap(getElement("history-map"), incident.origin, (radio) => {
      this.#selectPerson(radio);
      if (radio !== undefined) this.#showTab("replay");
    });
    this.#trails = new TrailPanel(incident.fingerprint !== undefined, () =>
      this.#loadReplay({ needsFit: true }),
    );
    const button = createElement("button", "history-button", "History");
    livePage.map.addControl(button, "bottomright");
    button.addEventListener("click", () => this.#openHistory(livePage.selectedRadio));
    getElement("history-close").addEventListener("click", () => {
      this.#setOpen(false);
      button.focus();
    });
    getElement("history-latest").addEventListener("click", () =>
      this.#loadReplay({ needsLatest: true }),
    );
    for (const name of TAB_NAMES) {
      getElement(`${name}-tab`).addEventListener("click", () => this.#showTab(name));
    }
    // These buttons show something on the live map, or in its panel.
    const handleClick = (/** @type {Event} */ { target }) => {
      const selector = ":is(#emergency-banner, #notices) button, #menu-button";
      if (target instanceof Element && target.closest(selector)) this.#setOpen(false);
    };
    document.addEventListener("click", handleClick, { capture: true });
    new Poller(updateRecorderNotice);
  }

  /** @param {boolean} isOpen */
  #setOpen(isOpen) {
    getElement("history-view").hidden = getElement("history").hidden = !isOpen;
    this.#time.setPlaying(false);
  }

  /** @param {number | undefined} radio Shows this person's trail. */
  #openHistory(radio) {
    this.#setOpen(true);
    this.#selected = radio;
    this.#trails.selectPerson(radio === undefined ? undefined : this.#incident.roster[radio]);
    this.#showTab(radio === undefined ? "replay" : "trail");
    getElement("history-close").focus();
    this.#loadReplay({ needsLatest: true, needsFit: true });
    if (!this.#landmarks) this.#loadBackground().catch(console.warn);
  }

  async #loadBackground() {
    if (this.#incident.has_terrain) this.#map.setTerrain(await fetchDocument("terrain"));
    this.#landmarks = await fetchDocument("landmarks");
    this.#renderMap();
  }

  /** @param {string} shownName */
  #showTab(shownName) {
    for (const name of TAB_NAMES) {
      getElement(`${name}-tab`).ariaPressed = String(name === shownName);
      getElement(`${name}-page`).hidden = name !== shownName;
    }
    if (shownName === "event") this.#events.loadEvents();
    if (shownName === "export") {
      const { selection } = this.#trails;
      const { firstTimeS, lastTimeS, timeS } = this.#time;
      const [fromS, toS] = selection ? [this.#getTrailStartS(), timeS] : [firstTimeS, lastTimeS];
      this.#exports.setRange(fromS, toS, selection);
    }
  }

  #getTrailStartS() {
    const { firstTimeS, timeS } = this.#time;
    return Math.min(timeS, Math.max(firstTimeS, timeS - this.#trails.durationS));
  }

  /** Has one load in progress at a time, and follows it with one for all changes made meanwhile. */
  async #loadReplay({ needsLatest = false, needsFit = false } = {}) {
    this.#pending.isRequested = true;
    this.#pending.needsLatest ||= needsLatest;
    this.#pending.needsFit ||= needsFit;
    if (this.#isLoading) return;
    this.#isLoading = true;
    getElement("history-view").ariaBusy = "true";
    while (this.#pending.isRequested) {
      const request = this.#pending;
      this.#pending = { isRequested: false, needsLatest: false, needsFit: false };
      try {
        if (request.needsLatest) await this.#loadIndex();
        await this.#loadTime();
        if (request.needsFit) this.#fitMap();
      } catch (cause) {
        showText("history-limits", `The replay was not updated: ${describeFailure(cause)}.`);
      }
    }
    this.#isLoading = false;
    getElement("history-view").ariaBusy = "false";
  }

  async #loadIndex() {
    /** @type {import("./history_api.js").HistoryIndex} */
    const { spans, people } = await fetchHistory("index");
    if (spans.length === 0) throw new HistoryError("nothing has been recorded yet");
    this.#trails.setPeople(people);
    this.#time.setSpans(spans);
    this.#time.setTime(spans[spans.length - 1].to_unix_s);
    this.#periodId = undefined;
  }

  /** The banner's time changes together with what the map shows. */
  async #loadTime() {
    const { timeS } = this.#time;
    const { selection } = this.#trails;
    const range = { from: this.#getTrailStartS(), to: timeS };
    const [replay, result] = await Promise.all([
      fetchHistory("view", { time: timeS, period: this.#periodId }),
      selection && fetchHistory("trails", { ...selection.parameters, ...range }),
    ]);
    if (result) result.trails = sortRoster(result.trails);
    replay.damaged_block_count += result?.damaged_block_count ?? 0;
    this.#shown = {
      replay,
      trails: selection === this.#trails.selection ? result?.trails : undefined,
    };
    setText(getElement("history-shown-time"), formatDateTime(timeS));
    showText("history-limits", describeLimits(replay));
    this.#trails.showTrails(this.#shown.trails);
    this.#selectPerson(this.#selected);
  }

  /** @param {number | undefined} radio */
  #selectPerson(radio) {
    this.#selected = radio;
    if (!this.#shown) return;
    const { replay } = this.#shown;
    showReplayLists(replay, radio, this.#incident.origin, (listedRadio) => {
      const { position, radiusM } = convertEntry(replay.entries[listedRadio]);
      this.#selectPerson(listedRadio);
      if (position) this.#map.showPosition(position, radiusM);
    });
    this.#renderMap();
  }

  #renderMap() {
    if (!this.#shown) return;
    const { replay, trails } = this.#shown;
    const matches = trails && new Set(trails.map(({ radio }) => radio));
    const focus = { observer: this.#incident.observer, selected: this.#selected, matches };
    this.#map.setMarkers(
      replay.entries
        .map(convertEntry)
        .filter((entry) => isActive(entry) || matches?.has(entry.person.radio))
        .flatMap((entry) => createEntryMarkers(entry, focus)),
    );
    const landmarks = this.#landmarks ?? { lines: [], points: [] };
    const content = { landmarks, zones: replay.zones, selectedId: undefined, draft: [] };
    this.#map.setOverlay((context, viewport) => {
      drawZoneOverlay(context, viewport, content);
      drawTrails(context, viewport, trails ?? []);
    });
  }

  #fitMap() {
    const points = this.#shown?.trails?.flatMap(({ segments }) => segments.flat()) ?? [];
    if (points.length > 0) this.#map.fitPositions(points.map(getPointPosition));
    else this.#map.fitMarkers();
  }
}
