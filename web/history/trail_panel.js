import { createElement, getElement, getTypedElement, setText, showText } from "../common/dom.js";
import { formatDuration, formatRadius } from "../common/format.js";
import { formatAssignment } from "../common/roster.js";
import { SearchIndex } from "../map/search.js";
import { createRow } from "./history_row.js";
import { formatDateTime, formatTimeOfDay } from "./history_time.js";
import { getTrailColor } from "./trail_overlay.js";

/** @typedef {import("../common/roster.js").Person} Person */

const MAX_MATCH_COUNT = 20;
const MAX_GAP_COUNT = 20;

/** @param {import("./history_api.js").Trail} trail */
function describeGaps({ segments }) {
  const gaps = segments.slice(1).map(([[endS]], index) => {
    const [startS] = segments[index][segments[index].length - 1];
    return `${formatTimeOfDay(startS)} (${endS > startS ? formatDuration(endS - startS) : "clock step"})`;
  });
  const rest = gaps.length > MAX_GAP_COUNT ? `, and ${gaps.length - MAX_GAP_COUNT} earlier` : "";
  return gaps.length === 0 ? "No gap" : `Gaps: ${gaps.slice(-MAX_GAP_COUNT).join(", ")}${rest}`;
}

/** @param {import("./history_api.js").TrailPoint[]} points */
function describePoints(points) {
  const [first, last] = [points[0], points[points.length - 1]].map(([timeS]) =>
    formatDateTime(timeS),
  );
  const radiusM = points.reduce((maxM, point) => Math.max(maxM, point[3]), 0);
  return `${first} to ${last}, each position within ${formatRadius(radiusM)}`;
}

/** Selects a person or a crew, and describes their trails. */
export class TrailPanel {
  /** @type {{label: string, parameters: import("./history_api.js").Parameters} | undefined} */
  selection;
  #search = getTypedElement("trail-search", HTMLInputElement);
  #duration = getTypedElement("trail-duration", HTMLSelectElement);
  /** @type {Person[]} */
  #people = [];
  /** @type {SearchIndex | undefined} */
  #index;
  #hasPermanentNumbers;
  #handleChange;

  /**
   * @param {boolean} hasPermanentNumbers If so, a number's other names are the same person's.
   * @param {() => void} handleChange
   */
  constructor(hasPermanentNumbers, handleChange) {
    this.#hasPermanentNumbers = hasPermanentNumbers;
    this.#handleChange = handleChange;
    this.#search.addEventListener("input", () => this.#showMatches());
    this.#duration.addEventListener("change", handleChange);
    getElement("trail-clear").addEventListener("click", () => {
      this.selectPerson(undefined);
      handleChange();
    });
  }

  get durationS() {
    return Number(this.#duration.value);
  }

  /** @param {Person[]} people Everyone who has had a number. */
  setPeople(people) {
    this.#people = people;
    this.#index = undefined;
  }

  /** @param {Person | undefined} person */
  selectPerson(person) {
    const name = this.#hasPermanentNumbers ? undefined : person?.name;
    this.#setSelection(person && { label: person.name, parameters: { radio: person.radio, name } });
  }

  /** @param {TrailPanel["selection"]} selection */
  #setSelection(selection) {
    this.selection = selection;
    this.#search.value = "";
    this.#search.hidden = selection !== undefined;
    getElement("trail-selection").hidden = selection === undefined;
    setText(getElement("trail-name"), selection?.label ?? "");
    this.#showMatches();
    this.showTrails(undefined);
  }

  #showMatches() {
    const query = this.#search.value.trim();
    const radios = query && (this.#index ??= new SearchIndex(this.#people)).findRadios(query);
    const people = radios ? this.#people.filter(({ radio }) => radios.has(radio)) : [];
    const crews = [...new Set(people.map(({ crew }) => crew))].filter(Boolean);
    const crewRows = crews.slice(0, MAX_MATCH_COUNT).map((crew) =>
      createRow(crew, "Whole crew", () => {
        this.#setSelection({ label: crew, parameters: { crew } });
        this.#handleChange();
      }),
    );
    const personRows = people.slice(0, MAX_MATCH_COUNT).map((person) =>
      createRow(person.name, formatAssignment(person), () => {
        this.selectPerson(person);
        this.#handleChange();
      }),
    );
    getElement("trail-matches").replaceChildren(...crewRows, ...personRows);
    showText("trail-summary", query && people.length === 0 ? "Nobody matches." : "");
  }

  /** @param {import("./history_api.js").Trail[] | undefined} trails */
  showTrails(trails) {
    const rows = (trails ?? []).map((trail, trailIndex) => {
      const row = createElement(
        "li",
        "history-row trail-row",
        createElement("bdi", "row-name", trail.name),
        createElement("span", "row-detail", describePoints(trail.segments.flat())),
        createElement("span", "row-detail", describeGaps(trail)),
      );
      row.style.borderLeftColor = getTrailColor(trailIndex);
      return row;
    });
    getElement("trail-list").replaceChildren(...rows);
    if (!trails) return;
    const stride = Math.max(...trails.map((trail) => trail.stride));
    showText(
      "trail-summary",
      trails.length === 0
        ? "No position was recorded in this time."
        : "Each line runs from a ring to a dot. Between two lines, the path is unknown." +
            (stride > 1
              ? ` Only 1 in ${stride} positions is drawn; a shorter time shows all.`
              : ""),
    );
  }
}
