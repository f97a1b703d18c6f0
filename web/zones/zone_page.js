import { createElement, getElement, getTypedElement, showText } from "../common/dom.js";
import { fetchDocument } from "../map/api.js";
import { Poller } from "../map/poller.js";
import { stopwatch } from "../map/stopwatch.js";
import { showZoneBanner } from "./zone_banner.js";
import { ZoneDialog } from "./zone_dialog.js";
import { ZoneDrawing } from "./zone_drawing.js";
import { drawZoneOverlay, listPositions } from "./zone_overlay.js";
import { ZonePanel } from "./zone_panel.js";
import { ZoneStore, getRevisionKey } from "./zone_store.js";

/** The map page refreshes at least this often, so what is shown must hold for this long. */
const REFRESH_INTERVAL_MS = 1000;

/** Connects the zones of the radio to the map, the panel, the banner and the editor. */
export class ZonePage {
  /** @type {import("../common/roster.js").Person[]} */
  #roster = [];
  #map;
  #store = new ZoneStore();
  #panel;
  #drawing;
  #dialog = new ZoneDialog((id, warning) => this.#finishChange(id, warning));
  #button = createElement("button", "panel-button zones-button", "Zones");
  /** @type {import("./zone_api.js").Landmarks | undefined} */
  #landmarks;
  /** @type {import("../map/view_store.js").MapEntry[]} */
  #entries = [];
  /** @type {import("./zone_store.js").ShownZone[]} */
  #zones = [];
  /** @type {string | undefined} */
  #selectedId;
  /** @type {string | undefined} The zone to show on the map once the radio has reported it. */
  #pendingFitId;
  /** @type {string | undefined} */
  #bannerId;
  #overlayKey = "";
  #poller = new Poller(() => this.#updateStatus());
  /** Called before the panel opens. */
  handleOpening = () => {};

