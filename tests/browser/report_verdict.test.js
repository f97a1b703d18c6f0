import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { formatContractFigure } from "../../web/report/figures.js";
import {
  PHONE,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { createDirectory, runRidgeline } from "./support/ridgeline.js";

const formatTracks = (eastsM) =>
  `time_s,radio,east_m,north_m,aboard\n${eastsM.map((eastM, radio) => `0,${radio},${eastM},0,0\n`).join("")}`;
const directory = createDirectory({
  "group.csv": formatTracks([0, 100, 200, 300, 400, 500]),
  "chain.csv": formatTracks([0, -1700, 1700]),
  "long-names.csv": `radio,name\n0,${"M".repeat(120)}\n5,${"W".repeat(120)}\n`,
});
const browser = await launchBrowser();
after(() => browser.close());

async function openReport(context, durationS, keys, { tracks = "group.csv", device } = {}) {
  writeFileSync(
    join(directory, "scenario.toml"),
    `duration_s = ${durationS}\ntracks = "${tracks}"\n${keys}`,
  );
  const { status, stdout, stderr } = runRidgeline(
    directory,
    "simulate scenario.toml --html report.html",
  );
  assert.ok(status === 0 || status === 1, stderr);
  const url = pathToFileURL(join(directory, "report.html")).href;
  const page = await createPage(context, browser, url, device);
  await page.goto(url);
  await waitForFrame(page);
  return Object.assign(page, { summary: stdout });
}

function waitForFrame(page) {
  return page.waitForSelector('#replay[aria-busy="false"]');
}

test("a command post that is a repeater counts as a map", async (context) => {
  const post = "command_post = 6\nrepeater = [{ latitude_deg = 39.5, longitude_deg = -121.3 }]\n";
  const page = await openReport(
    context,
    600,
    `${post}fault = [{ at_s = 200, kind = "emergency", radios = [5] }]`,
  );
  assert.match(await page.innerText("#verdict"), /does not hold.*reached 5 of 6 other maps/s);
  assert.match(await page.innerText("#gaps tbody tr"), /\s8 min, to the end/);
  const pageWithoutFlag = await openReport(context, 600, post);
  assert.match(
    await pageWithoutFlag.innerText("#headline"),
    /does not hold: the command post lost everyone/,
  );
});

for (const post of ["", "command_post = 0\n"]) {
  test(`a partition of 5% of the run is a gap that names its people and its flag (${post.trim()})`, async (context) => {
    const page = await openReport(
      context,
      12000,
      `${post}fault = [
      { at_s = 1000, kind = "partition", radios = [4, 5], duration_s = 600 },
      { at_s = 1010, kind = "emergency", radios = [5] }]`,
    );
    const verdict = await page.innerText("#verdict");
    assert.match(
      verdict,
      post ? /^The mesh does not hold.*the command post/ : /^The mesh has gaps/,
    );
    assert.match(verdict, /Radio 5 at 0:16:50 .*took up to (9|10|11) min.* to reach 4 other maps/);
    assert.match(verdict, /Cut off: Radio [45] \([^)]*\), Radio [45] \([^)]*\)\./);
    assert.match(await page.innerText("#durations"), /on every map.*(9|10|11) min/);
  });
}

test("the person at the command post is cut off if those whom it sees lack them", async (context) => {
  const page = await openReport(
    context,
    900,
    'command_post = 0\nfault = [{ at_s = 300, kind = "gnss_outage", radios = [0] }]',
  );
  assert.match(await page.innerText("#verdict"), /has gaps.*Cut off: Radio 0 /s);
});

test("a second raise without GNSS counts once a map has its version", async (context) => {
  const page = await openReport(
    context,
    900,
    `fault = [
    { at_s = 200, kind = "emergency", radios = [4], duration_s = 100 },
    { at_s = 250, kind = "gnss_outage", radios = [4] },
    { at_s = 295, kind = "partition", radios = [1], duration_s = 30 },
    { at_s = 320, kind = "emergency", radios = [4] }]`,
  );
  assert.doesNotMatch(await page.innerText("#verdict"), /does not hold|reached \d of/);
});

