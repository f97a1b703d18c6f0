import { createElement, getElement, setText, updateChildren } from "../common/dom.js";
import { describeRoute } from "../map/details_card.js";
import { acknowledgeOrder, describeFailure } from "./order_api.js";
import { OrderInbox, needsAttention } from "./order_inbox.js";
import { OrderSound } from "./order_sound.js";
import { describeOrigin, isolateText } from "./order_text.js";
import { loadValue, saveValue } from "./page_storage.js";

/** @typedef {import("./order_inbox.js").InboxItem} InboxItem */
/** @typedef {import("../map/view_store.js").MapEntry} MapEntry */

/** After the rows have moved, a tap that was aimed at one order must not acknowledge another. */
const TAP_GUARD_MS = 800;

/** @param {InboxItem} item */
function describeState({ order, state }) {
  if (state === "ended") return "Command has cancelled or replaced this order.";
  if (state === "lost") {
    return "The radio restarted and lost this order. It may still be in force: ask by voice.";
  }
  if (order.own_receipt === "acknowledged") {
    return order.is_saved ? "Acknowledged." : "Acknowledged, but not saved yet.";
  }
  return [
    order.is_replacement && "Replaces an earlier order.",
    order.kind === "report_status" && "If you are not OK, raise the emergency.",
  ]
    .filter(Boolean)
    .join(" ");
}

/**
 * @param {InboxItem} item
 * @param {MapEntry | undefined} observer
 */
function describeDestination({ order: { point }, state }, observer) {
  if (!point || !observer || state === "ended") return "";
  const position = { eastM: point.east_m, northM: point.north_m };
  return describeRoute(observer, { position, coordinates: point })[0].join(": ");
}

class OrderRow {
  #title = createElement("b", "order-text");
  #route = createElement("span", "order-route");
  #origin = createElement("span", "order-origin");
  #state = createElement("span", "order-state");
  #error = createElement("span", "order-error");
  button = createElement("button", "");
  element = createElement(
    "li",
    "",
    createElement("div", "", this.#title, this.#route, this.#origin, this.#state, this.#error),
    this.button,
  );

  constructor() {
    this.#title.role = this.#error.role = "alert";
  }

  /** @param {string} text */
  showError(text) {
    setText(this.#error, text);
  }

  /**
   * @param {InboxItem} item
   * @param {import("../map/api.js").Incident} incident
   * @param {MapEntry | undefined} observer
   */
  showItem(item, incident, observer) {
    const { order, state } = item;
    const isAcknowledged = state === "active" && order.own_receipt === "acknowledged";
    const rowState = isAcknowledged ? "acknowledged" : state;
    if (this.element.dataset.state !== rowState) this.showError("");
    this.element.dataset.state = rowState;
    this.element.dataset.kind = order.kind;
    setText(this.#title, `${state === "ended" ? "Withdrawn: " : ""}${isolateText(order.text)}`);
    setText(this.#route, describeDestination(item, observer));
    setText(this.#origin, describeOrigin(order, incident));
    setText(this.#state, describeState(item));
    const action = order.kind === "report_status" ? "I am OK" : "Acknowledge";
    setText(this.button, state === "active" ? action : "Close");
    this.button.hidden = isAcknowledged;
  }
}

/** Shows the orders that address this radio, with an alarm until the user has answered each. */
export class OrderBanner {
  #incident;
  #handleChange;
  #storageKey;
  /** @type {OrderInbox | undefined} Only a list tells whether a stored order is still active. */
  #inbox;
  #savedText = "";
  #sound = new OrderSound();
  /** @type {Map<number, OrderRow>} By order ID. */
  #rows = new Map();
  #layoutKey = "";
  #guardTimer = 0;

  /**
   * @param {import("../map/api.js").Incident} incident
   * @param {() => void} handleChange
   */
  constructor(incident, handleChange) {
    this.#incident = incident;
    this.#handleChange = handleChange;
    const identity = [incident.incident_start_unix_s, incident.roster.length, incident.observer];
    this.#storageKey = `orders ${identity.join(" ")}`;
  }

  /** @param {import("./order_api.js").OrderList} list */
  applyList(list) {
    this.#inbox ??= new OrderInbox(loadValue(this.#storageKey) ?? []);
    this.#inbox.applyList(list);
    this.#saveItems();
  }

  /** Returns the orders that are, or may be, in force. */
  listOrders() {
    const items = this.#inbox?.listShownItems() ?? [];
    return items.flatMap((item) => (item.state === "ended" ? [] : item.order));
  }

  /**
   * @param {MapEntry | undefined} observer
   * @param {boolean} isOutdated
   */
  showOrders(observer, isOutdated) {
    const items = this.#inbox?.listShownItems() ?? [];
    this.#rows = new Map(items.map(({ order: { id } }) => [id, this.#getRow(id)]));
    for (const item of items) this.#getRow(item.order.id).showItem(item, this.#incident, observer);
    const elements = [...this.#rows.values()].map((row) => row.element);
    updateChildren(getElement("own-orders"), elements);
    getElement("order-banner").hidden = items.length === 0;
    getElement("own-orders-outdated").hidden = !isOutdated;
    this.#sound.setPlaying(items.some(needsAttention));
    const layoutKey = String(
      [...this.#rows].map(([id, row]) => id + `${row.element.dataset.state}`),
    );
    if (layoutKey !== this.#layoutKey) this.#guardButtons();
    this.#layoutKey = layoutKey;
  }

  #guardButtons() {
    const setDisabled = (/** @type {boolean} */ isDisabled) =>
      this.#rows.forEach((row) => (row.button.disabled = isDisabled));
    getElement("own-orders").scrollTop = 0;
    setDisabled(true);
    clearTimeout(this.#guardTimer);
    this.#guardTimer = setTimeout(() => setDisabled(false), TAP_GUARD_MS);
  }

  #saveItems() {
    const text = JSON.stringify(this.#inbox?.items);
    if (text !== this.#savedText) saveValue(this.#storageKey, this.#inbox?.items);
    this.#savedText = text;
  }

  /** @param {number} id */
  #getRow(id) {
    const row = this.#rows.get(id) ?? new OrderRow();
    row.button.onclick ??= () => this.#answerOrder(id, row);
    return row;
  }

  /**
   * @param {number} id
   * @param {OrderRow} row
   */
  async #answerOrder(id, row) {
    if (row.element.dataset.state === "active") {
      row.showError("");
      await acknowledgeOrder(id).catch((cause) => row.showError(describeFailure(cause)));
    } else {
      this.#inbox?.dismissOrder(id);
      this.#saveItems();
    }
    this.#handleChange();
  }
}