  /**
   * @param {import("../common/plane_map.js").PlaneMap} map
   * @param {(radio: number) => void} handleSelection
   */
  constructor(map, handleSelection) {
    this.#map = map;
    this.#panel = new ZonePanel({
      handleSelection,
      handleChange: () => this.#render(),
      handleZoneSelection: (id) => this.#openPanel(id),
    });
    this.#drawing = new ZoneDrawing(map, {
      handleChange: () => this.#showOverlay(),
      handleFinish: () => this.#saveDrawing(),
    });
    this.#button.ariaExpanded = "false";
    map.addControl(this.#button, "topright");
    this.#connectControls();
  }

  /** @param {import("../common/roster.js").Person[]} roster */
  setRoster(roster) {
    this.#roster = roster;
    this.#panel.people.setRoster(roster);
  }

  /** Returns the zones as they stand until the next refresh. */
  getZones() {
    return this.#store.getZones(stopwatch.getElapsedMs() + REFRESH_INTERVAL_MS, stopwatch.gapEndMs);
  }

  getPoints() {
    return this.#landmarks?.points ?? [];
  }

  /** @param {import("../map/view_store.js").MapEntry[]} entries In radio order. */
  showEntries(entries) {
    this.#entries = entries;
    this.#render();
  }

  #getSelectedZone() {
    return this.#zones.find(({ id }) => id === this.#selectedId);
  }

  #connectControls() {
    const file = getTypedElement("zone-file", HTMLInputElement);
    const actions = {
      "zones-close": () => this.closePanel(),
      "zones-back": () => this.#openPanel(undefined),
      "zone-summary": () => this.#openPanel(this.#bannerId),
      "zone-acknowledge": () => {
        this.#store.acknowledgeAlerts();
        this.#render();
      },
      "zone-draw": () => this.#drawing.startDrawing(),
      "zone-redraw": () => this.#drawing.startDrawing(),
      "zone-load": () => file.click(),
      "zone-replace": () => file.click(),
      "zone-edit": () => this.#dialog.openDialog({ zone: this.#getSelectedZone() }),
      "zone-delete": () => {
        this.#dialog.openDialog({ zone: this.#getSelectedZone(), isRemoval: true });
      },
    };
    for (const [id, action] of Object.entries(actions)) {
      getElement(id).addEventListener("click", action);
    }
    this.#button.addEventListener("click", () =>
      getElement("zones").hidden ? this.#openPanel(undefined) : this.closePanel(),
    );
    file.addEventListener("change", () => {
      const body = file.files?.[0];
      if (!body) return;
      const [, name, format] = /^(.*?)\.?([^.]*)$/s.exec(body.name) ?? [];
      this.#dialog.openDialog({ zone: this.#getSelectedZone(), shape: { format, body, name } });
      // Otherwise the same file would cause no second event.
      file.value = "";
    });
  }

  /** @param {string | undefined} id Selects this zone, or else the list of zones. */
  #openPanel(id) {
    // The drawing would otherwise replace the shape of the newly selected zone.
    if (this.#drawing.isActive) return;
    this.handleOpening();
    getElement("zones").hidden = false;
    this.#button.ariaExpanded = "true";
    showText("zone-warning", "");
    this.#selectedId = this.#pendingFitId = id;
    this.#render();
  }

  closePanel() {
    getElement("zones").hidden = true;
    this.#button.ariaExpanded = "false";
    this.#selectedId = undefined;
    this.#drawing.stopDrawing();
    this.#render();
  }

  #saveDrawing() {
    const corners = this.#drawing.getCorners().map(({ eastM, northM }) => [eastM, northM]);
    const name = `Zone ${this.#zones.length + 1}`;
    const shape = { format: "plane", body: new Blob([JSON.stringify(corners)]), name };
    this.#dialog.openDialog({ zone: this.#getSelectedZone(), shape });
  }

  /**
   * @param {string} id
   * @param {string} warning
   */
  #finishChange(id, warning) {
    this.#selectedId = id;
    this.#pendingFitId = this.#drawing.isActive ? undefined : id;
    this.#drawing.stopDrawing();
    showText("zone-warning", warning && `Skipped: ${warning}.`);
    this.#poller.requestUpdate();
  }

  async #updateStatus() {
    const requestTimeMs = stopwatch.getElapsedMs();
    /** @type {import("./zone_api.js").StatusDocument} */
    const status = await fetchDocument("zone-status");
    if (getRevisionKey(status) === this.#store.revisionKey) {
      this.#store.applyStatus(status, requestTimeMs);
    } else {
      const shapes = await fetchDocument("zones");
      if (getRevisionKey(shapes) !== getRevisionKey(status)) return;
      this.#store.applyStatus(status, requestTimeMs, shapes.zones);
    }
    this.#render();
    if (!this.#landmarks) {
      this.#landmarks = await fetchDocument("landmarks");
      this.#showOverlay();
    }
  }

  #render() {
    this.#zones = this.getZones();
    const selected = this.#getSelectedZone();
    const timeMs = stopwatch.getElapsedMs() + REFRESH_INTERVAL_MS;
    getElement("zones-outdated").hidden =
      this.#store.revisionKey !== undefined && !this.#store.isOutdated(timeMs, stopwatch.gapEndMs);
    getElement("no-zones").hidden = !getElement("zones-outdated").hidden || this.#zones.length > 0;
    const problems = this.#store.problems.join("; ");
    showText("zone-notice", problems && `Zones: ${problems}.`);
    this.#bannerId = showZoneBanner(this.#zones, this.#roster)?.id;
    if (!getElement("zones").hidden) this.#panel.showZones(this.#zones, selected, this.#entries);
    if (selected && selected.id === this.#pendingFitId) {
      this.#pendingFitId = undefined;
      this.#map.fitPositions(selected.polygons_m.flatMap(([ring]) => listPositions(ring)));
    }
    // Each frame draws all markers again, so an unchanged overlay causes none.
    const overlayKey = `${this.#store.revisionKey} ${this.#selectedId}`;
    if (overlayKey !== this.#overlayKey) this.#showOverlay();
    this.#overlayKey = overlayKey;
  }

  #showOverlay() {
    const content = {
      landmarks: this.#landmarks ?? { lines: [], points: [] },
      zones: this.#zones,
      selectedId: this.#selectedId,
      draft: this.#drawing.getCorners(),
    };
    this.#map.setOverlay((context, viewport) => drawZoneOverlay(context, viewport, content));
  }
}
