import { createElement, getElement, setText, showText, updateChildren } from "../common/dom.js";
import { ZonePeople } from "./zone_people.js";

/** @typedef {import("./zone_store.js").ShownZone} ShownZone */
/** @typedef {import("./zone_api.js").Relation} Relation */

/** @type {Relation[]} */
const RELATIONS = ["inside", "possibly_inside", "outside"];
const KIND_LABELS = { danger: "Danger zone", safety: "Safety zone", other: "Other zone" };

/** @param {ShownZone} zone */
export function formatZoneCounts(zone) {
  return `${zone.inside.length} inside, ${zone.possibly_inside.length} possibly inside`;
}

/** The list of zones, or the people of the selected one. It takes the place of the directory. */
export class ZonePanel {
  #handleZoneSelection;
  /** @type {Map<string, HTMLElement>} By zone ID. */
  #rows = new Map();
  /** @type {string | undefined} */
  #shownId;
  /** @type {Relation} */
  #relation = "inside";

  /**
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void,
   *     handleZoneSelection: (id: string) => void}} handlers
   */
  constructor(handlers) {
    this.people = new ZonePeople(getElement("zone-people"), handlers);
    this.#handleZoneSelection = handlers.handleZoneSelection;
    for (const relation of RELATIONS) {
      getElement(`${relation}-tab`).addEventListener("click", () => {
        this.#selectRelation(relation);
        handlers.handleChange();
      });
    }
  }

  /**
   * @param {ShownZone[]} zones
   * @param {ShownZone | undefined} selected
   * @param {import("../map/view_store.js").MapEntry[]} entries
   */
  showZones(zones, selected, entries) {
    getElement("zones").dataset.page = selected ? "item" : "list";
    if (selected && selected.id !== this.#shownId) {
      this.#selectRelation(RELATIONS.find((relation) => selected[relation].length) ?? "inside");
    }
    this.#shownId = selected?.id;
    setText(getElement("zones-title"), selected?.name ?? "Zones");
    showText("zones-subtitle", selected ? KIND_LABELS[selected.kind] : "");
    if (selected) this.#showPeople(selected, entries);
    const rows = (selected ? [] : zones).map((zone) => this.#updateRow(zone));
    updateChildren(getElement("zone-list"), rows);
  }

  /** @param {Relation} relation */
  #selectRelation(relation) {
    this.#relation = relation;
    this.people.resetGroups();
    getElement("zones-scroll").scrollTop = 0;
  }

  /**
   * @param {ShownZone} zone
   * @param {import("../map/view_store.js").MapEntry[]} entries
   */
  #showPeople(zone, entries) {
    for (const relation of RELATIONS) {
      getElement(`${relation}-tab`).ariaPressed = String(relation === this.#relation);
      setText(getElement(`${relation}-count`), String(zone[relation].length));
    }
    this.people.showPeople(zone[this.#relation], entries);
    getElement("no-zone-people").hidden = zone[this.#relation].length > 0;
    const count = zone.off_duty.length;
    showText("zone-off-duty", count ? `Not listed: ${count} off duty and silent.` : "");
    getElement("zone-actions").hidden = zone.is_provisioned;
    getElement("zone-provisioned").hidden = !zone.is_provisioned;
  }

  /** @param {ShownZone} zone */
  #updateRow(zone) {
    let row = this.#rows.get(zone.id);
    if (!row) {
      const texts = [createElement("bdi", "row-name"), createElement("span", "row-detail")];
      row = createElement("button", "zone-row", ...texts);
      row.addEventListener("click", () => this.#handleZoneSelection(zone.id));
      this.#rows.set(zone.id, row);
    }
    row.dataset.kind = zone.kind;
    setText(row.children[0], zone.name);
    setText(row.children[1], `${KIND_LABELS[zone.kind]} · ${formatZoneCounts(zone)}`);
    return row;
  }
}