test("stopped radios show nobody, and nobody shows them", async (context) => {
  const page = await openReport(
    context,
    1119,
    'fault = [{ at_s = 220, kind = "crash", radios = "all" }]',
  );
  assert.match(await page.innerText("#findings"), /people were live 10\.00% of the time/);
});

test("the ends of a run cause no false verdict", async (context) => {
  const page = await openReport(
    context,
    600,
    'fault = [{ at_s = 600, kind = "emergency", radios = [5] }]',
  );
  assert.match(await page.innerText("#verdict"), /cannot show.*before the run ended/s);
  const shortPage = await openReport(context, 120, "");
  assert.match(await shortPage.innerText("#headline"), /mesh holds\.$|misses targets/);
  assert.match(await shortPage.innerText("#findings"), /steadily connected 100\.0%/);
});

test("no link passes through a crashed radio 0", async (context) => {
  const page = await openReport(
    context,
    600,
    `channel = { range_m = 2500, shadowing_db = 0 }
    fault = [{ at_s = 130, kind = "crash", radios = [0] }]`,
    { tracks: "chain.csv" },
  );
  await page.selectOption("#observer", "1");
  assert.equal(await page.innerText("#island-summary"), "No path to 1 radio on 1 island.");
});

test("a time link shows a frame within its event, pans there, or says that there is none", async (context) => {
  const page = await openReport(
    context,
    30000,
    `command_post = 0\nfault = [
    { at_s = 1000, kind = "partition", radios = [5], duration_s = 292 },
    { at_s = 3001, kind = "pause", radios = [2], duration_s = 5 }]`,
  );
  assert.equal(await page.innerText("#replay-step"), "30 s");
  await page.evaluate(() => {
    const { setView } = window.L.Map.prototype;
    window.L.Map.prototype.setView = function (center, ...options) {
      window.centerEastM = window.L.latLng(center).lng;
      return setView.call(this, center, ...options);
    };
  });
  await page.click("#divisions tbody button");
  await waitForFrame(page);
  assert.match(await page.innerText("#subject-facts"), /Stale/);
  assert.equal(await page.evaluate(() => window.centerEastM), 500);
  assert.equal(await page.isVisible("#missed-event"), false);
  await page.click("#faults >> text=0:50:01");
  await waitForFrame(page);
  assert.equal(await page.isVisible("#missed-event"), true);
});

test("an emergency without a position has a name and a label", async (context) => {
  const page = await openReport(
    context,
    600,
    `fault = [
    { at_s = 0, kind = "gnss_outage", radios = [5] }, { at_s = 150, kind = "emergency", radios = [5] }]`,
  );
  assert.match(await page.innerText("aside"), /Emergency: Radio 5 \(no position\)/);
  await page.waitForFunction(() =>
    window.scene.labels.some((label) => /Radio 5.*no position/.test(label)),
  );
});

test("an empty battery is not called a crash", async (context) => {
  const page = await openReport(context, 600, "budget = { initial_charge = 0.002 }");
  await page.selectOption("#subject", "1");
  assert.match(
    await page.innerText("aside"),
    /6 radios with an empty battery.*Radio\s+battery empty/s,
  );
});

test("a click on an error during playback selects that person", async (context) => {
  const page = await openReport(context, 1800, "");
  await page.click("#play");
  await page.click("#error-list", { position: { x: 10, y: 10 }, delay: 500 });
  assert.notEqual(await page.inputValue("#subject"), "");
});

