/** @typedef {import("./order_api.js").Order} Order */
/**
 * @typedef {object} InboxItem
 * @property {Order} order Without its roll call.
 * @property {"active" | "ended" | "lost"} state A `lost` order was active before a restart, since
 *     which the radio has held neither it nor its end.
 * @property {boolean} wasShownActive
 * @property {boolean} [isDismissed]
 */

/** Far more than the 24 orders that a radio holds. */
const MAX_ITEM_COUNT = 100;
/** Orders whose IDs are equal modulo this share a slot. */
const ID_STRIDE = 32;
const NO_ROLL_CALL = { pending: [], delivered: [], acknowledged: [], off_duty: [] };

/** @param {InboxItem} item */
export function needsAttention({ order, state, wasShownActive }) {
  return state === "ended" ? wasShownActive : order.own_receipt !== "acknowledged";
}

/**
 * Follows the orders that address this radio. The radio keeps only the ID of a superseded order, so
 * its text is from an earlier list.
 */
export class OrderInbox {
  /** @param {InboxItem[]} items Of an earlier inbox. */
  constructor(items) {
    /** Newest first. */
    this.items = items;
  }

  /** @param {import("./order_api.js").OrderList} list */
  applyList({ last_ended_ids: lastEndedIds, orders }) {
    const items = new Map(this.items.map((item) => [item.order.id, item]));
    for (const item of this.items) {
      const { id } = item.order;
      if (item.state === "ended" || orders.some((order) => order.id === id)) continue;
      if (lastEndedIds.some((lastId) => id <= lastId && (lastId - id) % ID_STRIDE === 0)) {
        // Someone who has closed a lost order may still follow it.
        Object.assign(item, { state: "ended", isDismissed: false });
      } else {
        item.state = "lost";
      }
    }
    for (const order of orders) {
      const held = items.get(order.id);
      // A radio that restarts with older storage can hold an ended order as active.
      if (order.own_receipt === "not_addressed" || held?.state === "ended") continue;
      items.set(order.id, {
        order: { ...order, ...NO_ROLL_CALL },
        state: order.is_active ? "active" : "ended",
        wasShownActive: order.is_active || held !== undefined,
      });
    }
    const sorted = [...items.values()].sort((first, second) => second.order.id - first.order.id);
    this.items = sorted.filter((item, index) => index < MAX_ITEM_COUNT || item.state === "active");
  }

  /** Returns the orders to acknowledge first, and the acknowledged ones last. */
  listShownItems() {
    const getRank = (/** @type {InboxItem} */ item) =>
      item.state !== "active" ? 1 : needsAttention(item) ? 0 : 2;
    return this.items
      .filter((item) => !item.isDismissed)
      .sort((first, second) => getRank(first) - getRank(second));
  }

  /** @param {number} id An order that is not active. */
  dismissOrder(id) {
    const item = this.items.find(({ order }) => order.id === id);
    if (item && item.state !== "active") item.isDismissed = true;
  }
}
