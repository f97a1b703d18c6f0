import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { decodeFrame } from "../../web/report/replay_frame.js";
import {
  PHONE,
  createPage,
  hasCountOverflow,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import {
  MARKUP_PERSON,
  createDirectory,
  formatRosterCsv,
  runRidgeline,
} from "./support/ridgeline.js";

const RADIO_COUNT = 8;
const RADIOS = [...Array(RADIO_COUNT).keys()];
const SCENARIO = `
duration_s = 600
tracks = "tracks.csv"
roster = "roster.csv"
fault = [
  { at_s = 150, kind = "crash", radios = [2] },
  { at_s = 260, kind = "crash", radios = [1], duration_s = 20, storage = "kept" },
  { at_s = 330, kind = "emergency", radios = [0], duration_s = 100 },
  { at_s = 450, kind = "pause", radios = [5], duration_s = 30 },
]
`;

/** The radios are 700 m apart, and walk north at 1 m/s. */
function getTruePosition(radio, timeS) {
  return { eastM: 700 * radio - 2000, northM: timeS - 300 };
}

const trackRows = RADIOS.flatMap((radio) =>
  [0, 600].map((timeS) => `${timeS},${radio},${Object.values(getTruePosition(radio, timeS))},0\n`),
);
const directory = createDirectory({
  "scenario.toml": SCENARIO,
  "tracks.csv": `time_s,radio,east_m,north_m,aboard\n${trackRows.join("")}`,
  "roster.csv": formatRosterCsv([MARKUP_PERSON]),
});

function simulate(name, options) {
  const { status, stderr } = runRidgeline(
    directory,
    `simulate scenario.toml --html ${name}.html --report ${name}.json ${options}`,
  );
  assert.ok(status === 0 || status === 1, stderr);
  return JSON.parse(readFileSync(join(directory, `${name}.json`)));
}

function readRecordedViews() {
  const [header, ...lines] = readFileSync(join(directory, "records/views.csv"), "utf8")
    .trim()
    .split("\n");
  const columns = header.split(",");
  return lines.map((line) =>
    Object.fromEntries(
      line
        .split(",")
        .map((text, index) => [columns[index], columns[index] === "status" ? text : Number(text)]),
    ),
  );
}

const report = simulate("core", `--record records --observers ${RADIOS}`);
const recordedViews = readRecordedViews();
const browser = await launchBrowser();
after(() => browser.close());

async function openReport(context, name = "core", device = undefined) {
  const url = pathToFileURL(join(directory, `${name}.html`)).href;
  const page = await createPage(context, browser, url, device);
  await page.goto(url);
  await page.waitForSelector('#replay[aria-busy="false"]');
  return page;
}

async function seekTime(page, timeS) {
  await page.fill("#time", String(timeS));
  await waitForText(page, "#clock", new Date(timeS * 1000).toISOString().slice(12, 19));
}

test("the replay equals views.csv for every observer, subject and second", async (context) => {
  const page = await openReport(context);
  const { replay, roster } = JSON.parse(await page.textContent("#report-data"));
  assert.equal(replay.frames.length, 601);
  const frames = await Promise.all(replay.frames.map(({ base64 }) => decodeFrame(base64, roster)));
  for (const row of recordedViews) {
    const frame = frames[row.time_s];
    const entry = frame.getView(row.observer)[row.subject];
    const description = JSON.stringify({ row, entry });
    assert.deepEqual(frame.radios[row.subject].position, getTruePosition(row.subject, row.time_s));
    assert.equal(entry.status, row.status, description);
    if (row.status === "unknown") continue;
    const differences = [
      entry.position.eastM - row.east_m,
      entry.position.northM - row.north_m,
      entry.radiusM - row.radius_m,
      entry.ageS - row.age_s,
    ];
    assert.ok(
      differences.every((difference) => Math.abs(difference) <= 0.511),
      description,
    );
  }
  const shownCount = frames.flatMap((frame) =>
    RADIOS.filter((radio) => frame.getView(radio).length > 0),
  ).length;
  assert.equal(shownCount * (RADIO_COUNT - 1), recordedViews.length);
  assert.equal(new Set(recordedViews.map((row) => row.status)).size, 4);
  const hasRelay = frames.some((frame) => frame.radios.some((state) => state.isRelay));
  assert.equal(hasRelay, true);
});

test("the slider and the selectors show the chosen observer's map against the truth", async (context) => {
  const page = await openReport(context);
  await seekTime(page, 400);
  await page.selectOption("#observer", "3");
  await page.click("#error-list li:first-child button");
  assert.equal(await page.inputValue("#subject"), "2");
  for (const [observer, label] of [
    [3, "Stale"],
    [1, "Last known"],
  ]) {
    await page.selectOption("#observer", String(observer));
    const row = recordedViews.find(
      (view) => view.time_s === 400 && view.observer === observer && view.subject === 2,
    );
    const [condition, status, , , error] = await page
      .locator("#subject-facts dd")
      .allTextContents();
    assert.deepEqual([condition, status], ["crashed", label]);
    const truth = getTruePosition(2, 400);
    assert.ok(
      Math.abs(
        parseFloat(error) - Math.hypot(row.east_m - truth.eastM, row.north_m - truth.northM),
      ) < 1.5,
      error,
    );
  }
  assert.match(
    await page.innerText("#network-state"),
    /1 radio crashed\nEmergency raised on 1 radio$/,
  );
  await page.selectOption("#subject", "0");
  assert.match(await page.innerText("#subject-facts"), /Live, EMERGENCY/);
});

test("a paused observer shows nothing", async (context) => {
  const page = await openReport(context);
  await page.click("#faults >> text=0:07:30");
  await waitForText(page, "#clock", "0:07:30");
  await page.click("#use-as-observer");
  assert.equal(await page.isVisible("#observer-stopped"), true);
  await page.waitForFunction(() => window.scene.labels.length + window.scene.circles.length === 0);
});

test("playback runs to the last second and stops", async (context) => {
  const page = await openReport(context);
  await seekTime(page, 596);
  await page.click("#play");
  await waitForText(page, "#clock", "0:10:00");
  assert.equal(await page.innerText("#play"), "Play");
});

test("the plots hold the report's figures for each minute", async (context) => {
  const page = await openReport(context);
  const plots = await page
    .locator("#plots canvas")
    .evaluateAll((canvases) =>
      canvases.map((canvas) =>
        window.Chart.getChart(canvas).data.datasets.map((dataset) => dataset.data[4].y),
      ),
    );
  const minute = report.minutes[4];
  const [liveShare, error, radius, channelUse, bytes, battery] = plots;
  assert.deepEqual(
    [liveShare[0], error[1], radius[0], channelUse[0], battery[0]],
    [
      100 * minute.live_share,
      minute.foot_error_p95_m,
      minute.foot_radius_p50_m,
      100 * minute.channel_use,
      100 * minute.lowest_battery_share,
    ],
  );
  assert.ok(
    Math.abs(bytes.reduce((first, second) => first + second) - minute.bytes_per_radio_minute) < 0.1,
  );
});

test("a protocol that breaks a promise gets a failing verdict and examples", async (context) => {
  assert.ok(simulate("broken", "--protocol dead-reckoning").violations.staleness > 0);
  const page = await openReport(context, "broken");
  assert.match(await page.innerText("#verdict"), /^The mesh does not hold.*understated an age/s);
  assert.ok((await page.locator("#violations tbody tr").count()) > 0);
});

test("the page shows the verdict of the JSON report", async (context) => {
  const page = await openReport(context);
  const { level, headline, findings } = report.verdict;
  assert.equal(await page.getAttribute("#verdict", "data-level"), level);
  assert.deepEqual(await page.locator("#headline, #findings p").allTextContents(), [
    headline,
    ...findings.map((finding) => finding.text),
  ]);
  assert.match(await page.innerText("#findings"), /Cut off: Radio 2 .*Counting everyone/s);
});

test("roster markup stays text in the selectors, details, tables and map", async (context) => {
  const page = await openReport(context);
  await page.selectOption("#subject", "0");
  for (const selector of ["#observer", "#subject", "#faults"]) {
    assert.ok((await page.textContent(selector)).includes(MARKUP_PERSON.name), selector);
  }
  assert.ok(
    (await page.textContent("#subject-assignment")).includes(
      `${MARKUP_PERSON.crew} · ${MARKUP_PERSON.role}`,
    ),
  );
  await page.waitForFunction(() => window.scene.labels[0]?.startsWith("</script><x-injected>"));
  assert.equal(await page.locator("x-injected").count(), 0);
});

test("the page fits a phone and carries the libraries' licenses", async (context) => {
  const page = await openReport(context, "core", PHONE);
  assert.equal(await hasHorizontalOverflow(page), false);
  assert.match(
    await page.textContent("#notices"),
    /Leaflet.*Redistribution.*Chart\.js.*Permission/s,
  );
});

test("four-digit counts fit the panel", async (context) => {
  for (const device of [undefined, PHONE]) {
    assert.equal(await hasCountOverflow(await openReport(context, "core", device)), false);
  }
});

test("an unwritable output path is refused before the simulation", () => {
  const { status, stdout, stderr } = runRidgeline(
    directory,
    "simulate scenario.toml --html tracks.csv/report.html",
  );
  assert.deepEqual({ status, stdout }, { status: 2, stdout: "" });
  assert.match(stderr, /cannot write tracks\.csv\/report\.html/);
});