test("long names do not widen the page, and a time axis has one format", async (context) => {
  const page = await openReport(
    context,
    450,
    `roster = "long-names.csv"\ncommand_post = 0
    fault = [{ at_s = 130, kind = "crash", radios = [5] }]`,
    { device: PHONE },
  );
  assert.equal(await hasHorizontalOverflow(page), false);
  const labels = await page.$eval("#plots canvas", (canvas) =>
    window.Chart.getChart(canvas).scales.x.ticks.map((tick) => tick.label),
  );
  assert.match(`${labels},`, /^(0:\d\d:\d\d,)+$/);
});

test("a figure that misses its maximum is not rounded to it", () => {
  const key = "bytes_per_radio_minute";
  const report = { [key]: 146.83, contract: { [key]: { maximum: 146.8, is_met: false } } };
  assert.equal(formatContractFigure(report, key), "146.83 B");
});

const BLIND_POST = 'command_post = 0\nfault = [{ at_s = 90, kind = "partition", radios = [0] }]';

test("the plot and the targets show a command post that is cut off", async (context) => {
  const page = await openReport(context, 600, BLIND_POST);
  assert.equal(await page.getAttribute("#verdict", "data-level"), "fail");
  const lastValues = await page.$eval("#plots canvas", (canvas) =>
    window.Chart.getChart(canvas).data.datasets.map(({ data }) => Math.round(data.at(-1).y)),
  );
  assert.deepEqual(lastValues, [100, 67, 0]);
  assert.match(await page.innerText("#coverage"), /all maps.*✗ 6\d.*command post.*✗ \d\./s);
});

test("the page and the terminal give the same verdict and shares", async (context) => {
  const page = await openReport(context, 600, BLIND_POST);
  const texts = await page.locator("#headline, #findings :is(.fail, .warning)").allTextContents();
  const [everyone, , , , channelUse, battery] = await page.locator("#tiles b").allTextContents();
  for (const text of texts) assert.ok(page.summary.includes(text), text);
  const readShare = (label) => parseFloat(new RegExp(`${label} +(\\S+)`).exec(page.summary)[1]);
  assert.deepEqual(
    [everyone, channelUse, battery].map(parseFloat),
    ["or not: live", "channel use", "lowest battery"].map(readShare),
  );
});

test("the replay marks an emergency that the map lacks, and separates the fault bars", async (context) => {
  const page = await openReport(
    context,
    900,
    `command_post = 0\nfault = [
    { at_s = 300, kind = "partition", radios = [0], duration_s = 110 },
    { at_s = 301, kind = "emergency", radios = [5], duration_s = 300 }]`,
  );
  const [partition, emergency] = await page.locator("#fault-timeline button").all();
  const [first, second] = [await partition.boundingBox(), await emergency.boundingBox()];
  assert.ok(first.y + first.height <= second.y);
  await emergency.click();
  await waitForText(page, "#missing-emergency-names", "Raised, not on this map: Radio 5");
  await page.waitForFunction(() =>
    window.scene.labels.includes("Radio 5 · raised, not on this map"),
  );
  await page.selectOption("#subject", "5");
  await waitForText(page, "#subject-facts", "Raised, not on this map");
  for (const time of ["550", "700"]) {
    await page.fill("#time", time);
    await waitForFrame(page);
    assert.equal(await page.isVisible("#missing-emergency-names"), false);
  }
});

test("at 320 px, every table cell is in view, and a time link shows the map", async (context) => {
  const device = { ...PHONE, viewport: { width: 320, height: 568 } };
  const page = await openReport(context, 600, BLIND_POST, { device });
  const clippedIds = await page.$$eval("section:has(> table)", (sections) =>
    sections.filter((section) => section.scrollWidth > section.clientWidth).map(({ id }) => id),
  );
  assert.deepEqual(clippedIds, []);
  await page.tap("#faults tbody button");
  await page.waitForFunction(() =>
    ["clock", "map"].every((id) => {
      const { top, bottom } = document.getElementById(id).getBoundingClientRect();
      return top >= 0 && bottom <= innerHeight;
    }),
  );
});
