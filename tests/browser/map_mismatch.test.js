import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser } from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { startRadio } from "./support/ridgeline.js";

const PEOPLE = ["Command", "<b>Scout</b>"].map((name) => ({ name, crew: "", role: "" }));
const ENTRIES = [createEntry({}), { status: "unknown", emergency: false }];
const HEADING = "Settings differ, so positions are missing.";

const browser = await launchBrowser();
const radio = await startRadio(PEOPLE);
after(() => Promise.all([browser.close(), radio.stop()]));

/** Shows a view with `mismatches`, and returns the visible notices without their isolates. */
async function showMismatches(map, mismatches) {
  map.settingMismatches = mismatches;
  await map.pollAgain(ENTRIES);
  const texts = await map.page.locator("#notices p:visible").allInnerTexts();
  return texts.map((text) => text.replace(/[\u2068\u2069]/g, ""));
}

test("a mismatch names the setting and the people until it ends", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.respond(ENTRIES);
  const version = { setting: "wire_version", value: "7", own_value: "8" };
  assert.deepEqual(
    await showMismatches(map, [{ ...version, radio_count: 1, radios: [1], emergency_radios: [] }]),
    [`${HEADING} wire_version is 8 here, but 7 for <b>Scout</b> (1).`],
  );
  assert.deepEqual(await showMismatches(map, undefined), []);
});

test("radios of another roster are shown by number, each emergency included", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.respond(ENTRIES);
  const roster = { setting: "radio_count", value: "40", own_value: "2", radio_count: 30 };
  assert.deepEqual(
    await showMismatches(map, [{ ...roster, radios: [1, 2, 3, 4, 39], emergency_radios: [39] }]),
    [
      `${HEADING} radio_count is 2 here, but 40 for Radio 1, Radio 2, Radio 3, Radio 4 and 26 more. ` +
        "EMERGENCY: Radio 39.",
    ],
  );
});

test("a missing key shows a notice until the radio has it", async (context) => {
  const map = await MapFixture.open(context, browser, radio.url);
  await map.respond(ENTRIES);
  map.keyError = "other radios have a key change";
  assert.deepEqual(await showMismatches(map, undefined), ["Key: other radios have a key change"]);
  map.keyError = undefined;
  assert.deepEqual(await showMismatches(map, undefined), []);
});
