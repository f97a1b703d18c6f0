import { createElement, getElement, setText, showText, updateChildren } from "../common/dom.js";
import { ZonePeople } from "../zones/zone_people.js";
import { hasSecret } from "./command_secret.js";
import { describeOrigin, describeProgress, formatPeople } from "./order_text.js";

/** @typedef {import("./order_api.js").Order} Order */
/** @typedef {import("./order_api.js").Receipt} Receipt */

/** @type {Receipt[]} */
const RECEIPTS = ["pending", "delivered", "acknowledged"];
const RECEIPT_HINTS = {
  pending: "No receipt has reached this radio. These people may not have the order.",
  delivered: "Their radios have the order. No acknowledgment has reached this radio.",
  acknowledged: "",
};

/** The list of orders, or the roll call of the selected one. It takes the place of the directory. */
export class OrderPanel {
  #incident;
  #handleOrderSelection;
  /** @type {Map<number, HTMLElement>} By order ID. */
  #rows = new Map();
  /** @type {number | undefined} */
  #shownId;
  /** @type {Receipt | undefined} The user's choice. */
  #receipt;

  /**
   * @param {import("../map/api.js").Incident} incident
   * @param {{handleSelection: (radio: number) => void, handleChange: () => void,
   *     handleOrderSelection: (id: number) => void}} handlers
   */
  constructor(incident, handlers) {
    this.#incident = incident;
    this.people = new ZonePeople(getElement("order-people"), handlers);
    this.#handleOrderSelection = handlers.handleOrderSelection;
    for (const receipt of RECEIPTS) {
      getElement(`${receipt}-tab`).addEventListener("click", () => {
        this.#selectReceipt(receipt);
        handlers.handleChange();
      });
    }
  }

  /**
   * @param {import("./order_api.js").OrderList} list
   * @param {Order | undefined} selected
   * @param {import("../map/view_store.js").MapEntry[]} entries
   */
  showOrders({ orders, has_command_role: hasRole }, selected, entries) {
    getElement("orders").dataset.page = selected ? "item" : "list";
    if (selected?.id !== this.#shownId) this.#selectReceipt(undefined);
    this.#shownId = selected?.id;
    setText(getElement("orders-title"), selected?.text ?? "Orders");
    showText("orders-subtitle", selected ? describeOrigin(selected, this.#incident) : "");
    getElement("command-actions").hidden = !hasRole;
    setText(getElement("command-lock"), hasSecret() ? "Lock" : "Unlock");
    getElement("order-actions").hidden = !hasRole || !selected?.is_active;
    getElement("no-orders").hidden = orders.length > 0;
    if (selected) this.#showRollCall(selected, entries);
    const sorted = [...orders].sort((first, second) => +second.is_active - +first.is_active);
    this.#rows = new Map(
      (selected ? [] : sorted).map((order) => [order.id, this.#updateRow(order)]),
    );
    updateChildren(getElement("order-list"), [...this.#rows.values()]);
  }

  /** @param {Receipt | undefined} receipt */
  #selectReceipt(receipt) {
    this.#receipt = receipt;
    this.people.resetGroups();
    getElement("orders-scroll").scrollTop = 0;
  }

  /**
   * @param {Order} order
   * @param {import("../map/view_store.js").MapEntry[]} entries
   */
  #showRollCall(order, entries) {
    const shown = this.#receipt ?? RECEIPTS.find((receipt) => order[receipt].length) ?? "pending";
    for (const receipt of RECEIPTS) {
      getElement(`${receipt}-tab`).ariaPressed = String(receipt === shown);
      setText(getElement(`${receipt}-count`), String(order[receipt].length));
    }
    this.people.showPeople(order[shown], entries);
    showText("receipt-hint", order[shown].length > 0 ? RECEIPT_HINTS[shown] : "Nobody.");
    const count = order.off_duty.length;
    showText(
      "order-off-duty",
      count ? `Not listed: ${formatPeople(count)} off duty, silent and without a receipt.` : "",
    );
  }

  /** @param {Order} order */
  #updateRow(order) {
    let row = this.#rows.get(order.id);
    if (!row) {
      const details = [createElement("span", "row-detail"), createElement("span", "row-status")];
      row = createElement("button", "order-row", createElement("bdi", "row-name"), ...details);
      row.addEventListener("click", () => this.#handleOrderSelection(order.id));
    }
    row.dataset.kind = order.is_active ? order.kind : "ended";
    const texts = [order.text, describeOrigin(order, this.#incident), describeProgress(order)];
    for (const [index, text] of texts.entries()) setText(row.children[index], text);
    return row;
  }
}
