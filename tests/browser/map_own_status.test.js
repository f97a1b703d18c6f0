import assert from "node:assert/strict";
import { after, test } from "node:test";
import { createPage, launchBrowser, waitForText } from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { startRadio } from "./support/ridgeline.js";

const PEOPLE = ["Command", "Scout"].map((name) => ({ name, crew: "", role: "" }));
const ENTRIES = [createEntry({}), createEntry({ east_m: 300 })];
const UNKNOWN = { status: "unknown", emergency: false };

const browser = await launchBrowser();
const radio = await startRadio(PEOPLE);
after(() => Promise.all([browser.close(), radio.stop()]));

async function openMap(context, entries = ENTRIES) {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.respond(entries);
  return map;
}

/** Shows a view with `ownStatus`, and returns the visible texts at `selector`. */
async function showStatus(map, ownStatus, selector = "#notices p") {
  map.ownStatus = ownStatus;
  const own = createEntry({ emergency: !!ownStatus.is_emergency_requested, emergency_time_s: 400 });
  await map.pollAgain(ENTRIES.with(0, own));
  return map.page.locator(`${selector}:visible`).allInnerTexts();
}

test("each visibility fault names its cause", async (context) => {
  const map = await openMap(context);
  const expectedCauses = {
    no_gnss: "No GNSS fix",
    gnss_time_refused: "GNSS time is implausible",
    gnss_position_refused: "GNSS position is implausible",
    clock_uncertain: "The radio's clock is uncertain",
    no_report: "No position sent yet",
    no_neighbors: "No radio in range",
  };
  for (const [fault, cause] of Object.entries(expectedCauses)) {
    assert.deepEqual(await showStatus(map, { visibility_fault: fault }), [
      `${cause}: others cannot locate you.`,
    ]);
  }
  assert.deepEqual(await showStatus(map, {}), []);
});

test("a raise and a clear are shown as pending, sent or echoed", async (context) => {
  const map = await openMap(context);
  const cases = [
    [true, "pending", false, /^Your emergency is waiting to be sent, and may .* Not saved/],
    [true, "sent", true, /^Your emergency is sent, but may have reached nobody\. Call by voice\.$/],
    [true, "echoed", true, /^Another radio has received your emergency\.$/],
    [false, "pending", false, /^Your clear is waiting to be sent.* Not saved/],
    [false, "sent", true, /^Your clear is sent, but may have reached nobody/],
    [false, "echoed", true, /^Another radio has received your clear\.$/],
  ];
  for (const [isRequested, delivery, isAcknowledged, expectedText] of cases) {
    const [text] = await showStatus(map, {
      is_emergency_requested: isRequested,
      emergency_delivery: delivery,
      is_emergency_acknowledged: isAcknowledged,
    });
    assert.match(text, expectedText);
    assert.equal(await map.page.isVisible("#notices .confirmed"), delivery === "echoed");
    assert.equal(
      await map.page.innerText("#emergency-button"),
      isRequested ? "Clear emergency" : "Raise emergency",
    );
  }
  for (let pollCount = 0; pollCount < 30; pollCount++) await map.pollAgain(ENTRIES);
  assert.equal(await map.page.isVisible("#delivery-notice"), false);
});

test("the header shows the battery's runtime, rounded down, and a low battery", async (context) => {
  const map = await openMap(context);
  const cases = [
    [{ battery_runtime_s: 7259 }, ["Battery: 2 h left"]],
    [{ battery_runtime_s: 1559, is_battery_low: true }, ["Low battery, 25 min left, not relaying"]],
    [{ battery_runtime_s: 0, is_battery_low: true }, ["Low battery, 0 s left, not relaying"]],
    [{ is_battery_low: true }, ["Low battery, not relaying"]],
    [{}, []],
  ];
  for (const [ownStatus, expectedTexts] of cases) {
    assert.deepEqual(await showStatus(map, ownStatus, "#battery"), expectedTexts);
  }
});

