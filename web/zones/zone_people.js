import { createElement, setText, updateChildren } from "../common/dom.js";
import { sortRoster } from "../common/roster.js";
import { isCrewMember } from "../map/duty.js";
import { PersonList } from "../map/person_list.js";

/** @typedef {import("../map/view_store.js").MapEntry} MapEntry */

/** In a longer list, crews start collapsed. */
const MAX_EXPANDED_COUNT = 30;
/** Rows of a crew that each click on "Show more" adds. */
const PAGE_SIZE = 100;

/** One crew's people in the list. It creates rows only while it is expanded. */
class CrewGroup {
  #count = createElement("span", "");
  #moreButton = createElement("button", "show-more", "Show more");
  #list;
  #rowLimit = PAGE_SIZE;
  /** @type {boolean | undefined} The user's choice. */
  #isExpanded;

  /**
   * @param {string} crew
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void}} handlers
   */
  constructor(crew, { handleSelection, handleChange }) {
    const list = createElement("ul", "");
    const name = createElement("bdi", "", crew || "No crew");
    const summary = createElement("summary", "", name, this.#count);
    this.element = createElement("details", "crew", summary, list, this.#moreButton);
    this.#list = new PersonList(list, handleSelection);
    summary.addEventListener("click", (event) => {
      event.preventDefault();
      this.#isExpanded = !this.element.open;
      handleChange();
    });
    this.#moreButton.addEventListener("click", () => {
      this.#rowLimit += PAGE_SIZE;
      handleChange();
    });
  }

  /**
   * @param {MapEntry[]} entries
   * @param {number} crewSize
   * @param {boolean} isListShort
   */
  showEntries(entries, crewSize, isListShort) {
    this.element.open = this.#isExpanded ?? isListShort;
    setText(this.#count, `${entries.length} of ${crewSize}`);
    this.#list.showEntries(this.element.open ? entries.slice(0, this.#rowLimit) : []);
    this.#moreButton.hidden = entries.length <= this.#rowLimit;
  }
}

/** A list of people by division and crew. */
export class ZonePeople {
  #container;
  #handlers;
  /** @type {Map<string, Map<string, number[]>>} Radios by division and crew, sorted by name. */
  #divisions = new Map();
  /** @type {Map<number[], CrewGroup>} */
  #groups = new Map();
  /** @type {Map<string, HTMLElement>} */
  #headings = new Map();

  /**
   * @param {HTMLElement} container
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void}} handlers
   */
  constructor(container, handlers) {
    this.#container = container;
    this.#handlers = handlers;
  }

  /** @param {import("../common/roster.js").Person[]} roster */
  setRoster(roster) {
    this.#divisions.clear();
    this.resetGroups();
    const { compare } = new Intl.Collator(undefined, { numeric: true });
    const people = sortRoster(roster).sort((first, second) =>
      compare(first.division ?? "", second.division ?? ""),
    );
    for (const { radio, crew, division = "" } of people) {
      const crews = this.#divisions.get(division) ?? new Map();
      this.#divisions.set(division, crews);
      if (!crews.has(crew)) crews.set(crew, []);
      crews.get(crew).push(radio);
    }
  }

  /** Forgets which crews the user has expanded. */
  resetGroups() {
    this.#groups.clear();
  }

  /**
   * @param {number[]} radios
   * @param {MapEntry[]} entries In radio order.
   */
  showPeople(radios, entries) {
    const listed = new Set(radios);
    const children = [...this.#divisions].flatMap(([division, crews]) => {
      let count = 0;
      const elements = [...crews].flatMap(([crew, members]) => {
        const shown = members.filter((radio) => listed.has(radio)).map((radio) => entries[radio]);
        if (shown.length === 0) return [];
        count += shown.length;
        const group = this.#groups.get(members) ?? new CrewGroup(crew, this.#handlers);
        this.#groups.set(members, group);
        const counted = members.filter(
          (radio) => listed.has(radio) || isCrewMember(entries[radio]),
        );
        group.showEntries(shown, counted.length, listed.size <= MAX_EXPANDED_COUNT);
        return [group.element];
      });
      const hasHeading = count > 0 && (division !== "" || this.#divisions.size > 1);
      return hasHeading ? [this.#updateHeading(division, count), ...elements] : elements;
    });
    updateChildren(this.#container, children);
  }

  /**
   * @param {string} division
   * @param {number} count
   */
  #updateHeading(division, count) {
    const name = /^(div|$)/i.test(division) ? division || "No division" : `Division ${division}`;
    const heading =
      this.#headings.get(division) ??
      createElement("h3", "", createElement("bdi", "", name), createElement("span", ""));
    this.#headings.set(division, heading);
    setText(heading.children[1], String(count));
    return heading;
  }
}
