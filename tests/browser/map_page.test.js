import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import {
  PHONE,
  createPage,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { MARKUP_PERSON, startRadio } from "./support/ridgeline.js";

const PEOPLE = [
  MARKUP_PERSON,
  { name: "Muñoz", crew: "Engine 7", role: "driver" },
  { name: "Lookout", crew: "Engine 71", role: "" },
  { name: "Sawyer", crew: "Hand crew", role: "" },
  { name: "Medic", crew: "Hand crew", role: "" },
];
const ENTRIES = [
  createEntry({}),
  createEntry({ east_m: 400, north_m: -400, latitude_deg: 39.4964, longitude_deg: -120.99535 }),
  createEntry({ east_m: -400, status: "stale", age_s: 90 }),
  { status: "unknown", emergency: false },
  createEntry({ north_m: 400, status: "recovered", age_s: 3000 }),
];

const browser = await launchBrowser();
const radio = await startRadio(PEOPLE);
after(() => Promise.all([browser.close(), radio.stop()]));

async function openMap(context, entries = ENTRIES, device = undefined) {
  const map = await MapFixture.open(context, browser, radio.url, device);
  await map.respond(entries);
  return map;
}

test("the silent list starts with the longest silence and ends with those not heard", async (context) => {
  const map = await openMap(context);
  assert.deepEqual(await map.getListedNames(), ["Medic", "Lookout", "Sawyer"]);
  assert.deepEqual(await map.page.locator(".counts b").allTextContents(), ["2", "1", "1", "1"]);
});

test("each status has its own shape and word", async (context) => {
  const map = await openMap(context);
  const silhouettes = await map.page.locator("canvas.symbol").evaluateAll((canvases) =>
    canvases.map((canvas) => {
      const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
      return [canvas.dataset.symbol, data.filter((_, index) => index % 4 === 3).join()];
    }),
  );
  const bySymbol = Object.fromEntries(silhouettes);
  assert.equal(
    new Set([bySymbol.live, bySymbol.aboard, bySymbol.stale, bySymbol.recovered]).size,
    4,
  );
  const { labels, circles } = await map.getScene();
  assert.equal(circles.length, 4);
  for (const label of ["Muñoz · 11 s", "Lookout · stale 91 s", "Medic · last known 51 min"]) {
    assert.ok(labels.includes(label), `${label} is not in ${labels}`);
  }
});

test("search matches names, crews, roles and whole numbers", async (context) => {
  const map = await openMap(context);
  const expectedNames = {
    MUNOZ: ["Muñoz"],
    "engine 7": ["Muñoz"],
    "crew hand": ["Medic", "Sawyer"],
    driver: ["Muñoz"],
    3: ["Sawyer"],
    "(.*": [],
  };
  for (const [query, names] of Object.entries(expectedNames)) {
    await map.page.fill("#search", query);
    assert.deepEqual(await map.getListedNames(), names, query);
  }
});

test("a search for a crew omits the member with that number in another crew", async (context) => {
  const crewRadio = await startRadio([
    { name: "Crew 2 #10", crew: "Crew 2", role: "" },
    { name: "Sugar Pine Crew #2", crew: "Sugar Pine Crew", role: "" },
  ]);
  context.after(crewRadio.stop);
  const page = await createPage(context, browser, crewRadio.url);
  await page.goto(crewRadio.url);
  await waitForText(page, "#everyone-count", "2");
  await page.fill("#search", "crew 2");
  assert.deepEqual(await page.locator("#people .row-name").allTextContents(), ["Crew 2 #10"]);
});

test("a click on a marker shows its coordinates, distance and bearing", async (context) => {
  const map = await openMap(context);
  const { circles } = await map.getScene();
  const { x, y } = circles.reduce((first, second) => (first.x > second.x ? first : second));
  await map.page.click("#map", { position: { x, y } });
  assert.equal(await map.page.innerText("#details-name"), "Muñoz");
  assert.deepEqual(await map.page.locator("#details dd").allTextContents(), [
    "Live, on foot, confirmed 11 s ago",
    "39.49640° N, 120.99535° W",
    "71 m",
    "566 m at 135° from true north",
  ]);
  assert.match(await map.page.innerText(".coordinates"), /^Pointer 39\.496\d+° N, 120\.995\d+° W$/);

  const pixelsPerM = (x - Math.min(...circles.map((circle) => circle.x))) / 800;
  const scaleBar = map.page.locator(".leaflet-control-scale-line").first();
  const scaleM = parseFloat(await scaleBar.innerText());
  assert.ok(Math.abs((await scaleBar.boundingBox()).width - scaleM * pixelsPerM) < 2);
});

test("an emergency shows without a position and during a search", async (context) => {
  const map = await openMap(
    context,
    ENTRIES.map((entry, index) => ({ ...entry, emergency: index === 2 || index === 3 })),
  );
  await map.page.fill("#search", "medic");
  assert.deepEqual(await map.page.locator("#emergencies .row-name").allInnerTexts(), [
    "Lookout",
    "Sawyer",
  ]);
  assert.equal(await map.page.title(), "2 EMERGENCIES · Ridgeline");
  assert.deepEqual((await map.getScene()).labels, [
    "Lookout · stale 91 s",
    "Medic · last known 51 min",
  ]);
});

test("a page that opens during several emergencies lists the newest first", async (context) => {
  const versions = [0, 3, 7, 5, 0];
  const map = await openMap(
    context,
    ENTRIES.map((entry, index) => ({
      ...entry,
      emergency: versions[index] > 0,
      emergency_version: versions[index],
    })),
  );
  assert.deepEqual(await map.page.locator("#emergencies .row-name").allInnerTexts(), [
    "Lookout",
    "Sawyer",
    "Muñoz",
  ]);
});

test("a person under an emergency symbol has no label that could be taken for it", async (context) => {
  const covered = createEntry({ east_m: 401, north_m: -400 });
  const map = await openMap(context, [
    ENTRIES[0],
    { ...ENTRIES[1], emergency: true },
    ENTRIES[2],
    covered,
    ENTRIES[4],
  ]);
  const { labels } = await map.getScene();
  assert.ok(labels.includes("Muñoz · 11 s"), `${labels}`);
  assert.ok(!labels.includes("Sawyer · 11 s"), `${labels}`);
});

test("the emergency button sends only after a confirmation, and reports a failure", async (context) => {
  const map = await openMap(context);
  const { page } = map;
  const methods = [];
  let status = 500;
  await page.route("**/api/emergency*", (route) => {
    methods.push(route.request().method());
    return route.fulfill({ status });
  });
  await page.click("text=Raise emergency");
  await page.click("#dialog-cancel");
  await page.click("text=Raise emergency");
  await page.click("#dialog-confirm");
  await waitForText(page, "#dialog-error", "The radio did not confirm");
  status = 202;
  await page.click("#dialog-confirm");

  await page.click("text=Raise emergency");
  // The dialog still raises, although the flag appears while it is open.
  await map.pollAgain([createEntry({ emergency: true }), ...ENTRIES.slice(1)]);
  await page.click("#dialog-confirm");
  await page.click("text=Clear emergency");
  await page.click("#dialog-confirm");
  await map.fulfillRequest(ENTRIES);
  await page.locator("#emergency-dialog").waitFor({ state: "hidden" });
  assert.deepEqual(methods, ["PUT", "PUT", "PUT", "DELETE"]);
});

test("roster markup stays text in the header, lists, banner, details and map", async (context) => {
  const map = await openMap(context, [createEntry({ emergency: true }), ...ENTRIES.slice(1)]);
  await map.page.click("#everyone-tab");
  await map.page.click("#emergencies button");
  for (const selector of ["#observer", "#people", "#emergencies", "#details-name"]) {
    assert.ok((await map.page.textContent(selector)).includes(MARKUP_PERSON.name), selector);
  }
  assert.equal(
    await map.page.textContent("#details-assignment"),
    `${MARKUP_PERSON.crew} · ${MARKUP_PERSON.role} · Radio 0`,
  );
  assert.ok((await map.getScene()).labels[0].startsWith("</script><x-injected>"));
  assert.equal(await map.page.locator("x-injected").count(), 0);
});

test("on a phone, a tap on a row shows the person and leaves room for the map", async (context) => {
  const { page } = await openMap(
    context,
    [createEntry({ emergency: true }), ...ENTRIES.slice(1)],
    PHONE,
  );
  await page.tap("#people >> text=Lookout");
  assert.match(await page.innerText("#details"), /Stale, silent for 91 s/);
  assert.equal(await hasHorizontalOverflow(page), false);
  assert.ok((await page.locator("#map").boundingBox()).height > PHONE.viewport.height / 3);
});

test("the export links download the radio's view", async (context) => {
  const page = await createPage(context, browser, radio.url);
  await page.goto(radio.url);
  const downloadText = async (label) => {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.click(`footer >> text=${label}`),
    ]);
    return readFileSync(await download.path(), "utf8");
  };
  assert.equal(JSON.parse(await downloadText("GeoJSON")).type, "FeatureCollection");
  assert.match(await downloadText("GPX"), /<gpx /);
});

