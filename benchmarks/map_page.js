// Measures the live map's frame time while panning, and its script time per refresh.
// Usage: node benchmarks/map_page.js [ZONE_COUNT VERTEX_COUNT]

import { launchBrowser } from "../tests/browser/support/browser.js";
import { startRadio } from "../tests/browser/support/ridgeline.js";
import { createEntries, createPeople, measurePage } from "./page_load.js";

const [ZONE_COUNT = 0, VERTEX_COUNT = 5000] = process.argv.slice(2).map(Number);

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

async function openLists(page) {
  await page.click("#everyone-tab");
  if (ZONE_COUNT > 0) {
    await page.click(".zones-button");
    await page.click(".zone-row");
    await page.click("#zone-people summary");
  }
}

const browser = await launchBrowser();
const rows = [];
for (const radioCount of [400, 2000]) {
  const radio = await startRadio(createPeople(radioCount));
  for (let index = 0; index < ZONE_COUNT; index++) {
    const durationMs = await loadZone(radio.url, index, VERTEX_COUNT);
    if (index === 0) console.log(`loading a zone took ${durationMs} ms`);
  }
  for (const staleInterval of [100, 1]) {
    const figures = await measurePage(
      browser,
      radio.url,
      createEntries(radioCount, staleInterval),
      openLists,
    );
    rows.push({ radio_count: radioCount, stale_share: 1 / staleInterval, ...figures });
  }
  await radio.stop();
}
await browser.close();
console.table(rows);
