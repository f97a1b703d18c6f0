import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe, test } from "node:test";
import {
  PHONE,
  countVisible,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { DELIVERY_TIMEOUT_MS, waitUntil } from "./support/mesh.js";
import { NO_GNSS_ON_RADIO_1, isLive, openMeshPage } from "./support/mesh_page.js";
import { MARKUP_PERSON, startRadio } from "./support/ridgeline.js";

const browser = await launchBrowser();
after(() => browser.close());

const PEOPLE = [
  { name: "Ann", crew: "Engine 1", role: "", division: "A" },
  { name: "Bo", crew: "Engine 1", role: "", division: "A" },
  { ...MARKUP_PERSON, division: "<x-injected>" },
];

const getZones = async (radio) => (await (await fetch(`${radio.url}/api/zones`)).json()).zones;

async function putZone(radio, id, westM, eastM, kind = "danger") {
  const body = `[[${westM},-9000],[${eastM},-9000],[${eastM},9000],[${westM},9000]]`;
  const url = `${radio.url}/api/zones/${id}?format=plane&kind=${kind}`;
  assert.equal((await fetch(url, { method: "PUT", body })).status, 200);
}

/** Waits for the numbers of people certainly inside, possibly inside and certainly outside. */
function waitForCounts(page, expected) {
  return waitUntil(
    async () => String(await page.locator("#zone-tabs b").allTextContents()) === String(expected),
  );
}

async function downloadText(page, selector) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.click(selector)]);
  return readFileSync(await download.path(), "utf8");
}

function createSquareFeature(name, longitudeDeg) {
  const [west, east] = [longitudeDeg, longitudeDeg + 0.01];
  const ring = JSON.parse(`[[${west},39.5],[${east},39.5],[${east},39.51],[${west},39.51]]`);
  const geometry = { type: "Polygon", coordinates: [[...ring, ring[0]]] };
  return { type: "Feature", properties: { name }, geometry };
}

async function openRadioPage(context, device, files) {
  const radio = await startRadio(PEOPLE, files);
  context.after(radio.stop);
  const page = await createPage(context, browser, radio.url, device);
  await page.goto(radio.url);
  await page.click(".zones-button");
  return { radio, page };
}

