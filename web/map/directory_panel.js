import { getElement, getTypedElement, setText } from "../common/dom.js";
import { sortRoster } from "../common/roster.js";
import { isExpected, isInUse } from "./duty.js";
import { PersonList } from "./person_list.js";
import { SearchIndex } from "./search.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */
/** @typedef {"silent" | "off-duty" | "everyone"} Tab */

/** Rows added by each click on "Show more". A bounded list keeps refreshes fast on a phone. */
const PAGE_SIZE = 100;

/**
 * Returns the expected entries that are not live, longest silence first, then those never heard.
 * @param {MapEntry[]} entries
 */
function getSilentEntries(entries) {
  return entries
    .filter((entry) => entry.status !== "live" && isExpected(entry))
    .sort((first, second) => second.ageS - first.ageS);
}

/** The search field and the lists of silent people, of those off duty and of everyone. */
export class DirectoryPanel {
  /** @type {Set<number> | undefined} The result of the active search, best match first. */
  matches;
  #list;
  /** @type {number[]} */
  #radiosByCrew = [];
  #index = new SearchIndex([]);
  /** @type {Tab} */
  #tab = "silent";
  #rowLimit = PAGE_SIZE;

  /**
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void,
   *     handleSubmit: () => void}} handlers
   */
  constructor({ handleSelection, handleChange, handleSubmit }) {
    this.#list = new PersonList(getElement("people"), handleSelection);

    const selectTab = (/** @type {Tab} */ tab) => {
      this.#tab = tab;
      this.#rowLimit = PAGE_SIZE;
      getElement("people-scroll").scrollTop = 0;
      handleChange();
    };
    getElement("silent-tab").addEventListener("click", () => selectTab("silent"));
    getElement("off-duty-tab").addEventListener("click", () => selectTab("off-duty"));
    getElement("everyone-tab").addEventListener("click", () => selectTab("everyone"));
    const search = getTypedElement("search", HTMLInputElement);
    let tabBeforeSearch = this.#tab;
    search.addEventListener("input", () => {
      if (!this.matches) tabBeforeSearch = this.#tab;
      this.#updateMatches();
      selectTab(this.matches ? "everyone" : tabBeforeSearch);
    });
    search.addEventListener("keydown", (event) => {
      if (event.key === "Enter") handleSubmit();
    });
    getElement("show-more").addEventListener("click", () => {
      this.#rowLimit += PAGE_SIZE;
      handleChange();
    });
  }

  /** @param {import("../common/roster.js").Person[]} roster */
  setRoster(roster) {
    const sortedRoster = sortRoster(roster);
    this.#radiosByCrew = sortedRoster.map((person) => person.radio);
    this.#index = new SearchIndex(sortedRoster);
    if (this.matches) this.#updateMatches();
  }

  #updateMatches() {
    const query = getTypedElement("search", HTMLInputElement).value;
    this.matches = query.trim() ? this.#index.findRadios(query) : undefined;
  }

  /**
   * @param {MapEntry[]} entries In radio order.
   * @param {number} [selected]
   */
  showEntries(entries, selected) {
    const everyone = [...(this.matches ?? this.#radiosByCrew)]
      .map((radio) => entries[radio])
      .filter(isInUse);
    const offDuty = everyone.filter((entry) => !isExpected(entry));
    const lists = { silent: getSilentEntries(everyone), "off-duty": offDuty, everyone };
    getElement("off-duty-tab").hidden = offDuty.length === 0 && this.#tab !== "off-duty";
    setText(getElement("off-duty-count"), String(offDuty.length));
    for (const tab of Object.keys(lists)) {
      getElement(`${tab}-tab`).ariaPressed = String(tab === this.#tab);
    }
    const silentTotal = this.matches ? ` of ${getSilentEntries(entries).length}` : "";
    setText(getElement("silent-count"), lists.silent.length + silentTotal);
    setText(getElement("everyone-count"), String(everyone.length));
    const shown = lists[this.#tab];
    this.#list.showEntries(shown.slice(0, this.#rowLimit), selected);
    getElement("show-more").hidden = shown.length <= this.#rowLimit;
    getElement("empty-list").hidden = shown.length > 0;
    const emptyText =
      this.#tab === "off-duty"
        ? "Nobody is off duty."
        : `Nobody is silent. Everyone ${offDuty.length > 0 ? "on shift " : ""}is live.`;
    setText(
      getElement("empty-list"),
      this.matches ? "Nobody in this list matches the search." : emptyText,
    );
  }
}
