import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import {
  PHONE,
  countVisible,
  launchBrowser,
  waitForRefresh,
  waitForText,
} from "./support/browser.js";
import { createEntryAt } from "./support/crews.js";
import { MapFixture } from "./support/map_fixture.js";
import { isLive, openMeshPage } from "./support/mesh_page.js";
import { MARKUP_PERSON, startRadio } from "./support/ridgeline.js";

const PEOPLE = [
  { name: "Post", crew: "Command", role: "" },
  { name: "Singh", crew: "Crew 1", role: "", division: "A" },
  { name: "Ng", crew: "Crew 2", role: "", division: "A" },
  {
    name: "Maximiliano Featherstonehaugh-Wolfeschlegelsteinhaus",
    crew: "Crew 3",
    role: "Sawyer",
    division: "B",
  },
];
/** The reach of this motion is 3,150 m after 90 s, which leaves 12 m for the confirmation. */
const SILENT_DRIVER = {
  status: "stale",
  age_s: 90,
  estimate_time_s: 410,
  radius_m: 3162,
  motion: { aboard: true, speed_ceiling_mps: 35, foot_limit_s: 0 },
};
const ENTRIES = [
  createEntryAt(-3000, -3000, { radius_m: 1500 }),
  createEntryAt(3000, 3000, { radius_m: 1500 }),
  createEntryAt(3000, -3000, { radius_m: 1500 }),
  createEntryAt(-3000, 3000, SILENT_DRIVER),
];
const raiseFlags = (entries) => entries.map((entry) => ({ ...entry, emergency: true }));

const browser = await launchBrowser();
const radio = await startRadio(PEOPLE);
after(() => Promise.all([browser.close(), radio.stop()]));

async function openMap(context, device = undefined, entries = ENTRIES) {
  const map = await MapFixture.open(context, browser, radio.url, device);
  await map.respond(entries);
  return map;
}

test("a silent person's whole circle is shown, with the facts of the last contact", async (context) => {
  const map = await openMap(context, { timezoneId: "UTC" });
  await map.page.click('#people [data-radio="3"]');
  const { circles } = await map.getScene();
  const { x, y, radius } = circles.sort((first, second) => second.radius - first.radius)[0];
  const { width, height } = await map.page.locator("#map").boundingBox();
  assert.ok(radius > 100 && radius < Math.min(x, y, width - x, height - y), `radius=${radius}`);
  const incident = await (await fetch(`${radio.url}/api/incident`)).json();
  const time = new Date(1000 * (incident.incident_start_unix_s + 410)).toISOString().slice(11, 19);
  assert.equal(
    await map.page.locator("#details dd").nth(2).innerText(),
    `${time} UTC, in a vehicle, ± 12 m`,
  );
});

test("the card says why it has no bearing", async (context) => {
  const map = await openMap(
    context,
    undefined,
    ENTRIES.with(0, { status: "unknown", emergency: false }),
  );
  await map.page.click('#people [data-radio="3"]');
  await waitForText(map.page, "#details", "Unknown: this radio has no position");
});

test("a restarted radio explains why last known positions are missing", async (context) => {
  const withheld = { status: "unknown", emergency: false, is_position_withheld: true };
  const map = await openMap(context, undefined, ENTRIES.with(2, withheld).with(3, withheld));
  assert.match(await map.page.innerText("#position-notice"), /restarted.*2 last known positions/);
  const recovered = createEntryAt(0, 0, { status: "recovered", age_s: 590 });
  await map.pollAgain(ENTRIES.with(3, recovered));
  assert.equal(await map.page.isVisible("#position-notice"), false);
  assert.equal((await map.getRowFigures(3))[0], "Last known 10 min");
});

test("a search keeps the silent total, ranks, opens one match and restores the tab", async (context) => {
  const map = await openMap(context);
  const { page } = map;
  await page.fill("#search", "division a");
  assert.deepEqual(await map.getListedNames(), ["Singh", "Ng"]);
  assert.equal(await page.innerText("#silent-count"), "0 of 1");
  await page.fill("#search", "ng");
  assert.deepEqual(await map.getListedNames(), ["Ng", "Singh"]);
  await page.fill("#search", "singh");
  await page.press("#search", "Enter");
  assert.equal(await page.innerText("#details-name"), "Singh");
  await page.fill("#search", "");
  assert.equal(await page.getAttribute("#silent-tab", "aria-pressed"), "true");
});

