import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { GAP_CAUSES } from "../../web/report/gap_causes.js";
import {
  PHONE,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { MARKUP_PERSON, createDirectory, runRidgeline } from "./support/ridgeline.js";

/** Bo relays between the command post and Al until he crashes. A ridge hides the last two. */
const PEOPLE = [
  { eastM: -3400, row: "Al,Crew 1,West" },
  { eastM: -1700, row: "Bo,Crew 2,West" },
  { eastM: 0, row: "Post,," },
  { eastM: 1400, row: `Cy,${MARKUP_PERSON.crew},${MARKUP_PERSON.role}` },
  { eastM: 1500, row: `Di,${MARKUP_PERSON.crew},${MARKUP_PERSON.role}` },
];
const SCENARIO = `
duration_s = 400
tracks = "tracks.csv"
roster = "roster.csv"
fault = [{ at_s = 250, kind = "crash", radios = [1] }]
channel = { range_m = 2500, shadowing_db = 0, loss = 0 }
terrain = { grid = "terrain.asc" }
`;
const gridRow = Array.from({ length: 80 }, (_, column) => (column === 47 ? 400 : 0)).join(" ");
const formatRows = (formatRow) => PEOPLE.map(formatRow).join("\n");
const directory = createDirectory({
  "scenario.toml": SCENARIO,
  "terrain.asc": `ncols 80\nnrows 20\nxllcorner -4000\nyllcorner -1000\ncellsize 100\n${`${gridRow}\n`.repeat(20)}`,
  "tracks.csv": `time_s,radio,east_m,north_m,aboard\n${formatRows(({ eastM }, radio) => `0,${radio},${eastM},0,0`)}`,
  "roster.csv": `radio,name,crew,division\n${formatRows(({ row }, radio) => `${radio},${row}`)}`,
});
const browser = await launchBrowser();
after(() => browser.close());

async function openReport(context, options = ["--set command_post=2"], device = undefined) {
  const commandLine = ["simulate scenario.toml --html report.html", ...options].join(" ");
  const { status, stderr } = runRidgeline(directory, commandLine);
  assert.equal(status, 0, stderr);
  const url = pathToFileURL(join(directory, "report.html")).href;
  const page = await createPage(context, browser, url, device);
  await page.goto(url);
  await page.waitForSelector('#replay[aria-busy="false"]');
  return page;
}

function readRows(page, id) {
  return page.$$eval(`#${id} tbody tr`, (rows) =>
    rows.map((row) => [...row.cells].map((cell) => cell.textContent)),
  );
}

test("the tables show each division, crew, island and gap with its cause", async (context) => {
  const page = await openReport(context);
  assert.match(
    await page.innerText("#findings"),
    /Main cause of its gaps: Terrain\. Longest silence: 6 min 40 s \(Cy\)/,
  );
  const [hidden, west] = await readRows(page, "divisions");
  const figures = ["2", "0%", "Terrain 100%", "6 min 40 s, Cy, until 0:06:40"];
  assert.deepEqual(hidden, [MARKUP_PERSON.role, ...figures]);
  assert.match(west.join("|"), /^West\|2\|[\d.]+%\|Crash [\d.]+%\|/);
  const [leastVisibleCrew] = await readRows(page, "crews");
  assert.deepEqual(leastVisibleCrew, [MARKUP_PERSON.crew, MARKUP_PERSON.role, ...figures]);
  assert.deepEqual(await readRows(page, "islands"), [
    ["0:04:10", "2", MARKUP_PERSON.crew, "1.4 km, from Cy to Post"],
    ["0:04:10", "1", "Crew 1", "3.4 km, from Al to Post"],
  ]);
  const readCauses = async () =>
    (await readRows(page, "gaps")).map(([, , name, , cause]) => `${name}|${cause}`).sort();
  assert.deepEqual(await readCauses(), [
    "Al|Crash: Bo, on the path",
    "Bo|Crash: own radio",
    "Cy|Terrain",
    "Di|Terrain",
  ]);
  await page.selectOption("#gap-crew", "Crew 1 (West)");
  assert.deepEqual(await readCauses(), ["Al|Crash: Bo, on the path"]);
  assert.equal(await page.locator("x-injected").count(), 0);
});

test("the replay draws the links and islands of the selected second", async (context) => {
  const page = await openReport(context);
  assert.equal(await page.inputValue("#observer"), "2");
  assert.equal(await page.innerText("#island-summary"), "No path to 2 radios on 1 island.");
  await page.evaluate(() => {
    const { stroke, lineTo, beginPath } = CanvasRenderingContext2D.prototype;
    let segmentCount = 0;
    Object.assign(CanvasRenderingContext2D.prototype, {
      beginPath() {
        segmentCount = 0;
        beginPath.call(this);
      },
      lineTo(x, y) {
        segmentCount++;
        lineTo.call(this, x, y);
      },
      stroke(...values) {
        if (this.lineCap === "round") (window.scene.overlay ??= []).push(segmentCount);
        stroke.apply(this, values);
      },
    });
  });
  await page.click("#islands tbody button");
  await waitForText(
    page,
    "#island-summary",
    "No reliable path to 3 radios on 2 islands. Weak or lossy links, or earlier reports, keep 1 of them live.",
  );
  // One segment per radio: the islands' halos, their links, and the command post's component.
  await page.waitForFunction(() => String(window.scene.overlay) === "3,3,1");
  assert.equal(await page.inputValue("#subject"), "3");
  await page.uncheck("#show-links");
  await page.waitForFunction(() => window.scene.overlay === undefined);
});

test("the tables do not widen the page on a phone", async (context) => {
  const page = await openReport(context, undefined, PHONE);
  assert.equal(await hasHorizontalOverflow(page), false);
});

test("without a command post, the page names the key and still shows islands", async (context) => {
  const page = await openReport(context, []);
  assert.equal(await page.isVisible("#command-post"), false);
  assert.equal(await page.isVisible("#command-post-hint"), true);
  assert.equal(await page.innerText("#island-summary"), "No path to 2 radios on 1 island.");
});

test("the page has a label for each cause that the scorer reports", () => {
  const header = new URL("../../src/scoring/command_post_tally.hpp", import.meta.url);
  const names = /gap_cause_names = \{([^}]*)\}/.exec(readFileSync(header, "utf8"))[1];
  assert.deepEqual(Object.keys(GAP_CAUSES), JSON.parse(`[${names}]`));
});
