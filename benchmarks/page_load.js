// The data and the measurement that the benchmarks of the live map share.

import { PHONE } from "../tests/browser/support/browser.js";
import { createEntry, createOwnStatus } from "../tests/browser/support/map_fixture.js";

const CREW_SIZE = 20;
const IDLE_DURATION_S = 5;

/** Returns crews around a 10 km x 4 km perimeter. Every `staleInterval`-th entry is stale. */
export function createEntries(radioCount, staleInterval) {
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

export function createPeople(radioCount) {
  return Array.from({ length: radioCount }, (_, index) => ({
    name: "",
    crew: `Crew ${Math.floor(index / CREW_SIZE)}`,
    role: "",
  }));
}

/** Opens the page of `url` with a view of `entries`, calls `preparePage`, and returns the figures. */
export async function measurePage(browser, url, entries, preparePage) {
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
  await preparePage(page);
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
