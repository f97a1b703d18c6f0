import { createElement, getElement, showText } from "../common/dom.js";
import { formatLabelName } from "../common/entry_marker.js";
import { formatDuration } from "../common/format.js";
import { fetchDocument } from "../map/api.js";
import { isCrewMember } from "../map/duty.js";
import { Poller } from "../map/poller.js";
import { stopwatch } from "../map/stopwatch.js";
import { hasSecret, setSecret } from "./command_secret.js";
import { showEmergencyAcknowledgment } from "./emergency_acknowledgment.js";
import { checkSecret } from "./order_api.js";
import { OrderBanner } from "./order_banner.js";
import { OrderDialog } from "./order_dialog.js";
import { OrderPanel } from "./order_panel.js";
import { describeProgress, formatPeople, isolateText } from "./order_text.js";

/** @typedef {import("./order_api.js").Order} Order */
/** @typedef {import("../map/view_store.js").MapEntry} MapEntry */

/** The page marks the orders as outdated once its newest list is older than this. */
const LIST_TIMEOUT_MS = 5000;
const CATCH_UP_TEXT =
  "This may be incomplete or outdated: the radio is still catching up after its start.";
/** The `radio` of a marker that is no person. */
export const NO_RADIO = -1;

/** @param {Order} order */
function listMissing(order) {
  return order.is_active ? [...order.pending, ...order.delivered] : [];
}

/** Connects the orders of the radio to the banner, the panel, the dialog and the map. */
export class OrderPage {
  #incident;
  #map;
  #zones;
  #handleChange;
  #banner;
  #panel;
  #dialog = new OrderDialog((id) => this.#finishChange(id));
  #button = createElement("button", "panel-button orders-button", "Orders");
  #poller = new Poller(() => this.#updateList());
  /** @type {import("./order_api.js").OrderList} */
  #list = { has_command_role: false, is_catching_up: false, last_ended_ids: [], orders: [] };
  #listTimeMs = 0;
  /** @type {number | undefined} */
  #selectedId;
  /** @type {number | undefined} The order whose people to show once the radio has listed it. */
  #pendingFitId;

