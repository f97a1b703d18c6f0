// Writes docs/images/map.png from a real cluster, or docs/images/report.png from a simulation, both
// with 400 radios. The map takes 4 minutes. docs/images/zones.png shows the example incident.
// Usage: node scripts/capture-screenshots.js map|zones|report

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { launchBrowser } from "../tests/browser/support/browser.js";
import { createDirectory, runRidgeline, startServer } from "../tests/browser/support/ridgeline.js";

const REPOSITORY_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));

const MAP_SCENARIO = `
duration_s = 600
generator = { radio_count = 400, length_m = 4000, width_m = 2000 }
terrain = { grid = "terrain.asc" }
gnss = { first_fix_s = 2 }
fault = [
  { at_s = 110, kind = "crash", radios = [212] },
  { at_s = 135, kind = "crash", radios = [77] },
  { at_s = 160, kind = "crash", radios = [301] },
  { at_s = 200, kind = "emergency", radios = [143] },
]
`;
const MAP_CAPTURE_TIME_S = 235;

const REPORT_SCENARIO = `
duration_s = 3600
generator = { radio_count = 400, departure_s = 1800 }
fault = [
  { at_s = 900, kind = "pause", random = 10, duration_s = 90 },
  { at_s = 1700, kind = "crash", busiest = 3, duration_s = 300 },
  { at_s = 1750, kind = "emergency", radios = [143], duration_s = 600 },
]
`;

async function captureMap(page, path) {
  const directory = createDirectory({
    "incident.toml": MAP_SCENARIO,
    "terrain.asc": readFileSync(join(REPOSITORY_DIRECTORY, "scenarios/terrain.asc")),
  });
  runRidgeline(directory, "generate incident.toml --output generated");
  const cluster = await startServer(directory, "cluster generated/scenario.toml");
  try {
    await page.waitForTimeout(1000 * MAP_CAPTURE_TIME_S);
    await page.setViewportSize({ width: 1280, height: 760 });
    await page.goto(cluster.url);
    await page.locator("#emergencies button").waitFor();
    await page.waitForResponse("**/api/view");
    await page.screenshot({ path, animations: "disabled" });
  } finally {
    await cluster.stop();
  }
}

async function captureZones(page, path) {
  const commandLine = "cluster scenarios/incident/incident.toml --set gnss.first_fix_s=2";
  const cluster = await startServer(REPOSITORY_DIRECTORY, commandLine);
  try {
    await page.waitForTimeout(90_000);
    for (const [query, body] of [
      ["east?name=East flank", "[[300,-2200],[3500,-1500],[3800,1500],[900,2200],[0,0]]"],
      ["camp?name=Camp&kind=safety", "[[-3300,-2400],[-2200,-2500],[-2100,-1400],[-3200,-1300]]"],
    ]) {
      await fetch(`${cluster.url}/api/zones/${query}&format=plane`, { method: "PUT", body });
    }
    await page.setViewportSize({ width: 1280, height: 760 });
    await page.goto(cluster.url);
    await page.click("#zone-summary");
    await page.click(".fit-button");
    await page.waitForResponse("**/api/view");
    await page.screenshot({ path });
  } finally {
    await cluster.stop();
  }
}

async function captureReport(page, path) {
  const directory = createDirectory({ "incident.toml": REPORT_SCENARIO });
  const { stdout, stderr } = runRidgeline(
    directory,
    "simulate incident.toml --threads 4 --html report.html",
  );
  console.log(stdout, stderr);
  await page.setViewportSize({ width: 1280, height: 1302 });
  await page.goto(pathToFileURL(join(directory, "report.html")).href);
  await page.waitForSelector('#replay[aria-busy="false"]');
  await page.screenshot({ path });
}

const name = process.argv[2];
const capture = { map: captureMap, zones: captureZones, report: captureReport }[name];
if (!capture) throw new Error(`argument is ${name}, expected map, zones or report`);
const browser = await launchBrowser();
await capture(await browser.newPage(), join(REPOSITORY_DIRECTORY, `docs/images/${name}.png`));
await browser.close();
