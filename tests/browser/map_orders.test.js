import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import {
  PHONE,
  countVisible,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { COMMAND_SECRET, DELIVERY_TIMEOUT_MS, Mesh, waitUntil } from "./support/mesh.js";
import { isLive } from "./support/mesh_page.js";
import { MARKUP_PERSON } from "./support/ridgeline.js";

const browser = await launchBrowser();
after(() => browser.close());

const SMALL_PHONE = { ...PHONE, viewport: { width: 360, height: 640 } };
const PEOPLE = [
  { ...MARKUP_PERSON, crew: "" },
  { name: "Ann", crew: MARKUP_PERSON.crew, role: "", division: "A" },
  { name: "Bo", crew: "Engine 2", role: "", division: "B" },
];
const POINT_NAME = "<x-injected>DP";
/** 1.1 km north of radio 1. */
const POINT = { type: "Point", coordinates: [-120.998837, 39.51] };

/** Runs in the page. Keeps the sound sources that have started and not stopped. */
function recordSounds() {
  window.sounds = new Set();
  for (const [method, change] of Object.entries({ start: "add", stop: "delete" })) {
    const original = AudioBufferSourceNode.prototype[method];
    AudioBufferSourceNode.prototype[method] = function () {
      window.sounds[change](this);
      original.call(this);
    };
  }
}

function waitForAlarm(page, isAudible) {
  const hasSignal = (expected) =>
    [...window.sounds].some(
      ({ context, buffer }) =>
        context.state === "running" && buffer.getChannelData(0).some(Boolean),
    ) === expected;
  return page.waitForFunction(hasSignal, isAudible, { polling: 50 });
}

/** Starts three radios, and opens the pages of the post, radio 0, and of Ann, radio 1. */
async function openPages(context, postDevice) {
  const feature = { type: "Feature", properties: { name: POINT_NAME }, geometry: POINT };
  const mesh = await Mesh.start(context, {
    radioCount: 3,
    people: PEOPLE,
    commandRadio: 0,
    tables: 'landmarks = "points.geojson"\nprotocol = { cycle_s = 1, shard_count = 2 }\n',
    files: { "points.geojson": JSON.stringify(feature) },
  });
  const [post, ann] = await Promise.all(
    [postDevice, SMALL_PHONE].map(async (device, radio) => {
      const page = await createPage(context, browser, mesh.radios[radio].url, device);
      await page.addInitScript(recordSounds);
      await page.goto(mesh.radios[radio].url);
      return page;
    }),
  );
  await mesh.waitForEntry(0, 2, isLive);
  return { mesh, post, ann };
}

async function listOrders(mesh, radio = 0) {
  return (await (await fetch(`${mesh.radios[radio].url}/api/orders`)).json()).orders;
}

async function enterSecret(page, secret) {
  await page.fill("#secret-input", secret);
  await page.click("#secret-confirm");
}

async function unlockPage(page) {
  await page.click(".orders-button");
  await page.click("#command-lock");
  await enterSecret(page, COMMAND_SECRET);
  await waitForText(page, "#command-lock", /^Lock$/);
}

/** Fills the open form with the options that have these labels, and goes on to the confirmation. */
async function reviewOrder(page, labels) {
  for (const [field, label] of Object.entries(labels)) {
    await page.selectOption(`#order-${field}`, { label });
  }
  await page.click("#order-confirm");
  await waitForText(page, "#order-confirm", "Send to");
}

/** Presses Send until a post that has just started accepts the order. */
function sendOrder(page) {
  return waitUntil(async () => {
    const response = page.waitForResponse("**/api/orders?*");
    await page.click("#order-confirm");
    return (await response).ok();
  });
}

/** Waits for the numbers of people without a receipt, with the order, and with an acknowledgment. */
function waitForCounts(page, expected) {
  return waitUntil(
    async () => String(await page.locator("#order-tabs b").allTextContents()) === String(expected),
  );
}

const waitForOrder = (page, text) => waitForText(page, "#own-orders li", text, DELIVERY_TIMEOUT_MS);

describe("orders on the pages of radio processes", { concurrency: 4 }, () => {
  test("an evacuation sounds until it is acknowledged, and the post sees who is missing", async (context) => {
    const { mesh, post, ann } = await openPages(context);
    await mesh.killRadio(2);
    await unlockPage(post);
    await post.click("#order-new");
    await reviewOrder(post, { point: POINT_NAME });
    await waitForText(post, "#order-heading", /Evacuate to <x-injected>DP.* to .everyone/);
    await waitForText(post, "#order-summary", "It addresses 2 people.");
    assert.deepEqual(await listOrders(mesh), []);
    await sendOrder(post);

    await waitForOrder(ann, /Evacuate to <x-injected>DP.*1\.1 km at (0|1|359)° from true north/);
    await waitForCounts(post, [1, 1, 0]);
    await waitForText(post, "#order-people", /Division B.*Engine 2.*Bo/);
    await post.waitForFunction(() => window.scene.labels.some((text) => /^Evacuate/.test(text)));
    await mesh.killRadio(1);
    await waitForText(ann, "#own-orders-outdated", "may have changed");
    await ann.click("#own-orders button");
    await waitForText(ann, ".order-error", "No answer from the radio");
    await mesh.startRadio(1);
    await ann.reload();
    await waitForOrder(ann, "Acknowledge");
    await ann.click("#observer");
    await waitForAlarm(ann, true);
    await ann.locator("#sound-notice").waitFor({ state: "hidden" });
    assert.equal(await countVisible(ann, "#own-orders button, #emergency-button"), 2);
    await waitForCounts(post, [1, 1, 0]);

    await ann.click("#own-orders button");
    await waitForAlarm(ann, false);
    await waitForOrder(ann, /from true north.*Acknowledged/);
    await waitForCounts(post, [1, 0, 1]);
    await mesh.startRadio(2);
    await waitForCounts(post, [0, 1, 1]);
    await waitForText(post, "#order-people", "Bo");
    await post.click("#orders-close");
    await waitForText(post, "#order-progress", "1 of 2 acknowledged");

    await mesh.killRadio(0);
    await waitForText(post, "#order-progress", "outdated");
    await post.click("#order-progress");
    await waitForText(post, "#orders-outdated", "No answer from the radio");
    for (const page of [post, ann]) {
      assert.equal(await page.locator("x-injected").count(), 0);
      assert.equal(await hasHorizontalOverflow(page), false);
    }
  });

  test("a retry gives no second order, and the addressee sees its replacement and the cancellation", async (context) => {
    const { mesh, post, ann } = await openPages(context, SMALL_PHONE);
    await unlockPage(post);
    await post.click("#order-new");
    await reviewOrder(post, { kind: "Report status", audience: MARKUP_PERSON.crew });
    await waitForText(post, "#order-confirm", "Send to 1 person");
    // The radio applies the request, but its answer is lost.
    await post.route("**/api/orders?*", async (route) => {
      const response = await route.fetch();
      await (response.ok() ? route.abort() : route.fulfill({ response }));
    });
    await waitUntil(async () => {
      await post.click("#order-confirm");
      await waitForText(post, "#order-error", /Refused|No answer/);
      return /may still take effect/.test(await post.textContent("#order-error"));
    });
    await post.unroute("**/api/orders?*");
    await sendOrder(post);
    assert.equal((await listOrders(mesh)).length, 1);
    await waitForOrder(ann, /Report status.*I am OK/);

    await post.click("#order-replace");
    await reviewOrder(post, { audience: "Division B" });
    await waitForText(post, "#order-summary", "That leaves 1 person without a replacement");
    await post.click("#order-back");
    await reviewOrder(post, { audience: "The same people" });
    await sendOrder(post);
    await waitForOrder(ann, /All clear.*Replaces an earlier order/);
    await ann.reload();
    await waitForOrder(ann, /Withdrawn: .Report status/);
    await ann.click('#own-orders [data-state="ended"] button');

    await waitForText(post, "#orders-title", "All clear");
    await post.click("#order-cancel");
    await post.click("#order-confirm");
    await waitForText(post, "#order-warning", "Withdrawn");
    await waitForOrder(ann, /Withdrawn: .All clear/);
    assert.equal(await ann.locator("#own-orders li").count(), 1);
    await waitForAlarm(ann, true);
    await ann.click("#own-orders button");
    await waitForAlarm(ann, false);
    await ann.reload();
    await ann.click(".orders-button");
    await waitForText(ann, ".order-row", "Withdrawn");
    assert.equal(await countVisible(ann, "#own-orders li, #order-new"), 0);
    assert.equal(await hasHorizontalOverflow(post), false);
  });

  test("a restart shows a replaced order as withdrawn, and restored orders as unconfirmed", async (context) => {
    const { mesh, post, ann } = await openPages(context);
    await unlockPage(post);
    await post.click("#order-new");
    await reviewOrder(post, {});
    await sendOrder(post);
    await waitForOrder(ann, "Evacuate");
    await waitUntil(async () => (await listOrders(mesh))[0].is_saved);
    const oldState = mesh.readState(0);

    await ann.goto("about:blank");
    await post.click("#order-replace");
    await reviewOrder(post, {});
    await sendOrder(post);
    await waitUntil(async () => {
      const [order] = await listOrders(mesh, 1);
      return order.kind === "all_clear" && order.is_saved;
    });
    await mesh.killRadio(1);
    await mesh.startRadio(1);
    await ann.goto(mesh.radios[1].url);
    await waitForOrder(ann, /Withdrawn: .Evacuate/);

    await mesh.killRadio(0);
    await mesh.startRadio(0, oldState);
    await waitForText(post, "#orders-unconfirmed", "may be incomplete or outdated");
    await post
      .locator("#orders-unconfirmed")
      .waitFor({ state: "hidden", timeout: DELIVERY_TIMEOUT_MS });
    await waitUntil(async () => (await listOrders(mesh))[0].kind === "all_clear");
  });

  test("acknowledging an emergency and changing a zone at the post take the secret", async (context) => {
    const { mesh, post, ann } = await openPages(context);
    await mesh.setEmergency(1, true);
    await post.click('#emergencies [data-radio="1"]', { timeout: DELIVERY_TIMEOUT_MS });
    await post.click("#details-acknowledge");
    await enterSecret(post, "0123-4567-89ab-cdef-0000");
    await waitForText(post, "#secret-error", "not the command secret");
    await post.click("#secret-cancel");
    await waitForText(post, "#details-error", "needs the command secret");
    assert.equal((await mesh.getView(0)).entries[1].has_command_acknowledgment, undefined);
    await post.click("#details-acknowledge");
    await enterSecret(post, COMMAND_SECRET.toUpperCase().replaceAll("-", " – "));
    await waitForText(ann, "#delivery-notice", "Command has acknowledged", DELIVERY_TIMEOUT_MS);
    await waitForText(post, "#details-facts", "Has acknowledged the emergency");

    await post.reload();
    await post.click(".orders-button");
    await waitForText(post, "#command-lock", /^Lock$/);
    await post.click("#command-lock");
    await post.click(".zones-button");
    await post.click("#zone-draw");
    for (const [x, y] of [
      [100, 100],
      [300, 100],
      [300, 300],
    ])
      await post.click("#map", { position: { x, y } });
    await post.click("#drawing-finish");
    await post.click("#zone-confirm");
    await enterSecret(post, COMMAND_SECRET);
    await waitForText(post, "#zones-title", "Zone 1");
    assert.ok(await post.isHidden("#orders"));
  });
});
