import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  DESKTOP,
  PHONE,
  countVisible,
  createPage,
  hasCountOverflow,
  hasHorizontalOverflow,
  launchBrowser,
  waitForText,
} from "./support/browser.js";
import { createCrewEntries, createCrewRoster, createEntryAt } from "./support/crews.js";
import { MapFixture } from "./support/map_fixture.js";
import { Mesh, waitUntil } from "./support/mesh.js";
import { startRadio } from "./support/ridgeline.js";

const PORTRAIT = { width: 375, height: 553 };
const LAYOUTS = [
  { viewport: PORTRAIT, minMapHeight: 160 },
  { viewport: { width: 667, height: 331 }, minMapHeight: 150 },
  { viewport: { width: 553, height: 375 }, minMapHeight: 150 },
];

const browser = await launchBrowser();
const radio = await startRadio(createCrewRoster());
after(() => Promise.all([browser.close(), radio.stop()]));

async function openMap(context, entries, viewport = PORTRAIT) {
  const map = await MapFixture.open(context, browser, radio.url, { ...PHONE, viewport });
  map.ownStatus = { battery_runtime_s: 40_000 };
  await map.respond(entries);
  await map.page.tap("#everyone-tab");
  return map;
}

async function assertRowCount(page, minRowCount) {
  const rowCount = await countVisible(page, "#people li");
  assert.ok(rowCount >= minRowCount, `row_count=${rowCount}, expected at least ${minRowCount}`);
}

async function assertMapAndCardVisible(page, minMapHeight) {
  assert.equal(await countVisible(page, "#details dd"), 4);
  assert.equal(await countVisible(page, "#map, .leaflet-control-zoom a, .fit-button"), 4);
  const { height } = await page.locator("#map").boundingBox();
  assert.ok(height >= minMapHeight, `map_height=${height}`);
  assert.equal(await hasHorizontalOverflow(page), false);
}

for (const { viewport, minMapHeight } of LAYOUTS) {
  describe(`400 people at ${viewport.width} x ${viewport.height}`, () => {
    test("the list shows four rows, and three beside a card", async (context) => {
      const { page } = await openMap(context, createCrewEntries(), viewport);
      assert.equal(await countVisible(page, ".counts li, #battery"), 5);
      await assertRowCount(page, 4);
      await page.tap('#people [data-radio="1"]');
      await assertRowCount(page, 3);
      await assertMapAndCardVisible(page, minMapHeight);
    });

    test("three emergencies, the map, a card and a row fit together", async (context) => {
      const { page } = await openMap(context, createCrewEntries([45, 210, 399]), viewport);
      await page.tap('#emergencies [data-radio="399"]');
      assert.equal(await countVisible(page, "#emergencies .person"), 3);
      assert.match(await page.innerText("#details"), /10\.2 km at 53° from true north/);
      await assertMapAndCardVisible(page, minMapHeight);
      await assertRowCount(page, 1);
    });

    test("many emergencies scroll, and displace neither notices, map nor card", async (context) => {
      const entries = createCrewEntries(Array.from({ length: 12 }, (_, index) => 30 * index));
      const map = await openMap(context, entries, viewport);
      map.ownStatus = {
        visibility_fault: "no_neighbors",
        emergency_delivery: "sent",
        is_battery_low: true,
        battery_runtime_s: 5000,
      };
      await map.pollAgain(entries);
      await map.page.tap('#emergencies [data-radio="330"]');
      assert.equal(await map.page.innerText("#details-name"), "Crew 17 #11");
      assert.equal(await countVisible(map.page, "#notices p, #battery, #emergency-button"), 4);
      await assertMapAndCardVisible(map.page, minMapHeight);
    });

    test("the menu button shows the export links", async (context) => {
      const { page } = await openMap(context, createCrewEntries(), viewport);
      assert.equal(await countVisible(page, "footer a"), 0);
      await page.tap("#menu-button");
      assert.equal(await countVisible(page, "footer a"), 3);
    });
  });
}

test("five of seven emergencies, a card and a row fit together at 375 x 553", async (context) => {
  const entries = createCrewEntries(Array.from({ length: 7 }, (_, index) => 30 * index));
  const { page } = await openMap(context, entries);
  assert.equal(await countVisible(page, "#emergencies .person"), 5);
  await page.tap('#emergencies [data-radio="180"]');
  await assertRowCount(page, 1);
  await assertMapAndCardVisible(page, 160);
  await page.locator("#emergency-banner").evaluate((banner) => (banner.scrollTop = 0));
  assert.equal(await countVisible(page, "#emergencies .person"), 5);
  await page.tap("#details-close");
  assert.equal(await countVisible(page, "#search"), 1);
});

