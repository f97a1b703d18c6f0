import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe, test } from "node:test";
import {
  PHONE,
  countVisible,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { COMMAND_SECRET, DELIVERY_TIMEOUT_MS, waitUntil } from "./support/mesh.js";
import { openMeshPage } from "./support/mesh_page.js";
import { MARKUP_PERSON, startRadio } from "./support/ridgeline.js";

const browser = await launchBrowser();
after(() => browser.close());

const SMALL_PHONE = { ...PHONE, viewport: { width: 360, height: 640 }, timezoneId: "Asia/Kolkata" };
const PEOPLE = [
  { name: "Post", crew: "", role: "" },
  { name: "Ann", crew: "Engine 1", role: "" },
  { ...MARKUP_PERSON, crew: "Engine 1" },
];
/** Radios 1 and 2 walk east at 2 m/s. */
const MESH = {
  radioCount: 3,
  people: PEOPLE,
  tables: "command_post = 0\nprotocol = { cycle_s = 1, shard_count = 2 }\n",
  tracks: ["0,0,0,0,0", "0,1,0,60,0", "0,2,0,120,0", "500,1,1000,60,0", "500,2,1000,120,0"],
};

async function fetchHistory(mesh, path) {
  return (await fetch(`${mesh.radios[0].url}/api/history/${path}`)).json();
}

async function getLastTime(mesh) {
  return (await fetchHistory(mesh, "index")).spans.at(-1).to_unix_s;
}

function waitForEvent(mesh, kind) {
  return waitUntil(async () =>
    (await fetchHistory(mesh, "events")).events?.find((event) => event.kind === kind),
  );
}

/** Waits until the last segment of `radio` is a line that starts at `startS` or later, and returns all. */
function waitForLine(mesh, radio, startS = 0) {
  return waitUntil(async () => {
    const segments = (await fetchHistory(mesh, `trails?radio=${radio}`)).trails?.[0]?.segments;
    const last = segments?.at(-1);
    return last?.length > 1 && last[0][0] >= startS && segments;
  });
}

describe("history on the page of radio processes", { concurrency: 3 }, () => {
  test("a replay on a phone shows a past emergency, and hides no live one", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, MESH, SMALL_PHONE);
    await waitForLine(mesh, 2);
    await mesh.setEmergency(2, true);
    const { time_unix_s: raiseS } = await waitForEvent(mesh, "emergency_raised");
    await waitUntil(async () => (await getLastTime(mesh)) > raiseS);
    await mesh.setEmergency(2, false);
    await waitForEvent(mesh, "emergency_cleared");
    await page.waitForSelector("#emergency-banner", { state: "hidden" });

    await page.click(".history-button");
    await waitForText(page, "#replay-summary", "no emergency");
    assert.equal(await page.isVisible("#map"), false);
    await page.click("#event-tab");
    await page.click('[data-kind="emergency_raised"] button');
    await page.click("#replay-tab");
    await waitForText(page, ".replay-emergency", MARKUP_PERSON.name);
    assert.equal(await page.isVisible("#emergency-banner"), false);
    const shownTime = await page.innerText("#history-shown-time");
    assert.ok(shownTime.includes((await page.inputValue("#history-time")).split("T")[1]));

    await mesh.setEmergency(1, true);
    await waitForText(page, "#emergencies", "Ann", DELIVERY_TIMEOUT_MS);
    assert.equal(await countVisible(page, "#emergencies .person, #history-banner b"), 2);
    assert.equal(await page.innerText("#history-shown-time"), shownTime);
    assert.equal(await page.locator(".replay-emergency").count(), 1);
    assert.equal(await hasHorizontalOverflow(page), false);
    assert.equal(await page.locator("x-injected").count(), 0);

    await page.click("#emergencies .person");
    await waitForText(page, "#details-name", "Ann");
    assert.equal(await page.isVisible("#history-view"), false);
  });

  test("a trail has a gap where the post was off, and so have the replay and the export", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, MESH);
    await waitForLine(mesh, 1);
    await mesh.killRadio(0);
    const killS = Date.now() / 1000;
    await waitUntil(() => Date.now() / 1000 > killS + 5);
    await mesh.startRadio(0);
    const { from_unix_s: restartS } = await waitUntil(async () => {
      const { spans } = await fetchHistory(mesh, "index");
      return spans?.find((span) => span.clock === "gnss" && span.from_unix_s > killS + 3);
    });
    await waitForLine(mesh, 1, restartS);
    await waitForLine(mesh, 2, restartS);

    await page.click("#everyone-tab");
    await page.click('#people .person[data-radio="1"]');
    await page.click(".history-button");
    await waitForText(page, ".trail-row", /^Ann.*Gaps: \d\d:/);
    await page.click("#trail-clear");
    await page.fill("#trail-search", "engine");
    await page.click("#trail-matches button:has-text('Whole crew')");
    await waitForText(page, ".trail-row", MARKUP_PERSON.name);
    assert.equal(await page.locator(".trail-row").count(), 2);

    await page.click("#export-tab");
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.click('[download="tracks.geojson"]'),
    ]);
    const { features } = JSON.parse(readFileSync(await download.path(), "utf8"));
    assert.deepEqual([...new Set(features.map(({ properties }) => properties.radio))], [1, 2]);
    assert.ok(features.filter(({ properties }) => properties.radio === 1).length >= 2);

    await page.fill("#history-slider", String(restartS - 2));
    await waitForText(page, "#history-limits", "Nothing was recorded at this time");
  });

  test("a replay has the roll call of its time, and hides no live order", async (context) => {
    const options = { ...MESH, commandRadio: 1 };
    const { mesh, page } = await openMeshPage(context, browser, options, SMALL_PHONE);
    const giveOrder = (kind) =>
      waitUntil(async () => {
        const url = `${mesh.radios[1].url}/api/orders`;
        const { revision } = await (await fetch(url)).json();
        const response = await fetch(`${url}?kind=${kind}&audience=everyone&revision=${revision}`, {
          method: "POST",
          headers: { Authorization: `Bearer ${COMMAND_SECRET}` },
        });
        return response.ok;
      });
    await giveOrder("report_status");
    const { time_unix_s: timeS } = await waitForEvent(mesh, "order_given");
    const { id } = (await fetchHistory(mesh, `view?time=${timeS}`)).orders[0];
    await fetch(`${mesh.radios[0].url}/api/orders/${id}/acknowledgment`, { method: "PUT" });
    await waitUntil(async () => {
      const lastS = await getLastTime(mesh);
      const [order] = (await fetchHistory(mesh, `view?time=${lastS}`)).orders;
      return order.acknowledged.length === 1 && order.delivered.length === 2;
    });

    await page.click(".history-button");
    await waitForText(page, ".replay-order", "0 without a receipt, 1 delivered, 1 acknowledged");
    await page.click(".replay-order summary");
    await waitForText(page, ".replay-order p", `Then delivered: \u2068${MARKUP_PERSON.name}`);
    await giveOrder("evacuate");
    await waitForText(page, "#own-orders", /evacuate/i, DELIVERY_TIMEOUT_MS);
    assert.equal(await countVisible(page, "#own-orders > :first-child, #history-banner b"), 2);
    assert.equal(await page.locator(".replay-order").count(), 1);
  });

  test("nothing is drawn between two segments of a trail", async (context) => {
    const radio = await startRadio(PEOPLE);
    context.after(radio.stop);
    const page = await createPage(context, browser, radio.url);
    await page.goto(radio.url);
    const opacities = await page.evaluate(async () => {
      const { drawTrails } = await import("./history/trail_overlay.js");
      const canvas = document.createElement("canvas").getContext("2d");
      const segments = [10, 110].map((eastM) =>
        [0, 50].map((offsetM) => [0, eastM + offsetM, 0, 9]),
      );
      drawTrails(canvas, { westM: 0, northM: 20, pixelsPerM: 1 }, [{ segments }]);
      return [35, 85, 135].map((x) => canvas.getImageData(x, 20, 1, 1).data[3]);
    });
    assert.deepEqual(opacities, [255, 0, 255]);
    await waitForText(page, "#observer", "Post");
    assert.equal(await page.locator(".history-button").count(), 0);
  });

  test("the live page says that recording has stopped", async (context) => {
    const radio = await startRadio(PEOPLE, { disk: "" }, "--history-directory disk/history");
    context.after(radio.stop);
    const page = await createPage(context, browser, radio.url, SMALL_PHONE);
    await page.goto(radio.url);
    await waitForText(page, "#history-notice", "recording has stopped: cannot create disk/history");
    await page.click(".history-button");
    await waitForText(page, "#history-limits", "cannot read disk/history");
  });
});
