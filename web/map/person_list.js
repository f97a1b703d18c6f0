import { createElement, setText, updateChildren } from "../common/dom.js";
import { formatAge } from "../common/entry_marker.js";
import { STATUS_LABELS, formatRadius } from "../common/format.js";
import { formatAssignment } from "../common/roster.js";
import { createSymbol, getStatusSymbol } from "../common/symbols.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

const DOUBLE_TAP_INTERVAL_MS = 500;
const DOUBLE_TAP_DISTANCE_PX = 20;

/** A tap on a row can move the layout, so the second tap of a double tap would hit another target. */
export function ignoreRepeatedRowTaps() {
  /** @type {MouseEvent | undefined} */
  let rowTap;
  const handleClick = (/** @type {MouseEvent} */ event) => {
    if (
      rowTap &&
      event.timeStamp - rowTap.timeStamp < DOUBLE_TAP_INTERVAL_MS &&
      Math.hypot(event.x - rowTap.x, event.y - rowTap.y) < DOUBLE_TAP_DISTANCE_PX
    ) {
      event.stopPropagation();
      return;
    }
    // A click from the keyboard has a `detail` of 0.
    const isRowTap =
      event.detail > 0 && event.target instanceof Element && event.target.closest(".person");
    rowTap = isRowTap ? event : undefined;
  };
  document.addEventListener("click", handleClick, { capture: true });
}

/**
 * Returns the two texts at the right of a row in the lists of people.
 * @param {MapEntry} entry
 */
function describePosition(entry) {
  if (entry.position) {
    return [
      `${STATUS_LABELS[entry.status]} ${formatAge(entry)}`,
      `${entry.isLowerBound ? "≥" : "±"} ${formatRadius(entry.radiusM)}`,
    ];
  }
  if (entry.isPositionWithheld) return ["Catching up", "no position"];
  return [entry.hasEmergency ? "Emergency" : STATUS_LABELS.unknown, "no position"];
}

/** A button that summarizes one person. */
class PersonRow {
  #symbol = createSymbol("unknown");
  #status = createElement("span", "row-status");
  #radius = createElement("span", "row-detail");

  /**
   * @param {import("../common/roster.js").Person} person
   * @param {() => void} handleClick
   */
  constructor(person, handleClick) {
    this.person = person;
    this.button = createElement(
      "button",
      "person",
      this.#symbol,
      createElement("bdi", "row-name", person.name),
      this.#status,
      createElement("bdi", "row-detail", formatAssignment(person)),
      this.#radius,
    );
    this.button.dataset.radio = String(person.radio);
    this.button.addEventListener("click", handleClick);
    this.item = createElement("li", "", this.button);
  }

  /**
   * @param {MapEntry} entry
   * @param {boolean} isSelected
   * @param {string[]} texts
   */
  update(entry, isSelected, [status, detail]) {
    const symbolName = entry.hasEmergency ? "emergency" : getStatusSymbol(entry);
    if (this.#symbol.dataset.symbol !== symbolName) {
      const symbol = createSymbol(symbolName);
      this.#symbol.replaceWith(symbol);
      this.#symbol = symbol;
    }
    this.button.dataset.status = entry.status;
    this.button.ariaCurrent = String(isSelected);
    setText(this.#status, status);
    setText(this.#radius, detail);
  }
}

/** A `<ul>` of people whose rows persist across refreshes. */
export class PersonList {
  #list;
  #handleSelection;
  #describeEntry;
  /** @type {Map<number, PersonRow>} */
  #rows = new Map();

  /**
   * @param {HTMLElement} list
   * @param {(radio: number) => void} handleSelection
   * @param {(entry: MapEntry) => string[]} describeEntry
   */
  constructor(list, handleSelection, describeEntry = describePosition) {
    this.#describeEntry = describeEntry;
    this.#list = list;
    this.#handleSelection = handleSelection;
  }

  /**
   * @param {MapEntry[]} entries
   * @param {number} [selected]
   */
  showEntries(entries, selected) {
    const items = entries.map((entry) => {
      const { radio } = entry.person;
      if (this.#rows.get(radio)?.person !== entry.person) this.#rows.delete(radio);
      const row =
        this.#rows.get(radio) ?? new PersonRow(entry.person, () => this.#handleSelection(radio));
      this.#rows.set(radio, row);
      row.update(entry, radio === selected, this.#describeEntry(entry));
      return row.item;
    });
    updateChildren(this.#list, items);
  }
}
