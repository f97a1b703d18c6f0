import assert from "node:assert/strict";
import { test } from "node:test";
import { OrderInbox, needsAttention } from "../../web/orders/order_inbox.js";

const createOrder = (id, fields) => ({ id, is_active: true, own_receipt: "delivered", ...fields });

/** Returns the ID and the state of each shown order, and whether it sounds. */
function applyList(inbox, bootId, ...orders) {
  inbox.applyList({ boot_id: bootId, orders });
  return inbox.listShownItems().map((item) => [item.order.id, item.state, needsAttention(item)]);
}

test("an order that a restart has lost is not shown as withdrawn", () => {
  const inbox = new OrderInbox([]);
  applyList(inbox, "first", createOrder(1));
  assert.deepEqual(applyList(inbox, "second"), [[1, "lost", true]]);
  assert.deepEqual(applyList(inbox, "second"), [[1, "lost", true]]);
  inbox.dismissOrder(1);
  assert.deepEqual(applyList(inbox, "second"), []);
  assert.deepEqual(applyList(inbox, "second", createOrder(1)), [[1, "active", true]]);
  assert.deepEqual(applyList(inbox, "second"), [[1, "ended", true]]);
});

test("an ended order does not return from a radio's older storage", () => {
  const inbox = new OrderInbox([]);
  const ended = createOrder(1, { is_active: false });
  assert.deepEqual(applyList(inbox, "first", ended), [[1, "ended", false]]);
  inbox.dismissOrder(1);
  assert.deepEqual(applyList(inbox, "second", createOrder(1)), []);
});

test("only orders to this radio show, those to acknowledge first, and none can be dismissed", () => {
  const inbox = new OrderInbox([]);
  const orders = [
    createOrder(3, { own_receipt: "not_addressed" }),
    createOrder(2, { own_receipt: "acknowledged" }),
    createOrder(1),
  ];
  applyList(inbox, "first", ...orders);
  inbox.dismissOrder(1);
  assert.deepEqual(
    inbox.listShownItems().map(({ order }) => order.id),
    [1, 2],
  );
});

test("the inbox is bounded, and keeps an old order that is still active", () => {
  const inbox = new OrderInbox([]);
  for (let id = 2; id < 300; id++) applyList(inbox, "first", createOrder(id), createOrder(1));
  assert.equal(inbox.items.length, 101);
  assert.equal(inbox.items.at(-1).order.id, 1);
});
