// Measures the live map's frame time while panning, and its script time per refresh.
// Usage: node benchmarks/map_page.js [ZONE_COUNT VERTEX_COUNT]

import { PHONE, launchBrowser } from "../tests/browser/support/browser.js";
import { createEntry, createOwnStatus } from "../tests/browser/support/map_fixture.js";
import { startRadio } from "../tests/browser/support/ridgeline.js";

const [ZONE_COUNT = 0, VERTEX_COUNT = 5000] = process.argv.slice(2).map(Number);
const CREW_SIZE = 20;
const IDLE_DURATION_S = 5;

/** Returns crews around a 10 km x 4 km perimeter. Every `staleInterval`-th entry is stale. */
function createEntries(radioCount, staleInterval) {
  return Array.from({ length: radioCount }, (_, radio) => {
    const angle = (2 * Math.PI * CREW_SIZE * Math.floor(radio / CREW_SIZE)) / radioCount;
    const isStale = radio % staleInterval === 0;
    return createEntry({
      east_m: 5000 * Math.cos(angle) + 80 * Math.sin(radio),
      north_m: 2000 * Math.sin(angle) + 80 * Math.cos(3 * radio),
      ...(isStale && { status: "stale", age_s: 70, radius_m: 1500 + (radio % 40) * 100 }),
    });
  });
}

/** Runs in the page. Drags the map in each of 120 frames, and returns the sorted frame times. */
async function measurePanning() {
  const sendEvent = (type, clientX) =>
    document
      .getElementById("map")
      .dispatchEvent(new MouseEvent(type, { bubbles: true, clientX, clientY: 200 }));
  const frameTimesMs = [];
  sendEvent("mousedown", 200);
  for (let index = 0, previousMs = performance.now(); index < 120; index++) {
    sendEvent("mousemove", 200 + 60 * Math.sin(index / 10));
    await new Promise(requestAnimationFrame);
    frameTimesMs.push(performance.now() - previousMs);
    previousMs = performance.now();
  }
  sendEvent("mouseup", 200);
  return frameTimesMs.sort((first, second) => first - second);
}

/** Loads a jagged danger zone around the crews, and returns the duration of the request. */
async function loadZone(url, index, vertexCount) {
  const ring = Array.from({ length: vertexCount + 1 }, (_, vertex) => {
    const angle = (2 * Math.PI * (vertex % vertexCount)) / vertexCount;
    const scale = 1 - 0.02 * index + 0.1 * Math.sin(23 * angle) + 0.02 * Math.sin(401 * angle);
    const position = [
      -121 + 0.058 * scale * Math.cos(angle),
      39.5 + 0.018 * scale * Math.sin(angle),
    ];
    return position.map((degrees) => Number(degrees.toFixed(7)));
  });
  const body = JSON.stringify({ type: "Polygon", coordinates: [ring] });
  const startMs = performance.now();
  const response = await fetch(`${url}/api/zones/${index}`, { method: "PUT", body });
  if (!response.ok) throw new Error(await response.text());
  return Math.round(performance.now() - startMs);
}

async function measurePage(browser, url, entries) {
  const page = await browser.newPage({ ...PHONE, hasTouch: false });
  const body = JSON.stringify({
    version: 1,
    boot_id: "benchmark",
    own_status: createOwnStatus({}),
    entries,
  });
  await page.route("**/api/view", (route) => route.fulfill({ body }));
  await page.goto(url);
  await page.waitForResponse("**/api/view");
  await page.click("#everyone-tab");
  if (ZONE_COUNT > 0) {
    await page.click(".zones-button");
    await page.click(".zone-row");
    await page.click("#zone-people summary");
  }
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const getTaskTimeS = async () =>
    (await session.send("Performance.getMetrics")).metrics.find(
      ({ name }) => name === "TaskDuration",
    ).value;
  const startS = await getTaskTimeS();
  await page.waitForTimeout(1000 * IDLE_DURATION_S);
  const idleS = await getTaskTimeS();
  const frameTimesMs = await page.evaluate(measurePanning);
  const panningS = (await getTaskTimeS()) - idleS;
  await page.close();
  return {
    idle_cpu_ms_per_s: Math.round((1000 * (idleS - startS)) / IDLE_DURATION_S),
    frame_cpu_ms: Math.round((1000 * panningS) / frameTimesMs.length),
    frame_p50_ms: Math.round(frameTimesMs[60]),
    frame_p95_ms: Math.round(frameTimesMs[114]),
  };
}

const browser = await launchBrowser();
const rows = [];
for (const radioCount of [400, 2000]) {
  const people = Array.from({ length: radioCount }, (_, index) => ({
    name: "",
    crew: `Crew ${Math.floor(index / CREW_SIZE)}`,
    role: "",
  }));
  const radio = await startRadio(people);
  for (let index = 0; index < ZONE_COUNT; index++) {
    const durationMs = await loadZone(radio.url, index, VERTEX_COUNT);
    if (index === 0) console.log(`loading a zone took ${durationMs} ms`);
  }
  for (const staleInterval of [100, 1]) {
    const figures = await measurePage(browser, radio.url, createEntries(radioCount, staleInterval));
    rows.push({ radio_count: radioCount, stale_share: 1 / staleInterval, ...figures });
  }
  await radio.stop();
}
await browser.close();
console.table(rows);
