import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { createPage, launchBrowser, waitForText } from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { DELIVERY_TIMEOUT_MS } from "./support/mesh.js";
import { NO_GNSS_ON_RADIO_1, isLive, openMeshPage } from "./support/mesh_page.js";
import { startRadio } from "./support/ridgeline.js";

const PEOPLE = ["Sender", "Post", "Al", "Bo", "Cy"].map((name) => ({ name, crew: "", role: "" }));
const UNKNOWN = { status: "unknown", emergency: false };
/** The fixture's views have the time 500. */
const createRaise = (ageS) => createEntry({ emergency: true, emergency_time_s: 500 - ageS });

const browser = await launchBrowser();
const radio = await startRadio(PEOPLE, {
  "scenario.toml": "duration_s = 3600\ncommand_post = 1\n[generator]\n",
});
after(() => Promise.all([browser.close(), radio.stop()]));

async function raiseEmergency(page) {
  await page.click("text=Raise emergency");
  await page.click("#dialog-confirm");
}

test("an echo is green only once the post and most radios were heard after the raise", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  map.ownStatus = { emergency_delivery: "echoed" };
  const [fresh, old] = [2, 30].map((ageS) => createEntry({ age_s: ageS }));
  const stale = createEntry({ status: "stale", age_s: 90 });
  const cases = [
    [
      [stale, fresh, stale, UNKNOWN],
      /but the command post and most radios seem out of reach\. Call/,
    ],
    [[stale, fresh, fresh, fresh], /but the command post seems out of reach\. Call/],
    [[fresh, stale, stale, stale], /but most radios seem out of reach\. Call/],
    [[stale, stale, stale, stale], /cannot tell who else is in reach\. Call/],
    [[old, fresh, old, old], /Waiting to hear from the command post and most radios\.$/],
    [[fresh, fresh, old, stale], /emergency\. The command post is in reach\.$/],
  ];
  await map.respond([createRaise(10), ...cases[0][0]]);
  for (const [index, [others, expectedText]] of cases.entries()) {
    await map.pollAgain([createRaise(10), ...others]);
    assert.match(await map.page.innerText("#delivery-notice"), expectedText);
    assert.equal(await map.page.isVisible("#notices .confirmed"), index === cases.length - 1);
  }
});

test("a raise is shown as being sent until a view has it, or for 5 s", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.respond(PEOPLE.map(() => createEntry({})));
  await map.page.route("**/api/emergency*", (route) => route.fulfill({ status: 202 }));
  await raiseEmergency(map.page);
  await map.page.locator("#emergency-dialog").waitFor({ state: "hidden" });
  assert.equal(await map.page.innerText("#own-request"), "Sending your emergency…");
  await map.page.clock.runFor(6000);
  assert.match(await map.page.innerText("#own-request"), /has not confirmed.*Clear/s);
});

test("the banner gives each emergency's age, and marks the own one", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  const stale = { ...createRaise(7000), status: "stale", age_s: 90, estimate_time_s: 410 };
  await map.respond([
    createRaise(40),
    createRaise(290),
    stale,
    { ...UNKNOWN, emergency: true },
    UNKNOWN,
  ]);
  await map.page.clock.runFor(10_000);
  assert.deepEqual(await map.page.locator("#emergencies span").allTextContents(), [
    ...["51 s ago", "YOU, live"],
    ...["6 min ago", "live"],
    ...["1 h 57 min ago", "stale"],
    ...["≥ 11 s ago", "no position"],
  ]);
});

describe("real radios", { concurrency: 3 }, () => {
  test("a sender that has just been cut off with one radio never gets the green notice", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, {
      radioCount: 5,
      tables: "command_post = 4\n",
    });
    for (const subject of [1, 2, 3, 4]) await mesh.waitForEntry(0, subject, isLive);
    for (const subject of [2, 3, 4]) await mesh.killRadio(subject);
    // Times have a resolution of 1 s, and a neighbor may still forward a last report.
    await mesh.waitForEntry(0, 4, (entry) => entry.age_s > 15);
    await page.evaluate(() => {
      const notice = document.getElementById("delivery-notice");
      const recordClass = () => (window.wasConfirmed ||= notice.matches(".confirmed"));
      new MutationObserver(recordClass).observe(notice, { attributes: true });
    });
    await raiseEmergency(page);
    const warning = "the command post and most radios seem out of reach";
    await waitForText(page, "#delivery-notice", warning, DELIVERY_TIMEOUT_MS);
    assert.equal(await page.evaluate(() => window.wasConfirmed), false);

    for (const subject of [2, 3, 4]) await mesh.startRadio(subject);
    await waitForText(page, "#notices .confirmed", "post is in reach", DELIVERY_TIMEOUT_MS);
    await page.reload();
    await waitForText(page, "#emergencies .own", /^Radio 0\d+ (s|min) ago.*YOU, live$/);
    assert.doesNotMatch(await page.innerText("#emergencies .row-status"), /^\d s/);
  });

  test("a sender without an echo does not deny that its emergency has arrived", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, {
      radioCount: 2,
      tables: '[[fault]]\nkind = "deaf"\nat_s = 0\nradios = [0]\n',
    });
    await raiseEmergency(page);
    await mesh.waitForEntry(1, 0, (entry) => entry.emergency);
    await waitForText(page, "#delivery-notice", "is sent, but may have reached nobody");
  });

  test("a raise without GNSS has no position on another radio's card", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, {
      radioCount: 2,
      tables: NO_GNSS_ON_RADIO_1,
    });
    await mesh.setEmergency(1, true);
    await page.click('#emergencies [data-radio="1"]', { timeout: DELIVERY_TIMEOUT_MS });
    assert.match(await page.innerText("#details"), /EMERGENCY\. No position/);
    assert.equal(await page.isVisible("#details-follow"), false);
  });

  test("a radio that never had a fix says why its map is empty", async (context) => {
    const page = await createPage(context, browser, radio.url);
    await page.goto(radio.url);
    await waitForText(page, "#position-notice", "The map is empty: this radio needs GNSS time");
  });
});
