// Writes docs/images/map.png from a real cluster, or docs/images/report.png from a simulation, both
// with 400 radios. The map takes 4 minutes. docs/images/zones.png shows the example incident.
// docs/images/orders.png shows an evacuation in it, at the post and on a phone.
// docs/images/history.png shows trails in the demo, and takes 7 minutes.
// Usage: node scripts/capture-screenshots.js map|zones|orders|history|report

import { appendFileSync, cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { PHONE, launchBrowser } from "../tests/browser/support/browser.js";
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

const HISTORY_CAPTURE_TIME_S = 430;
const DEMO_COMMAND_RADIO = 19;

const REPORT_SCENARIO = `
duration_s = 3600
generator = { radio_count = 400, departure_s = 1800 }
fault = [
  { at_s = 900, kind = "pause", random = 10, duration_s = 90 },
  { at_s = 1700, kind = "crash", busiest = 3, duration_s = 300 },
  { at_s = 1750, kind = "emergency", radios = [143], duration_s = 600 },
]
`;

const ORDER_TABLES = `
[command]
radios = [63]
acknowledge_share = 0.8
acknowledge_delay_s = [5, 30]
[[zone]]
id = "wind-shift"
name = "Wind shift"
at_s = 70
vertices_m = [[300, -2200], [3500, -1500], [3800, 1500], [900, 2200], [0, 0]]
[[fault]]
at_s = 30
kind = "crash"
radios = [40, 41]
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

/** Returns the address of `radio` in the cluster that runs in `directory`. */
function readRadioUrl(directory, radio) {
  return /http:\S+/.exec(readFileSync(join(directory, `work/logs/radio-${radio}.log`), "utf8"))[0];
}

async function captureOrders(page, path) {
  const directory = createDirectory({});
  cpSync(join(REPOSITORY_DIRECTORY, "scenarios/incident"), directory, { recursive: true });
  appendFileSync(join(directory, "incident.toml"), ORDER_TABLES);
  const options = "--set gnss.first_fix_s=2 --work-directory work";
  const cluster = await startServer(directory, `cluster incident.toml ${options}`);
  try {
    await page.waitForTimeout(90_000);
    await page.setViewportSize({ width: 1000, height: 700 });
    await page.goto(readRadioUrl(directory, 63));
    await page.click("#zone-acknowledge");
    await page.click(".orders-button");
    await page.click("#order-new");
    await page.selectOption("#order-audience", "Wind shift");
    await page.selectOption("#order-point", "ICP");
    await page.click("#order-confirm");
    await page.click("#order-confirm");
    await page.fill("#secret-input", readFileSync(join(directory, "work/command.secret"), "utf8"));
    await page.click("#secret-confirm");
    await page.waitForTimeout(90_000);
    const { orders } = await (await fetch(`${readRadioUrl(directory, 63)}/api/orders`)).json();
    const phone = await browser.newPage({ ...PHONE, viewport: { width: 360, height: 700 } });
    await phone.goto(readRadioUrl(directory, orders[0].delivered[0]));
    await phone.click("#own-orders button", { trial: true });
    await phone.click("#observer");
    await page.click(".fit-button");
    await page.click("#delivered-tab");
    await page.waitForResponse("**/api/view");
    const images = await Promise.all([page.screenshot(), phone.screenshot()]);
    const sheet = await browser.newPage({ viewport: { width: 1380, height: 700 } });
    const tags = images.map(
      (image) => `<img src="data:image/png;base64,${image.toString("base64")}">`,
    );
    await sheet.setContent(
      `<body style="display: flex; gap: 20px; height: 700px; margin: 0">${tags.join("")}`,
    );
    await sheet.screenshot({ path });
  } finally {
    await cluster.stop();
  }
}

async function captureHistory(page, path) {
  const directory = createDirectory({
    "demo.toml": readFileSync(join(REPOSITORY_DIRECTORY, "scenarios/demo.toml")),
  });
  const cluster = await startServer(directory, "cluster demo.toml --work-directory work");
  try {
    await page.waitForTimeout(1000 * HISTORY_CAPTURE_TIME_S);
    await page.setViewportSize({ width: 1280, height: 760 });
    await page.goto(readRadioUrl(directory, DEMO_COMMAND_RADIO));
    await page.click("#zone-acknowledge");
    await page.click(".history-button");
    await page.click("#trail-tab");
    await page.fill("#trail-search", "Crew 1");
    await page.click('#trail-matches button:has(.row-name:text-is("Crew 1"))');
    await page.waitForSelector(".trail-row");
    await page.waitForResponse("**/api/view");
    await page.screenshot({ path, animations: "disabled" });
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
const capture = {
  map: captureMap,
  zones: captureZones,
  orders: captureOrders,
  history: captureHistory,
  report: captureReport,
}[name];
if (!capture)
  throw new Error(`argument is ${name}, expected map, zones, orders, history or report`);
const browser = await launchBrowser();
await capture(await browser.newPage(), join(REPOSITORY_DIRECTORY, `docs/images/${name}.png`));
await browser.close();
