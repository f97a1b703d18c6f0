import assert from "node:assert/strict";
import { test } from "node:test";
import { OrderInbox, needsAttention } from "../../web/orders/order_inbox.js";

const createOrder = (id, fields) => ({ id, is_active: true, own_receipt: "delivered", ...fields });

/** Returns the ID and the state of each shown order, and whether it sounds. */
function applyList(inbox, lastEndedIds, ...orders) {
  inbox.applyList({ last_ended_ids: lastEndedIds, orders });
  return inbox.listShownItems().map((item) => [item.order.id, item.state, needsAttention(item)]);
}

test("an order that a restart has lost is not shown as withdrawn", () => {
  const inbox = new OrderInbox([]);
  applyList(inbox, [], createOrder(1));
  assert.deepEqual(applyList(inbox, []), [[1, "lost", true]]);
  assert.deepEqual(applyList(inbox, []), [[1, "lost", true]]);
  inbox.dismissOrder(1);
  assert.deepEqual(applyList(inbox, []), []);
  assert.deepEqual(applyList(inbox, [], createOrder(1)), [[1, "active", true]]);
  assert.deepEqual(applyList(inbox, [1]), [[1, "ended", true]]);
});

test("a lost order is withdrawn once the radio knows of its end or of a later one in its slot", () => {
  for (const lastEndedId of [33, 65]) {
    const inbox = new OrderInbox([]);
    applyList(inbox, [], createOrder(33));
    assert.deepEqual(applyList(inbox, [1, 66]), [[33, "lost", true]]);
    inbox.dismissOrder(33);
    assert.deepEqual(applyList(inbox, [lastEndedId]), [[33, "ended", true]]);
    inbox.dismissOrder(33);
    assert.deepEqual(applyList(inbox, [lastEndedId]), []);
  }
});

test("an ended order does not return from a radio's older storage", () => {
  const inbox = new OrderInbox([]);
  const ended = createOrder(1, { is_active: false });
  assert.deepEqual(applyList(inbox, [], ended), [[1, "ended", false]]);
  inbox.dismissOrder(1);
  assert.deepEqual(applyList(inbox, [], createOrder(1)), []);
});

test("only orders to this radio show, those to acknowledge first, and none can be dismissed", () => {
  const inbox = new OrderInbox([]);
  const orders = [
    createOrder(3, { own_receipt: "not_addressed" }),
    createOrder(2, { own_receipt: "acknowledged" }),
    createOrder(1),
  ];
  applyList(inbox, [], ...orders);
  inbox.dismissOrder(1);
  assert.deepEqual(
    inbox.listShownItems().map(({ order }) => order.id),
    [1, 2],
  );
});

test("the inbox is bounded, and keeps an old order that is still active", () => {
  const inbox = new OrderInbox([]);
  for (let id = 34; id < 300 * 32; id += 32)
    applyList(inbox, [id - 32], createOrder(id), createOrder(1));
  assert.equal(inbox.items.length, 101);
  assert.equal(inbox.items.at(-1).order.id, 1);
});