test("one tap zooms out", async (context) => {
  const map = await openMap(context, createCrewEntries());
  await map.page.tap('#people [data-radio="1"]');
  const { radius } = (await map.getScene()).circles[0];
  await map.page.tap(".leaflet-control-zoom-out");
  const ratio = radius / (await map.getScene()).circles[0].radius;
  assert.ok(Math.abs(ratio - 2) < 0.01, `ratio=${ratio}`);
});

test("Enter fits the search matches, and All fits everyone", async (context) => {
  // These radii are large enough to be drawn at each scale.
  const map = await openMap(
    context,
    createCrewEntries().map((entry) => ({ ...entry, radius_m: 200 })),
  );
  const countMarkers = async () => {
    const { width, height } = await map.page.locator("#map").boundingBox();
    const { circles } = await map.getScene();
    return circles.filter(({ x, y }) => x > 0 && x < width && y > 0 && y < height).length;
  };
  await map.page.fill("#search", "Crew 12");
  assert.equal(await map.page.innerText("#everyone-count"), "20");
  await map.page.press("#search", "Enter");
  assert.equal(await countMarkers(), 20);
  await map.page.tap(".fit-button");
  assert.equal(await countMarkers(), 400);
});

describe("in a crowd", () => {
  const EMERGENCY_RADIO = 45;

  async function openCrowd(context) {
    // The first and last entries set the scale. The others are within 30 pixels of the emergency.
    const entries = createCrewEntries().map((_, index) =>
      createEntryAt(60 * ((index % 20) - 10), 60 * (Math.floor(index / 20) - 10)),
    );
    entries[0] = createEntryAt(-3000, -3000);
    entries[399] = createEntryAt(3000, 3000);
    entries[EMERGENCY_RADIO] = createEntryAt(0, 0, { emergency: true, radius_m: 500 });
    return openMap(context, entries);
  }

  async function getNameAfterTap(map, position) {
    await map.page.tap("#map", { position });
    return map.page.innerText("#details-name");
  }

  for (const offsetX of [-8, 0, 8]) {
    for (const offsetY of [-8, 0, 8]) {
      test(`a tap at ${offsetX}, ${offsetY} on an emergency symbol selects it`, async (context) => {
        const map = await openCrowd(context);
        const { x, y } = await map.getLargestCircleCenter();
        assert.equal(await getNameAfterTap(map, { x: x + offsetX, y: y + offsetY }), "Crew 3 #6");
      });
    }
  }

  test("a tap on an emergency's label selects it, not the marker below", async (context) => {
    const map = await openCrowd(context);
    const { labels, labelOrigins } = await map.getScene();
    const { x, y } = labelOrigins[labels.indexOf("Crew 3 #6 · 11 s")];
    assert.equal(await getNameAfterTap(map, { x: x + 4, y: y - 4 }), "Crew 3 #6");
  });
});

test("the map follows the selected person until it is panned, and again after Follow", async (context) => {
  const entries = createCrewEntries();
  const movePerson = (eastM) => entries.with(1, createEntryAt(eastM, 500, { radius_m: 100 }));
  const map = await openMap(context, movePerson(0));
  const { page } = map;
  const isCentered = async () => {
    const { x, y } = await map.getLargestCircleCenter();
    const { width, height } = await page.locator("#map").boundingBox();
    return Math.hypot(x - width / 2, y - height / 2) < 3;
  };
  await page.tap('#people [data-radio="1"]');
  await map.pollAgain(movePerson(900));
  assert.equal(await isCentered(), true);
  await page.tap(".leaflet-control-zoom-out");
  await map.pollAgain(movePerson(1500));
  assert.equal(await isCentered(), true);

  const box = await page.locator("#map").boundingBox();
  await page.mouse.move(box.x + 150, box.y + 100);
  await page.mouse.down();
  await page.mouse.move(box.x + 110, box.y + 100, { steps: 4 });
  await page.clock.runFor(200);
  await page.mouse.up();
  await map.pollAgain(movePerson(1490));
  assert.equal(await isCentered(), false);
  assert.equal(await page.getAttribute("#details-follow", "aria-pressed"), "false");

  await page.tap("#details-follow");
  await map.pollAgain(movePerson(2500));
  assert.equal(await isCentered(), true);
  await page.tap(".fit-button");
  assert.equal(await page.getAttribute("#details-follow", "aria-pressed"), "false");
});

test("four-digit counts fit the panel on a phone and on a desktop", async (context) => {
  for (const { viewport } of [...LAYOUTS, { viewport: { width: 1280, height: 760 } }]) {
    const map = await openMap(context, createCrewEntries(), viewport);
    assert.equal(await hasCountOverflow(map.page), false, `width=${viewport.width}`);
  }
});

