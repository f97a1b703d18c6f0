import { getElement, setText } from "../common/dom.js";
import { createEntryMarkers } from "../common/entry_marker.js";
import { PlaneMap } from "../common/plane_map.js";
import { NO_RADIO, OrderPage } from "../orders/order_page.js";
import { ZonePage } from "../zones/zone_page.js";
import { showDetails, showScrollIndicator } from "./details_card.js";
import { DirectoryPanel } from "./directory_panel.js";
import { isActive } from "./duty.js";
import { EmergencyPanel } from "./emergency_panel.js";
import { connectExportLinks } from "./export.js";
import { showOwnStatus, showPositionNotice } from "./own_status_panel.js";
import { ignoreRepeatedRowTaps } from "./person_list.js";
import { createSurveyedMarkers } from "./surveyed_marker.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

/** Shows entries on the map and in the panels, and tracks the selected person. */
export class MapPage {
  #observer;
  #directory;
  #emergencies;
  #zones;
  #orders;
  /** @type {MapEntry[]} */
  #entries = [];
  /** @type {number | undefined} */
  #selected;
  /** @type {Element | null} What had the focus when the card was opened. */
  #opener = null;
  /** @type {import("./api.js").OwnStatus | undefined} */
  #ownStatus;

  /** @param {import("./api.js").Incident} incident */
  constructor(incident) {
    this.#observer = incident.observer;
    const handleSelection = (/** @type {number} */ radio) => this.#showPerson(radio);
    this.map = new PlaneMap(
      getElement("map"),
      incident.origin,
      (radio) => this.#selectPerson(radio === NO_RADIO ? undefined : radio),
      (isFollowing) => (getElement("details-follow").ariaPressed = String(isFollowing)),
    );
    this.#directory = new DirectoryPanel({
      handleSelection,
      handleChange: () => this.#render(),
      handleSubmit: () => this.#showMatches(),
    });
    this.#emergencies = new EmergencyPanel(incident, handleSelection);
    this.#zones = new ZonePage(this.map, handleSelection);
    this.#orders = new OrderPage(incident, this.map, this.#zones, {
      handleSelection,
      handleChange: () => this.#render(),
    });
    getElement("details-close").addEventListener("click", () => this.#closeCard());
    getElement("details").addEventListener("scroll", showScrollIndicator);
    document.addEventListener("keydown", ({ key, target }) => {
      // Escape first closes a dialog, or empties the search field.
      const hasOtherEffect =
        document.querySelector("dialog[open]") ||
        (target instanceof HTMLInputElement && target.value !== "");
      if (key === "Escape" && !hasOtherEffect && this.#selected !== undefined) this.#closeCard();
    });
    connectExportLinks(
      incident,
      () => this.#entries,
      () => this.#zones.getZones(),
    );
    getElement("details-follow").addEventListener("click", () => this.#toggleFollowing());
    ignoreRepeatedRowTaps();
    this.setRoster(incident.roster);
  }

  get selectedRadio() {
    return this.#selected;
  }

  /** @param {import("../common/roster.js").Person[]} roster */
  setRoster(roster) {
    this.#directory.setRoster(roster);
    this.#zones.setRoster(roster);
    this.#orders.setRoster(roster);
    setText(getElement("observer"), roster[this.#observer].name);
  }

  /** @param {MapEntry[]} entries In radio order. */
  showEntries(entries) {
    const getPositionCount = (/** @type {MapEntry[]} */ list) =>
      list.filter((entry) => entry.position).length;
    const hasNewPositions = getPositionCount(entries) > getPositionCount(this.#entries);
    this.#entries = entries;
    this.#render();
    if (hasNewPositions && !this.map.hasUserMoved) this.map.fitMarkers();
  }

  /**
   * @param {import("./api.js").View} view
   * @param {number} timeMs
   */
  showOwnStatus(view, timeMs) {
    this.#ownStatus = view.own_status;
    showOwnStatus(view.own_status);
    this.#emergencies.applyView(view, this.#observer, timeMs);
  }

  /** @param {number | undefined} radio */
  #selectPerson(radio) {
    if (radio !== this.#selected) {
      this.#opener = document.activeElement;
      getElement("details").scrollTop = 0;
    }
    this.#selected = radio;
    this.map.followRadio(radio);
    this.#render();
  }

  /** Returns the focus to what opened the card, or else to the person's row or the map. */
  #closeCard() {
    const row = document.querySelector(`.person[data-radio="${this.#selected}"]`);
    const opener = this.#opener;
    this.#selectPerson(undefined);
    const target = [opener, row].find(
      (element) => element?.matches(".person") && element.isConnected,
    );
    (target instanceof HTMLElement ? target : getElement("map")).focus();
  }

  /** @param {number} radio */
  #showPerson(radio) {
    const { position, status, radiusM } = this.#entries[radio];
    // The map must not stay centered on the previous person.
    if (!position) this.map.fitMarkers();
    this.#selectPerson(radio);
    this.map.hasUserMoved = true;
    if (position) this.map.showPosition(position, status === "live" ? 0 : radiusM);
  }

  #toggleFollowing() {
    if (this.map.isFollowing) this.map.followRadio(undefined);
    else if (this.#selected !== undefined) this.#showPerson(this.#selected);
  }

  #showMatches() {
    const { matches } = this.#directory;
    if (matches?.size === 1) return this.#showPerson([...matches][0]);
    if (this.#selected !== undefined && matches?.size && !matches.has(this.#selected)) {
      this.#selectPerson(undefined);
    }
    this.map.hasUserMoved = true;
    this.map.fitMarkers(matches);
  }

  #render() {
    const entries = this.#entries;
    const selected = this.#selected;
    const unanswered = this.#orders.getMissingRadios();
    const matches = unanswered ?? this.#directory.matches;
    const focus = { observer: this.#observer, selected, matches, unanswered };
    const isMarked = (/** @type {MapEntry} */ entry) =>
      isActive(entry) || entry.person.radio === selected || focus.matches?.has(entry.person.radio);
    this.map.setMarkers(
      entries
        .filter(isMarked)
        .flatMap((entry) => [
          ...createSurveyedMarkers(entry, selected),
          ...createEntryMarkers(entry, focus),
        ])
        .concat(this.#orders.createMarkers()),
    );
    this.#directory.showEntries(entries, selected);
    this.#emergencies.showEntries(entries);
    this.#zones.showEntries(entries);
    this.#orders.showEntries(entries, selected);
    showPositionNotice(entries, this.#ownStatus);
    showDetails(selected === undefined ? undefined : entries[selected], entries[this.#observer]);
    for (const status of ["live", "stale", "recovered", "unknown"]) {
      const count = entries.filter((entry) => entry.status === status && isActive(entry)).length;
      setText(getElement(`${status}-count`), String(count));
    }
  }
}