test("a flag that is cleared while its position is unknown disappears", async (context) => {
  const map = await openMap(context, [createEntry({ emergency: true }), ENTRIES[1]]);
  await map.pollAgain([UNKNOWN, { ...UNKNOWN, emergency: true }], "second");
  assert.deepEqual(await map.page.locator("#emergencies .row-name").allInnerTexts(), ["Scout"]);
  await map.pollAgain([UNKNOWN, UNKNOWN], "second");
  assert.equal(await map.page.isVisible("#emergency-banner"), false);
});

test("no version of a clear ends the warning about a lost raise without GNSS time", async (context) => {
  const map = await openMap(context);
  map.ownStatus = { visibility_fault: "no_gnss", emergency_delivery: "sent" };
  await map.pollAgain([{ ...UNKNOWN, emergency: true, emergency_version: 3 }, UNKNOWN]);
  map.ownStatus = { emergency_delivery: "echoed" };
  await map.pollAgain([{ ...UNKNOWN, emergency_version: 100 }, UNKNOWN], "second");
  assert.match(await map.page.innerText("#delivery-notice"), /lost your emergency/);
});

test("an older clear does not end the warning about a lost raise out of range", async (context) => {
  const map = await openMap(context);
  map.ownStatus = {
    visibility_fault: "no_neighbors",
    is_emergency_requested: true,
    is_emergency_acknowledged: false,
    emergency_delivery: "sent",
  };
  await map.pollAgain([UNKNOWN, UNKNOWN]);
  map.ownStatus = { emergency_delivery: "echoed" };
  await map.pollAgain([{ ...UNKNOWN, emergency_version: 100 }, UNKNOWN], "second");
  assert.match(await map.page.innerText("#delivery-notice"), /lost your emergency/);
});

test("after a change of the key, a neighbor's older clear hides no lost raise", async (context) => {
  const map = await openMap(context);
  const createOwnEntry = (emergency, version) => ({
    ...UNKNOWN,
    emergency,
    emergency_version: version,
  });
  map.ownStatus = { emergency_delivery: "echoed", raise_count: 1 };
  await map.pollAgain([createOwnEntry(true, 200), UNKNOWN]);
  map.keyId = "second";
  map.ownStatus = {};
  await map.pollAgain([UNKNOWN, UNKNOWN], "second");
  map.ownStatus = { emergency_delivery: "echoed" };
  await map.pollAgain([createOwnEntry(false, 100), UNKNOWN], "second");
  assert.match(await map.page.innerText("#delivery-notice"), /lost your emergency/);
  await map.pollAgain([createOwnEntry(false, 300), UNKNOWN], "second");
  assert.match(await map.page.innerText("#delivery-notice"), /received your clear/);
});

/** Starts a radio of its own, opens its page and raises its emergency. */
async function openRaisedRadio(context) {
  const ownRadio = await startRadio(PEOPLE);
  // SIGINT would wait for an echo.
  context.after(() => ownRadio.child.kill("SIGKILL"));
  const page = await createPage(context, browser, ownRadio.url);
  await page.goto(ownRadio.url);
  await page.click("text=Raise emergency");
  await page.click("#dialog-confirm");
  await waitForText(page, "#emergency-button", "Clear emergency");
  return { ownRadio, page };
}

test("a real radio without GNSS or neighbors says that its emergency may have reached nobody", async (context) => {
  const { page } = await openRaisedRadio(context);
  await waitForText(page, "#delivery-notice", "may have reached nobody");
  await waitForText(page, "#visibility-notice", "No GNSS fix");
});

test("a clear that timed out has no effect when it reaches a real radio", async (context) => {
  const { ownRadio, page } = await openRaisedRadio(context);
  await page.route("**/api/emergency*", () => {}, { times: 1 });
  await page.click("text=Clear emergency");
  const [request] = await Promise.all([
    page.waitForRequest("**/api/emergency*"),
    page.click("#dialog-confirm"),
  ]);
  assert.equal(await page.isDisabled("#dialog-cancel"), true);
  await waitForText(page, "#dialog-error", "cannot take effect later");

  assert.equal((await fetch(request.url(), { method: request.method() })).status, 409);
  const view = await (await fetch(`${ownRadio.url}/api/view`)).json();
  assert.equal(view.own_status.is_emergency_requested, true);

  await page.click("#dialog-confirm");
  await waitForText(page, "#emergency-button", "Raise emergency");
});
