// Serves a synthetic history from a real radio, and times its API and its page.
// Usage: node benchmarks/history_page.js DIRECTORY START_UNIX_S RADIO_COUNT
// `write_history DIRECTORY` must have run with the same start and count. The radio appends to it.

import { execFileSync } from "node:child_process";
import { join, resolve } from "node:path";
import { PHONE, launchBrowser } from "../tests/browser/support/browser.js";
import { startRadio } from "../tests/browser/support/ridgeline.js";

const DIRECTORY = resolve(process.argv[2]);
const [START_UNIX_S, RADIO_COUNT] = process.argv.slice(3).map(Number);
const CREW_SIZE = 20;
const PHONE_CPU_SLOWDOWN = 4;

function evictPageCache() {
  const input = `if=${join(DIRECTORY, "history.sqlite")}`;
  execFileSync("dd", [input, "iflag=nocache", "count=0", "status=none"]);
}

async function measureDuration(action) {
  const startMs = performance.now();
  await action();
  return Math.round(performance.now() - startMs);
}

async function measureRequest(path) {
  let byteCount = 0;
  const durationMs = await measureDuration(async () => {
    const response = await fetch(`${radio.url}/api/${path}`);
    if (!response.ok) throw new Error(await response.text());
    for await (const chunk of response.body) byteCount += chunk.length;
  });
  return { durationMs, byteCount };
}

/** Times an export, and the live view meanwhile. */
async function measureExport(path) {
  let result;
  const download = measureRequest(`history/${path}`).then((value) => (result = value));
  const viewDurationsMs = [];
  while (!result) viewDurationsMs.push((await measureRequest("view")).durationMs);
  await download;
  viewDurationsMs.sort((first, second) => first - second);
  const medianMs = viewDurationsMs[viewDurationsMs.length >> 1];
  return { path, ...result, viewMedianMs: medianMs, viewMaxMs: viewDurationsMs.at(-1) };
}

/** Returns the time from `action` until the frame after the replay's load. */
function measureLoad(page, action) {
  return measureDuration(async () => {
    await action();
    await page.waitForFunction(() => document.getElementById("history-view").ariaBusy === "false");
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => setTimeout(done))));
  });
}

async function measurePage(browser, slowdown) {
  const page = await browser.newPage(PHONE);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
  await page.goto(radio.url);
  await page.waitForSelector(".history-button");
  const click = (selector) => () => page.locator(selector).first().dispatchEvent("click");
  const result = { slowdown, openMs: await measureLoad(page, click(".history-button")) };
  result.replayMs = await measureLoad(page, () => page.fill("#history-slider", String(endS)));
  await page.click("#trail-tab");
  for (const duration of ["3600", "Infinity"]) {
    await measureLoad(page, () => page.selectOption("#trail-duration", duration));
    for (const [kind, name] of Object.entries({ person: "Person 77", crew: "Crew 7" })) {
      await page.fill("#trail-search", name);
      const row = `#trail-matches button:has(.row-name:text-is("${name}"))`;
      result[`${kind} ${duration} s`] = await measureLoad(page, click(row));
      await page.waitForSelector(".trail-row");
      await measureLoad(page, click("#trail-clear"));
    }
  }
  await page.close();
  return result;
}

const people = Array.from({ length: RADIO_COUNT }, (_, index) => ({
  name: `Person ${index}`,
  crew: `Crew ${Math.floor(index / CREW_SIZE)}`,
  role: "",
}));
const radio = await startRadio(people, {}, `--history-directory ${DIRECTORY}`, START_UNIX_S);
const { spans } = await (await fetch(`${radio.url}/api/history/index`)).json();
const endS = spans[0].to_unix_s;

const queries = [];
for (const path of [
  "index",
  `view?time=${endS}`,
  `trails?radio=77&from=${endS - 3600}`,
  "trails?radio=77",
  `trails?crew=Crew+7&from=${endS - 14 * 3600}`,
  "trails?crew=Crew+7",
  "events",
]) {
  const results = [];
  for (let index = 0; index < 6; index++) {
    if (index % 2 === 0) evictPageCache();
    results.push(await measureRequest(`history/${path}`));
  }
  const listDurations = (parity) =>
    results
      .flatMap(({ durationMs }, index) => (index % 2 === parity ? [durationMs] : []))
      .join(" ");
  const { byteCount } = results[0];
  queries.push({ path, coldMs: listDurations(0), warmMs: listDurations(1), byteCount });
}
console.table(queries);

const shift = `from=${endS - 14 * 3600}`;
const downloads = [];
for (const path of [`tracks.gpx?${shift}`, `tracks.geojson?${shift}`, "events.csv"]) {
  downloads.push(await measureExport(path));
}
console.table(downloads);

const browser = await launchBrowser();
console.table([await measurePage(browser, 1), await measurePage(browser, PHONE_CPU_SLOWDOWN)]);
await browser.close();
await radio.stop();