test("no control covers the label of an emergency", async (context) => {
  const entries = createCrewEntries().map(() => ({ status: "unknown", emergency: false }));
  entries[0] = createEntryAt(-3000, 0);
  entries[1] = createEntryAt(3000, 0);
  const map = await openMap(context, entries, LAYOUTS[1].viewport);
  const corner = await map.page.locator("#map").boundingBox();
  const control = await map.page.locator(".fit-button").boundingBox();
  for (let eastM = 1000; eastM <= 3000; eastM += 250) {
    await map.pollAgain(entries.with(1, createEntryAt(eastM, 600, { emergency: true })));
    const { labels, labelOrigins } = await map.getScene();
    const { x } = labelOrigins[labels.findIndex((label) => label.startsWith("Crew 1 #2"))];
    assert.ok(corner.x + x + 70 < control.x, `east_m=${eastM}`);
  }
});

test("long names in the banner keep their ends, and are whole on a desktop", async (context) => {
  const names = ["#11", "#12", "112 #13", "E-41 #14", "A Squad #1", "B Squad #1"].map(
    (suffix) => `Sugar Pine Interagency Hotshot Crew ${suffix}`,
  );
  const crewRadio = await startRadio(names.map((name) => ({ name, crew: "", role: "" })));
  context.after(crewRadio.stop);
  const map = await MapFixture.open(context, browser, crewRadio.url, PHONE);
  await map.respond(names.map(() => createEntryAt(0, 0, { emergency: true })));
  const suffixes = await map.page
    .locator("#emergencies .person")
    .evaluateAll((rows) => rows.map((row) => getComputedStyle(row, "::after").content));
  assert.deepEqual(suffixes, [
    '"ew #11"',
    '"ew #12"',
    '"112 #13"',
    '"E-41 #14"',
    '"uad #1 (radio 4)"',
    '"uad #1 (radio 5)"',
  ]);
  await map.page.setViewportSize(DESKTOP.viewport);
  const overflows = await map.page
    .locator("#emergencies .row-name")
    .evaluateAll((elements) => elements.map((name) => name.scrollWidth - name.clientWidth));
  assert.deepEqual(overflows, Array(names.length).fill(0));
});

test("many emergencies leave an open panel the height for its rows", async (context) => {
  const entries = createCrewEntries().map((entry, index) => ({ ...entry, emergency: index < 9 }));
  const map = await openMap(context, entries, { width: 375, height: 480 });
  await map.page.tap("text=Zones");
  assert.equal(await countVisible(map.page, "#zone-draw, #no-zones"), 2);
  assert.ok((await countVisible(map.page, "#emergencies li")) >= 1);
});

test("a phone shows seven emergencies of a real mesh in order, distinct and beside a card", async (context) => {
  const people = ["#11", "#12", "#13", "#14", "#15", "#16", "#17", "#18"].map((suffix, index) => ({
    name: `Sugar Pine Interagency Hotshot Crew ${suffix}`,
    crew: index === 3 ? "Crew 12A" : "Crew 12",
    role: "",
  }));
  const mesh = await Mesh.start(context, { radioCount: people.length, people });
  const raiseOrder = [4, 1, 7, 2, 6, 3, 5];
  for (const radioId of raiseOrder)
    await mesh.waitForEntry(0, radioId, (entry) => entry.status === "live");
  for (const radioId of raiseOrder) {
    await mesh.setEmergency(radioId, true);
    await mesh.waitForEntry(0, radioId, (entry) => entry.emergency);
    // A request's version has a resolution of 1 s.
    await sleep(2000);
  }
  const page = await createPage(context, browser, mesh.radios[0].url, {
    ...PHONE,
    viewport: PORTRAIT,
  });
  await page.goto(mesh.radios[0].url);
  await waitForText(page, '#emergencies [data-radio="5"]', "Sugar Pine");
  const rows = await page
    .locator("#emergencies .person")
    .evaluateAll((elements) =>
      elements.map((row) => [
        Number(row.closest("[data-radio]").dataset.radio),
        getComputedStyle(row, "::after").content,
      ]),
    );
  assert.deepEqual(
    rows,
    raiseOrder.toReversed().map((radioId) => [radioId, `"ew #1${radioId + 1}"`]),
  );

  await page.tap("#everyone-tab");
  await page.tap('#emergencies [data-radio="5"]');
  // A notice may take the row's place for a while.
  await waitUntil(() => countVisible(page, "#people li"));
  await assertMapAndCardVisible(page, 160);
  await page.tap("#details-close");
  await page.fill("#search", "crew 12a");
  assert.deepEqual(await page.locator("#people .row-name").allTextContents(), [people[3].name]);
});