test("a slope that faces northwest is brighter than one that faces southeast", async (context) => {
  const row = "0 300 600 900 600 300 0\n";
  const terrainRadio = await startRadio(PEOPLE, {
    "scenario.toml": 'duration_s = 3600\n[generator]\n[terrain]\ngrid = "ridge.asc"\n',
    "ridge.asc": `ncols 7\nnrows 7\nxllcorner -1750\nyllcorner -1750\ncellsize 500\n${row.repeat(7)}`,
  });
  context.after(terrainRadio.stop);
  const page = await createPage(context, browser, terrainRadio.url);
  await page.goto(terrainRadio.url);
  await page.waitForFunction(() => {
    const canvas = document.querySelector(".scene");
    const [west, east] = [-110, 110].map(
      (offset) =>
        canvas
          ?.getContext("2d")
          .getImageData(canvas.width / 2 + offset, canvas.height / 2 + 30, 1, 1).data[1],
    );
    return east > 0 && west > east + 40;
  });
});

test("2,000 radios are all drawn, counted and searchable", async (context) => {
  const people = Array.from({ length: 2000 }, (_, index) => ({
    name: `Unit ${index}`,
    crew: "",
    role: "",
  }));
  const largeRadio = await startRadio(people);
  context.after(largeRadio.stop);
  const map = await MapFixture.open(context, browser, largeRadio.url);
  await map.respond(
    people.map((_, index) => createEntry({ east_m: 100 * (index % 50), north_m: 2 * index })),
  );
  assert.equal((await map.getScene()).circles.length, 2000);
  await map.page.click("#everyone-tab");
  await map.page.click("#show-more");
  assert.equal((await map.getListedNames()).length, 200);
  await map.page.fill("#search", "1999");
  assert.deepEqual(await map.getListedNames(), ["Unit 1999"]);
});