describe("zones on the map of radio processes", { concurrency: 3 }, () => {
  test("a zone drawn with the mouse lists its people, alerts, and survives a restart", async (context) => {
    const tracks = ["0,0,0,0,0", "0,1,0,0,0", "0,2,1800,0,0"];
    const options = { radioCount: 3, tracks, people: PEOPLE, tables: NO_GNSS_ON_RADIO_1 };
    const { mesh, page } = await openMeshPage(context, browser, options);
    await waitForText(page, "#live-count", "2", DELIVERY_TIMEOUT_MS);
    await page.click(".zones-button");
    await page.click("#zone-draw");
    // Radio 2 is near the right edge, and radio 0 near the left one.
    const { x, y, width, height } = await page.locator("#map").boundingBox();
    const [left, right] = [x + width / 2, x + width - 4];
    await page.mouse.click(left, y + height / 2 - 150);
    await page.mouse.click(right, y + height / 2 - 150);
    assert.ok(await page.isDisabled("#drawing-finish"));
    await page.mouse.click(right, y + height / 2 + 150);
    await page.mouse.click(left, y + height / 2 + 150);
    await page.mouse.click(x + 9, y + height / 2);
    await page.click("#drawing-undo");
    await page.click("#drawing-finish");
    await page.fill("#zone-name", MARKUP_PERSON.name);
    await page.click("#zone-confirm");

    await waitForCounts(page, [1, 1, 1]);
    await waitForText(page, "#zone-alerts", /May have entered.*x-injected.*Bo. \(no position\)/);
    await page.click("#inside-tab");
    await waitForText(page, "#zone-people h3", "Division <x-injected>");
    await waitForText(page, "#zone-people summary", MARKUP_PERSON.crew);
    await page.click("#possibly_inside-tab");
    await waitForText(page, "#zone-people summary", /Engine 1\s*1 of 2/);
    await page.click('#zone-people [data-radio="1"]');
    await waitForText(page, "#details-name", "Bo");
    await page.click("#zone-acknowledge");
    assert.equal(await page.textContent("#zone-alerts"), "");
    await waitForText(page, "#zone-counts", "1 inside, 1 possibly inside");
    assert.equal(await page.locator("x-injected").count(), 0);

    const zones = await getZones(mesh.radios[0]);
    await mesh.killRadio(0);
    await mesh.startRadio(0);
    assert.deepEqual(await getZones(mesh.radios[0]), zones);
    await page.reload();
    await page.click("#zone-summary");
    await waitForText(page, "#zones-title", MARKUP_PERSON.name);
  });

  test("the banner shortens a zone's name, and first states that several zones alert", async (context) => {
    const { mesh, page } = await openMeshPage(context, browser, { radioCount: 2 });
    await putZone(mesh.radios[0], "a".repeat(40), -9000, 9000);
    await putZone(mesh.radios[0], "b", -9000, 9000);
    await waitForText(page, "#zone-alerts", /^Alerts in 2 zones · May have entered .a{23}….: /);
  });

  test("a silent person's circle grows into a zone, and a page without its radio is certain of nobody", async (context) => {
    const tracks = ["0,0,-1500,0,0", "0,1,0,0,0"];
    const { mesh, page } = await openMeshPage(context, browser, { radioCount: 2, tracks });
    const [radio] = mesh.radios;
    await mesh.waitForEntry(0, 0, isLive);
    await mesh.waitForEntry(0, 1, isLive);
    await putZone(radio, "east", 900, 9000);
    await page.click(".zones-button");
    await page.click(".zone-row");
    await waitForCounts(page, [0, 0, 2]);
    await mesh.killRadio(1);
    await waitForCounts(page, [0, 1, 1]);
    await waitForText(page, "#zone-alerts", /May have entered .east.: .Radio 1/);

    // The page's own export equals the radio's.
    const exported = JSON.parse(await downloadText(page, "#geojson-link")).features.at(-1);
    const served = await (await fetch(`${radio.url}/api/view.geojson`)).json();
    assert.deepEqual(exported, served.features.at(-1));
    const getTrack = (gpx) => /<trk>.*<\/trk>/s.exec(gpx)[0].replace(/\s/g, "");
    assert.equal(
      getTrack(await downloadText(page, "#gpx-link")),
      getTrack(await (await fetch(`${radio.url}/api/view.gpx`)).text()),
    );

    radio.child.kill("SIGSTOP");
    await waitForText(page, "#zones-outdated", "No answer");
    assert.deepEqual(await page.locator("#zone-tabs b").allTextContents(), ["0", "2", "0"]);
    const { properties } = JSON.parse(await downloadText(page, "#geojson-link")).features.at(-1);
    assert.deepEqual([properties.possibly_inside, properties.outside], [[0, 1], []]);
    radio.child.kill("SIGCONT");
    await waitForCounts(page, [0, 1, 1]);
  });

  test("on a phone, a zone is drawn by touch, changed and deleted", async (context) => {
    const device = { ...PHONE, viewport: { width: 375, height: 553 } };
    const { radio, page } = await openRadioPage(context, device);
    await page.tap("#zone-draw");
    assert.equal(await countVisible(page, "#drawing button"), 3);
    const { y } = await page.locator("#map").boundingBox();
    await page.touchscreen.tap(120, y + 120);
    await page.touchscreen.tap(240, y + 120);
    await page.touchscreen.tap(120, y + 240);
    await waitForText(page, "#drawing-hint", "3 corners");
    const session = await page.context().newCDPSession(page);
    for (const [type, ...touchPoints] of [
      ["touchStart", { x: 240, y: y + 120 }],
      ["touchMove", { x: 260, y: y + 120 }],
      ["touchMove", { x: 300, y: y + 120 }],
      ["touchEnd"],
    ]) {
      await session.send("Input.dispatchTouchEvent", { type, touchPoints });
      // A faster release starts a fling, which the next tap only stops.
      await page.waitForTimeout(200);
    }
    const widthPx = (await page.locator(".corner-handle").nth(1).boundingBox()).x + 22 - 120;
    assert.ok(widthPx >= 160);
    await page.tap("#drawing-finish");
    await page.tap("#zone-confirm");
    await waitForCounts(page, [0, 3, 0]);
    const [zone] = await getZones(radio);
    // A pixel is 8 m.
    const eastsM = zone.polygons_m[0][0].filter((_, index) => index % 2 === 0);
    assert.equal(Math.round((Math.max(...eastsM) - Math.min(...eastsM)) / 8), widthPx);
    assert.equal(await countVisible(page, "#zone-tabs button, #zone-banner button"), 5);
    assert.ok(!(await hasHorizontalOverflow(page)));

    await page.tap("#zone-edit");
    await page.selectOption("#zone-kind", "safety");
    await page.tap("#zone-confirm");
    await page.locator("#zone-banner").waitFor({ state: "hidden" });
    assert.deepEqual(await getZones(radio), [{ ...zone, kind: "safety" }]);
    await page.tap("#zone-delete");
    await page.tap("#zone-confirm");
    await waitForText(page, "#no-zones", "no zones");
    assert.deepEqual(await getZones(radio), []);
  });

  test("a file with several areas asks for one, and a bad file names its fault", async (context) => {
    const point = { type: "Point", coordinates: [-121.001, 39.499] };
    const { radio, page } = await openRadioPage(context, undefined, {
      "scenario.toml": 'duration_s = 3600\nlandmarks = "points.geojson"\n[generator]\n',
      "points.geojson": JSON.stringify({ ...createSquareFeature("DP <b>1", 0), geometry: point }),
    });
    await page.waitForFunction(() => window.scene?.labels.includes("DP <b>1"));
    const loadFile = async (name, text) => {
      await page.setInputFiles("#zone-file", { name, mimeType: "", buffer: Buffer.from(text) });
      await page.click("#zone-confirm");
    };
    await loadFile("fire.kmz", "no archive");
    await waitForText(page, "#zone-error", /Nothing was changed: .*expected GeoJSON, KML/);
    await page.click("#zone-cancel");

    const features = [createSquareFeature("A", -121), createSquareFeature("<x-injected>", -120.9)];
    await loadFile("Day 2.GeoJSON", JSON.stringify({ type: "FeatureCollection", features }));
    await waitForText(page, "#zone-error", "several areas");
    await page.selectOption("#zone-feature", "<x-injected>");
    await page.click("#zone-confirm");
    await page.waitForFunction(() => window.scene?.labels.includes("Day 2"));
    const zones = await getZones(radio);
    assert.deepEqual(
      zones.map((zone) => zone.geometry.coordinates),
      [[features[1].geometry.coordinates]],
    );
    assert.equal(await page.locator("x-injected").count(), 0);
  });
});