test("Escape and the close button close the card, and return the focus to its row", async (context) => {
  const { page } = await openMap(context);
  for (const key of ["Escape", "Enter"]) {
    await page.press('#people [data-radio="3"]', "Enter");
    await page.press("#details-close", key);
    assert.equal(await page.isVisible("#details"), false);
    assert.equal(await page.evaluate(() => document.activeElement.dataset.radio), "3");
  }
});

test("after a raise and a rotation, no marker is under a control or off the map", async (context) => {
  const map = await openMap(context, { ...PHONE, viewport: { width: 320, height: 568 } });
  const assertMarkersInView = async () => {
    await map.page.waitForFunction(() => {
      const canvas = document.querySelector(".scene");
      return canvas.height === Math.round(devicePixelRatio * canvas.parentElement.clientHeight);
    });
    const { circles } = await map.getScene();
    const visibleCount = await map.page.locator("#map").evaluate((element, centers) => {
      const { left, top } = element.getBoundingClientRect();
      return centers.filter(({ x, y }) => {
        const hit = document.elementFromPoint(left + x, top + y);
        return element.contains(hit) && !hit.closest(".leaflet-control");
      }).length;
    }, circles);
    assert.equal(visibleCount, ENTRIES.length);
  };
  map.ownStatus = { emergency_delivery: "sent" };
  await map.pollAgain(ENTRIES.with(0, { ...ENTRIES[0], emergency: true }));
  await assertMarkersInView();
  await map.page.setViewportSize({ width: 568, height: 320 });
  await assertMarkersInView();
});

test("at 568 x 232 the card is in view, shows the crew, and has a scroll indicator", async (context) => {
  const map = await openMap(context, { ...PHONE, viewport: { width: 568, height: 232 } });
  const { page } = map;
  map.ownStatus = { emergency_delivery: "sent", visibility_fault: "no_neighbors" };
  await map.pollAgain(raiseFlags(ENTRIES));
  await page.tap('#emergencies [data-radio="3"]');
  assert.equal(await countVisible(page, "#details, #details-assignment, #details-more"), 3);
  const smallTargets = await page
    .locator("button:visible, a:visible")
    .evaluateAll((elements) =>
      elements
        .filter((element) => Math.min(element.offsetWidth, element.offsetHeight) < 44)
        .map((element) => element.textContent),
    );
  assert.deepEqual(smallTargets, []);
  await page.locator("#details").evaluate((card) => (card.scrollTop = card.scrollHeight));
  await page.locator("#details-more").waitFor({ state: "hidden" });
  assert.equal(await countVisible(page, "#details dd:last-child"), 1);
});

test("the exports hold the positions on the screen after the radio has died", async (context) => {
  const { mesh, page } = await openMeshPage(context, browser, {
    radioCount: 2,
    people: [MARKUP_PERSON],
  });
  for (const subject of [0, 1]) await mesh.waitForEntry(0, subject, isLive);
  await waitForRefresh(page);
  const expected = await (await fetch(`${mesh.radios[0].url}/api/view.geojson`)).json();
  await mesh.killRadio(0);
  await waitForText(page, "#connection-banner", "No answer");
  const downloadText = async (selector) => {
    const [download] = await Promise.all([page.waitForEvent("download"), page.click(selector)]);
    return readFileSync(await download.path(), "utf8");
  };
  const actual = JSON.parse(await downloadText("#geojson-link"));
  assert.deepEqual(Object.keys(actual), Object.keys(expected));
  const waypoints = await page.evaluate(
    (text) =>
      [...new DOMParser().parseFromString(text, "text/xml").querySelectorAll("wpt")].map(
        (point) => ({
          name: point.querySelector("name").textContent,
          coordinates: ["lon", "lat"].map((name) => Number(point.getAttribute(name))),
        }),
      ),
    await downloadText("#gpx-link"),
  );
  for (const [index, { geometry, properties }] of expected.features.entries()) {
    const feature = actual.features[index];
    assert.deepEqual(Object.keys(feature.properties), Object.keys(properties));
    assert.ok(Math.abs(Date.parse(feature.properties.time) - Date.parse(properties.time)) < 60_000);
    assert.equal(waypoints[index].name, properties.name);
    for (const coordinates of [feature.geometry.coordinates, waypoints[index].coordinates]) {
      // The radios are 0.0012 degrees apart.
      const offsetsDeg = coordinates.map((value, axis) => value - geometry.coordinates[axis]);
      assert.ok(Math.hypot(...offsetsDeg) < 0.0005, `offsets_deg=${offsetsDeg}`);
    }
  }
});