  /**
   * @param {import("../map/api.js").Incident} incident
   * @param {import("../common/plane_map.js").PlaneMap} map
   * @param {import("../zones/zone_page.js").ZonePage} zones
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void}} handlers
   */
  constructor(incident, map, zones, handlers) {
    this.#incident = incident;
    this.#map = map;
    this.#zones = zones;
    this.#handleChange = handlers.handleChange;
    this.#banner = new OrderBanner(incident, () => {
      this.#poller.requestUpdate();
      this.#handleChange();
    });
    this.#panel = new OrderPanel(incident, {
      ...handlers,
      handleOrderSelection: (id) => this.#openPanel(id),
    });
    this.#button.ariaExpanded = "false";
    this.#button.hidden = true;
    map.addControl(this.#button, "topright");
    zones.handleOpening = () => this.#closePanel();
    this.#connectControls();
  }

  /** @param {import("../common/roster.js").Person[]} roster */
  setRoster(roster) {
    this.#panel.people.setRoster(roster);
  }

  /** Returns who has not acknowledged the selected order, unless that is nobody. */
  getMissingRadios() {
    const selected = this.#getSelectedOrder();
    const radios = new Set(selected && listMissing(selected));
    return radios.size > 0 ? radios : undefined;
  }

  /**
   * Returns the destinations of this radio's orders and of the selected one.
   * @returns {import("../common/scene.js").Marker[]}
   */
  createMarkers() {
    const orders = [...this.#banner.listOrders(), this.#getSelectedOrder()];
    return [...new Map(orders.map((order) => [order?.id, order])).values()].flatMap((order) =>
      order?.point && order.is_active
        ? {
            radio: NO_RADIO,
            position: { eastM: order.point.east_m, northM: order.point.north_m },
            symbols: ["destination"],
            label: formatLabelName(order.text),
            priority: 2,
          }
        : [],
    );
  }

  /**
   * @param {MapEntry[]} entries In radio order.
   * @param {number | undefined} selectedRadio
   */
  showEntries(entries, selectedRadio) {
    const ageMs = stopwatch.getElapsedMs() - this.#listTimeMs;
    const isAfterGap = this.#listTimeMs < stopwatch.gapEndMs;
    const isOutdated = ageMs >= LIST_TIMEOUT_MS || isAfterGap;
    const { orders, has_command_role: hasRole, is_catching_up: isCatchingUp } = this.#list;
    const isOpen = !getElement("orders").hidden;
    this.#banner.showOrders(entries[this.#incident.observer], isOutdated);
    for (const id of ["own-orders-unconfirmed", "orders-unconfirmed"]) {
      showText(id, isCatchingUp ? CATCH_UP_TEXT : "");
    }
    this.#button.hidden = !hasRole && orders.length === 0 && !isOpen;
    const age = `${isAfterGap ? "≥ " : ""}${formatDuration(ageMs / 1000)}`;
    showText("orders-outdated", isOutdated ? `No answer from the radio. This is ${age} old.` : "");
    showText(
      "order-progress",
      hasRole && !isOpen ? this.#describeProgress(isOutdated || isCatchingUp) : "",
    );
    if (isOpen) this.#showPanel(entries);
    showEmergencyAcknowledgment(entries[selectedRadio ?? NO_RADIO], hasRole);
  }

  /** @param {MapEntry[]} entries */
  #showPanel(entries) {
    const selected = this.#getSelectedOrder();
    this.#panel.showOrders(this.#list, selected, entries);
    showText("order-warning", selected ? this.#listWarnings(selected, entries).join(" ") : "");
    if (selected && selected.id === this.#pendingFitId) {
      this.#pendingFitId = undefined;
      const positions = listMissing(selected).flatMap((radio) => entries[radio]?.position ?? []);
      const { point } = selected;
      if (point) positions.push({ eastM: point.east_m, northM: point.north_m });
      this.#map.fitPositions(positions);
    }
  }

  /**
   * @param {Order} order
   * @param {MapEntry[]} entries
   */
  #listWarnings(order, entries) {
    const saveWarning = !order.is_saved && "Not saved on this radio yet.";
    if (!order.is_active) {
      const warning = "Withdrawn. The roll call has stopped, and does not show who knows of that.";
      return [warning, saveWarning].filter(Boolean);
    }
    const { issuer, acknowledged, off_duty: offDuty } = order;
    const addressed = new Set([issuer, ...listMissing(order), ...acknowledged, ...offDuty]);
    const newcomers = this.#listMembers(order, entries).filter(
      (radio) => !addressed.has(radio) && !this.#incident.roster[radio].is_repeater,
    );
    const relation =
      order.audience === "zone" ? "who may be in the zone" : `in the ${order.audience}`;
    return [
      saveWarning,
      newcomers.length > 0 &&
        `This order does not address ${formatPeople(newcomers.length)} ${relation} now.`,
    ].filter(Boolean);
  }

  /**
   * Returns the radios that are now in the zone, the division or the crew of `order`.
   * @param {Order} order
   * @param {MapEntry[]} entries
   */
  #listMembers({ audience, audience_name: name }, entries) {
    if (audience === "everyone" || name === undefined) return [];
    if (audience !== "zone") {
      return entries.flatMap((entry) =>
        entry.person[audience] === name && isCrewMember(entry) ? entry.person.radio : [],
      );
    }
    const zones = this.#zones.getZones().filter((zone) => zone.name === name);
    return [...new Set(zones.flatMap((zone) => [...zone.inside, ...zone.possibly_inside]))];
  }

  /** Returns the orders that someone has yet to acknowledge. */
  #listIncompleteOrders() {
    return this.#list.orders.filter((order) => listMissing(order).length > 0);
  }

  /** @param {boolean} isOutdated */
  #describeProgress(isOutdated) {
    const [order, ...others] = this.#listIncompleteOrders();
    if (!order) return "";
    const texts = [
      `${isolateText(order.text)}: ${describeProgress(order)}`,
      others.length > 0 && `${others.length} more incomplete`,
      isOutdated && "outdated",
    ];
    return texts.filter(Boolean).join(" · ");
  }

  #getSelectedOrder() {
    return this.#list.orders.find(({ id }) => id === this.#selectedId);
  }

  #connectControls() {
    const actions = {
      "orders-close": () => this.#closePanel(),
      "orders-back": () => this.#openPanel(undefined),
      "order-progress": () => {
        const orders = this.#listIncompleteOrders();
        this.#openPanel(orders.length === 1 ? orders[0].id : undefined);
      },
      "order-new": () => this.#composeOrder(undefined),
      "order-replace": () => this.#composeOrder(this.#getSelectedOrder()),
      "order-cancel": () => {
        const selected = this.#getSelectedOrder();
        if (selected) this.#dialog.confirmCancellation(selected);
      },
      "command-lock": async () => {
        if (hasSecret()) setSecret("");
        else await checkSecret().catch(console.warn);
        this.#handleChange();
      },
    };
    for (const [id, action] of Object.entries(actions)) {
      getElement(id).addEventListener("click", action);
    }
    this.#button.addEventListener("click", () =>
      getElement("orders").hidden ? this.#openPanel(undefined) : this.#closePanel(),
    );
  }

  /** @param {Order | undefined} superseded */
  #composeOrder(superseded) {
    const choices = {
      roster: this.#incident.roster.filter((person) => !person.is_repeater),
      zones: this.#zones.getZones(),
      points: this.#zones.getPoints(),
      center: this.#map.getCenter(),
    };
    this.#dialog.composeOrder(choices, superseded);
  }

  /** @param {number | undefined} id Selects this order, or else the list of orders. */
  #openPanel(id) {
    this.#zones.closePanel();
    getElement("orders").hidden = false;
    this.#button.ariaExpanded = "true";
    this.#selectedId = this.#pendingFitId = id;
    this.#handleChange();
  }

  #closePanel() {
    getElement("orders").hidden = true;
    this.#button.ariaExpanded = "false";
    this.#selectedId = undefined;
    this.#handleChange();
  }

  /** @param {number} id */
  #finishChange(id) {
    this.#openPanel(id);
    this.#poller.requestUpdate();
  }

  async #updateList() {
    const requestTimeMs = stopwatch.getElapsedMs();
    const previousOrders = this.#list.orders;
    this.#list = await fetchDocument("orders");
    this.#listTimeMs = requestTimeMs;
    this.#banner.applyList(this.#list);
    // The map page refreshes once a second anyway.
    if (JSON.stringify(this.#list.orders) !== JSON.stringify(previousOrders)) this.#handleChange();
  }
}
