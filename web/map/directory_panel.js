import { getElement, getTypedElement, setText } from "../common/dom.js";
import { sortRoster } from "../common/roster.js";
import { PersonList } from "./person_list.js";
import { SearchIndex } from "./search.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

/** Rows added by each click on "Show more". A bounded list keeps refreshes fast on a phone. */
const PAGE_SIZE = 100;

/**
 * Returns the entries that are not live, longest silence first, then those never heard.
 * @param {MapEntry[]} entries
 */
function getSilentEntries(entries) {
  return entries
    .filter((entry) => entry.status !== "live")
    .sort((first, second) => second.ageS - first.ageS);
}

/** The search field and the lists of silent people and of everyone. */
export class DirectoryPanel {
  /** @type {Set<number> | undefined} The result of the active search, best match first. */
  matches;
  #list;
  #radiosByCrew;
  /** @type {"silent" | "everyone"} */
  #tab = "silent";
  #rowLimit = PAGE_SIZE;

  /**
   * @param {import("../common/roster.js").Person[]} roster
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void,
   *     handleSubmit: () => void}} handlers
   */
  constructor(roster, { handleSelection, handleChange, handleSubmit }) {
    this.#list = new PersonList(getElement("people"), handleSelection);
    const sortedRoster = sortRoster(roster);
    this.#radiosByCrew = sortedRoster.map((person) => person.radio);

    const selectTab = (/** @type {"silent" | "everyone"} */ tab) => {
      this.#tab = tab;
      this.#rowLimit = PAGE_SIZE;
      getElement("people-scroll").scrollTop = 0;
      handleChange();
    };
    getElement("silent-tab").addEventListener("click", () => selectTab("silent"));
    getElement("everyone-tab").addEventListener("click", () => selectTab("everyone"));
    const index = new SearchIndex(sortedRoster);
    const search = getTypedElement("search", HTMLInputElement);
    let tabBeforeSearch = this.#tab;
    search.addEventListener("input", () => {
      if (!this.matches) tabBeforeSearch = this.#tab;
      this.matches = search.value.trim() ? index.findRadios(search.value) : undefined;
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

  /**
   * @param {MapEntry[]} entries In radio order.
   * @param {number} [selected]
   */
  showEntries(entries, selected) {
    const everyone = [...(this.matches ?? this.#radiosByCrew)].map((radio) => entries[radio]);
    const lists = { silent: getSilentEntries(everyone), everyone };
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
    setText(
      getElement("empty-list"),
      this.matches
        ? "Nobody in this list matches the search."
        : "Nobody is silent. Everyone is live.",
    );
  }
}
