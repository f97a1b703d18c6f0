import assert from "node:assert/strict";
import { after, test } from "node:test";
import { createPage, launchBrowser, waitForText } from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { startRadio } from "./support/ridgeline.js";

const browser = await launchBrowser();
const radio = await startRadio(["Command", "Scout"].map((name) => ({ name, crew: "", role: "" })));
after(() => Promise.all([browser.close(), radio.stop()]));

const UNKNOWN = { status: "unknown", emergency: false };
const ENTRIES = [createEntry({}), createEntry({ east_m: 300 })];

async function openMap(context) {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.page.click("#everyone-tab");
  return map;
}

// The page shows each entry 1 s ahead, as it will stand at the next refresh. With the default
// limits the reach is 5 m/s for 20 s, then 8, 11, ... 35 m/s, rising once a second.

test("without an answer, entries age, widen and turn stale at 60 s", async (context) => {
  const map = await openMap(context);
  await map.respond(ENTRIES);
  assert.deepEqual(await map.getRowFigures(1), ["Live 11 s", "± 71 m"]);
  assert.equal(await map.page.isVisible("#connection-banner"), false);

  await map.page.clock.runFor(11_000);
  assert.deepEqual(await map.getRowFigures(1), ["Live 22 s", `± ${65 + 50 + 8 + 11 + 1} m`]);
  assert.match(await map.page.innerText("#connection-banner"), /No answer from the radio for 11 s/);

  await map.page.clock.runFor(37_000);
  assert.equal((await map.getRowFigures(1))[0], "Live 59 s");
  await map.page.clock.runFor(1000);
  assert.deepEqual(await map.getRowFigures(1), ["Stale 60 s", "± 1.4 km"]);
  assert.equal(await map.page.innerText("#live-count"), "0");
  assert.ok((await map.getScene()).labels.includes("Scout · stale 60 s"));
});

test("the circle on the map grows with the radius", async (context) => {
  const map = await openMap(context);
  await map.respond(ENTRIES);
  const getDrawnRadiusM = async () => {
    const [first, second] = (await map.getScene()).circles;
    return Math.round((first.radius * 300) / Math.abs(second.x - first.x));
  };
  assert.equal(await getDrawnRadiusM(), 70);
  await map.page.clock.runFor(9000);
  assert.equal(await getDrawnRadiusM(), 115);
});

test("a delayed response is aged from the time of its request", async (context) => {
  const map = await openMap(context);
  await map.page.clock.runFor(8000);
  await map.respond(ENTRIES);
  assert.deepEqual(await map.getRowFigures(1), ["Live 19 s", "± 111 m"]);
  assert.equal(await map.page.isVisible("#connection-banner"), true);
});

test("after a sleep that stops the monotonic clock, nothing is live", async (context) => {
  const map = await openMap(context);
  await map.respond(ENTRIES);
  await map.page.clock.runFor(1000);
  await map.waitForRequest();
  await map.page.clock.setSystemTime((await map.page.evaluate(() => Date.now())) + 590_000);
  await map.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  assert.equal((await map.getRowFigures(1))[0], "Stale ≥ 11 min");

  // This response answers a request from before the sleep.
  await map.respond(ENTRIES);
  assert.equal((await map.getRowFigures(1))[0], "Stale ≥ 11 min");
  await map.pollAgain(ENTRIES);
  assert.equal((await map.getRowFigures(1))[0], "Live 11 s");
  assert.equal(await map.page.isVisible("#connection-banner"), false);
});

for (const wallStepMs of [10_000, 0, -5000]) {
  test(`after a sleep with wall_step_ms=${wallStepMs}, ages are lower bounds`, async (context) => {
    const map = await openMap(context);
    await map.respond(ENTRIES);
    await map.page.clock.runFor(1000);
    await map.waitForRequest();
    await map.page.clock.setSystemTime((await map.page.evaluate(() => Date.now())) + wallStepMs);
    await map.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    if (wallStepMs === 0) await map.page.clock.runFor(2000);
    assert.match((await map.getRowFigures(1)).join(), /^Stale ≥ \d+ s,≥ \d+ m$/);
    await map.respond(ENTRIES);
    await map.pollAgain(ENTRIES);
    assert.deepEqual(await map.getRowFigures(1), ["Live 11 s", "± 71 m"]);
  });
}

test("a restart of the radio removes no position or emergency and resets no age", async (context) => {
  const map = await openMap(context);
  await map.respond([ENTRIES[0], createEntry({ status: "stale", age_s: 100, emergency: true })]);
  await map.pollAgain([UNKNOWN, UNKNOWN], "second");
  assert.equal((await map.getRowFigures(1))[0], "Stale 102 s");
  assert.equal(await map.page.isVisible("#emergency-banner"), true);

  await map.pollAgain(
    [ENTRIES[0], createEntry({ status: "recovered", age_s: 30, emergency_version: 1 })],
    "second",
  );
  assert.equal((await map.getRowFigures(1))[0], "Last known 31 s");
  assert.equal(await map.page.isVisible("#emergency-banner"), false);
});

test("across a change of the key, the age orders last known positions", async (context) => {
  const map = await openMap(context);
  const createRecovered = (ageS) =>
    createEntry({ status: "recovered", age_s: ageS, last_known: { time_s: 500 - ageS } });
  await map.respond([
    ENTRIES[0],
    createEntry({ status: "stale", age_s: 100, fix: { time_s: 3400 } }),
  ]);
  map.keyId = "second";
  await map.pollAgain([ENTRIES[0], createRecovered(200)], "second");
  assert.equal((await map.getRowFigures(1))[0], "Stale 102 s");
  await map.pollAgain([ENTRIES[0], createRecovered(30)], "second");
  assert.equal((await map.getRowFigures(1))[0], "Last known 31 s");
});

test("the page reloads if the radio restarts with another incident", async (context) => {
  const map = await openMap(context);
  await map.respond(ENTRIES);
  await map.page.route("**/api/incident", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), observer: 1 } });
  });
  await map.pollAgain(ENTRIES, "second");
  await waitForText(map.page, "#observer", "Scout");
  assert.equal(await map.page.innerText("#unknown-count"), "2");
});

test("a stopped radio process raises the warning until it continues", async (context) => {
  const page = await createPage(context, browser, radio.url);
  await page.goto(radio.url);
  await page.waitForResponse("**/api/view");
  radio.child.kill("SIGSTOP");
  await waitForText(page, "#connection-banner", "No answer from the radio");
  radio.child.kill("SIGCONT");
  await page.locator("#connection-banner").waitFor({ state: "hidden" });
});
