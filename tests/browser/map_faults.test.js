import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { formatCoordinates } from "../../web/common/format.js";
import {
  PHONE,
  createPage,
  launchBrowser,
  waitForRefresh,
  waitForText,
} from "./support/browser.js";
import { DELIVERY_TIMEOUT_MS, waitUntil } from "./support/mesh.js";
import {
  NO_GNSS_ON_RADIO_1,
  getCardPosition,
  getConfirmationTimeS,
  isLive,
  openMeshPage,
} from "./support/mesh_page.js";

const SMALL_PHONE = { ...PHONE, viewport: { width: 375, height: 553 } };

const browser = await launchBrowser();
after(() => browser.close());

const openMesh = (context, options, device) => openMeshPage(context, browser, options, device);

const isCleared = (entry) => !entry.emergency && entry.emergency_version !== undefined;

async function confirmRequest(page, selector) {
  await page.click(selector);
  await page.click("#dialog-confirm");
}

function waitForEmergency(page, radio) {
  return waitForText(page, `#emergencies [data-radio="${radio}"]`, "Radio", DELIVERY_TIMEOUT_MS);
}

describe("the page of a radio process in a mesh", { concurrency: 6 }, () => {
  test("old storage removes no emergency and moves nobody back", async (context) => {
    const tracks = ["0,0,0,0,0", "0,1,0,0,0", "300,1,900,0,0"];
    const { mesh, page } = await openMesh(context, { radioCount: 2, tracks });
    await mesh.setEmergency(1, true);
    await mesh.setEmergency(1, false);
    const oldEntry = await mesh.waitForEntry(0, 1, (entry) => isLive(entry) && isCleared(entry));
    const oldState = mesh.readState(0);
    await mesh.setEmergency(1, true);
    await mesh.waitForEntry(
      0,
      1,
      (entry) =>
        entry.emergency && getConfirmationTimeS(entry) > getConfirmationTimeS(oldEntry) + 5,
    );
    await waitForRefresh(page);
    await mesh.killRadio(1);
    await mesh.killRadio(0);
    await mesh.startRadio(0, oldState);

    const newPage = await createPage(context, browser, mesh.radios[0].url);
    await newPage.goto(mesh.radios[0].url);
    await page.click("#emergencies button");
    await waitForText(page, "#details", "Stale", DELIVERY_TIMEOUT_MS);
    const position = await getCardPosition(page);
    const newPageRow = await newPage.innerText('#people [data-radio="1"]');
    await mesh.waitForEntry(0, 1, (entry) => entry.status === "recovered");
    await waitForRefresh(page);
    assert.equal(await page.isVisible("#emergency-banner"), true);
    assert.equal(await getCardPosition(page), position);
    assert.match(newPageRow, /Catching up/);
  });

  test("old storage revives no emergency whose clear the page has shown", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    const oldState = mesh.readState(0);
    await mesh.setEmergency(1, false);
    await page.locator("#emergency-banner").waitFor({ state: "hidden" });
    await mesh.killRadio(1);
    await mesh.killRadio(0);
    await mesh.startRadio(0, oldState);
    await waitForRefresh(page);
    assert.equal((await mesh.getView(0)).entries[1].emergency, true);
    assert.equal(await page.isVisible("#emergency-banner"), false);
    await mesh.startRadio(1, null);
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
  });

  test("after a change of the key, any clear ends a raise from before it", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    // Gives the raise the version that a GNSS time 3,000 s ahead would give it.
    const { key_id: oldKeyId } = await mesh.getView(0);
    await page.route("**/api/view", async (route) => {
      const view = await mesh.getView(0).catch(() => undefined);
      if (view?.entries[1].emergency && view.key_id === oldKeyId) {
        view.entries[1].emergency_version += 3000 * 2 ** 17;
      }
      await (view ? route.fulfill({ json: view }) : route.abort()).catch(() => {});
    });
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    await mesh.replaceKey();
    await waitForRefresh(page);
    assert.equal(await page.isVisible("#emergency-banner"), true);
    await mesh.setEmergency(1, false);
    await page.locator("#emergency-banner").waitFor({ state: "hidden" });
  });

  test("a stored clear from before a change of the key ends no later raise", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    const banner = page.locator("#emergency-banner");
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    await mesh.setEmergency(1, false);
    await banner.waitFor({ state: "hidden" });
    const oldState = mesh.readState(0);
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    await mesh.replaceKey([oldState]);
    await waitForRefresh(page);
    assert.ok((await mesh.getView(0)).entries[1].is_clear_restored);
    assert.equal(await banner.isVisible(), true);
    await mesh.setEmergency(1, false);
    await banner.waitFor({ state: "hidden" });
  });

  test("an entry that turns stale on the page is at its last confirmation", async (context) => {
    const tracks = ["0,0,0,0,0", "0,1,0,0,1", "300,1,1350,0,1"];
    const { mesh, page } = await openMesh(context, { radioCount: 2, tracks });
    await mesh.waitForEntry(0, 1, (entry) => isLive(entry) && entry.east_m > entry.fix.east_m);
    await mesh.killRadio(1);
    await mesh.waitForEntry(0, 1, (entry) => entry.age_s > 25);
    await page.click("#everyone-tab");
    await page.click('#people [data-radio="1"]');
    mesh.radios[0].child.kill("SIGSTOP");
    await waitForText(page, "#details", "Stale", DELIVERY_TIMEOUT_MS);
    const position = await getCardPosition(page);
    mesh.radios[0].child.kill("SIGCONT");
    const entry = await mesh.waitForEntry(0, 1, ({ status }) => status === "stale");
    assert.equal(position, formatCoordinates(entry));
  });

  test("an emergency without a position outlasts empty storage", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2, tables: NO_GNSS_ON_RADIO_1 });
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    await mesh.killRadio(1);
    await mesh.killRadio(0);
    await mesh.startRadio(0, null);
    await waitForRefresh(page);
    assert.equal(await page.isVisible("#emergency-banner"), true);
  });

  test("a clear removes the banner before a restarted radio has the position", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(1, true);
    await waitForText(page, "#emergencies", "Live", DELIVERY_TIMEOUT_MS);
    await mesh.killRadio(0);
    await fetch(`${mesh.radios[1].url}/api/emergency`, { method: "DELETE" });
    await mesh.radios[1].stop();
    await mesh.startRadio(0, null);
    await mesh.startRadio(1);
    await mesh.waitForEcho(1);
    await mesh.killRadio(1);
    await page.locator("#emergency-banner").waitFor({ state: "hidden" });
  });

  test("a raise that a restart lost is reported, and not as a received clear", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(0, true);
    await mesh.setEmergency(0, false);
    await mesh.waitForEntry(1, 0, isCleared);
    await waitForRefresh(page);
    await mesh.killRadio(1);
    await confirmRequest(page, "text=Raise emergency");
    await waitForEmergency(page, 0);
    await mesh.killRadio(0);
    await mesh.startRadio(0, null);
    await waitForText(page, "#delivery-notice", "lost your emergency");
    await mesh.startRadio(1);
    await mesh.waitForEntry(0, 0, (entry) => entry.emergency_version);
    await waitForRefresh(page);
    assert.match(await page.innerText("#delivery-notice"), /lost your emergency/);
    await confirmRequest(page, "#withdraw-button");
    await waitForText(page, "#notices .confirmed", "received your clear", DELIVERY_TIMEOUT_MS);
  });

  test("a restored earlier raise does not hide the loss of the last one", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.waitForEntry(0, 1, isLive);
    await mesh.setEmergency(0, true);
    await mesh.waitForSync(0);
    const oldState = mesh.readState(0);
    await mesh.setEmergency(0, false);
    await mesh.waitForEntry(1, 0, isCleared);
    await waitForRefresh(page);
    await mesh.killRadio(1);
    await confirmRequest(page, "text=Raise emergency");
    await waitForText(page, "#delivery-notice", "reached nobody");
    await mesh.waitForStorage(0);
    await waitForRefresh(page);
    await mesh.killRadio(0);
    await mesh.startRadio(0, oldState);
    await waitForRefresh(page);
    await mesh.startRadio(1);
    await waitUntil(async () => !(await mesh.getView(0)).own_status.is_emergency_requested);
    await waitForRefresh(page);
    assert.match(await page.innerText("#delivery-notice"), /lost your emergency/);
  });

  test("a failed raise leaves a warning, and an old clear no notice", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(0, true);
    await mesh.setEmergency(0, false);
    await page.reload();
    await waitForRefresh(page);
    assert.equal(await page.isVisible("#delivery-notice"), false);
    await mesh.killRadio(1);
    await mesh.killRadio(0);
    await mesh.startRadio(0);
    await waitForRefresh(page);
    assert.equal(await page.isVisible("#delivery-notice"), false);

    await mesh.killRadio(0);
    await confirmRequest(page, "text=Raise emergency");
    await page.click("#dialog-cancel");
    assert.match(await page.innerText("#delivery-notice"), /has not confirmed your emergency/);
    await mesh.startRadio(0);
    await waitForRefresh(page);
    assert.match(await page.innerText("#delivery-notice"), /has not confirmed your emergency/);
  });

  test("another client's earlier raise does not confirm a failed one", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await page.context().setOffline(true);
    await waitForText(page, "#connection-banner", "No answer");
    await mesh.setEmergency(0, true);
    await mesh.setEmergency(0, false);
    await confirmRequest(page, "text=Raise emergency");
    await page.click("#dialog-cancel");
    await page.context().setOffline(false);
    await waitForRefresh(page);
    assert.match(await page.innerText("#delivery-notice"), /has not confirmed your emergency/);
    await mesh.setEmergency(0, true);
    await mesh.setEmergency(0, false);
    await waitForRefresh(page);
    assert.doesNotMatch(await page.innerText("#notices"), /has not confirmed/);
  });

  test("after a step of the wall clock, nobody is live until the radio answers", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    const row = '#people [data-radio="1"]';
    await page.click("#everyone-tab");
    await waitForText(page, row, "Live", DELIVERY_TIMEOUT_MS);
    mesh.radios[0].child.kill("SIGSTOP");
    await page.evaluate(() => {
      const { now } = Date;
      Date.now = () => now() - 600_000;
    });
    await waitForText(page, row, "Stale ≥");
    mesh.radios[0].child.kill("SIGCONT");
    await waitForText(page, row, "Live", DELIVERY_TIMEOUT_MS);
  });

  test("the card gives the bearing across a pole, also from the last own position", async (context) => {
    const tables = "origin.latitude_deg = -90\norigin.longitude_deg = 0\n";
    const tracks = ["0,0,0,100,0", "0,1,150,-1000,0"];
    const { mesh, page } = await openMesh(context, { radioCount: 2, tables, tracks });
    await page.click("#everyone-tab");
    await page.click('#people [data-radio="1"]');
    await waitForText(
      page,
      "#details",
      /at 1(6[5-9]|7[0-8])° from true north/,
      DELIVERY_TIMEOUT_MS,
    );
    await mesh.killRadio(0);
    await waitForText(
      page,
      "#details",
      /at 1[67]\d° from true north, from your last position/,
      DELIVERY_TIMEOUT_MS,
    );
  });

  test("the dialog closes when a raise that timed out takes effect", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    mesh.radios[0].child.kill("SIGSTOP");
    await confirmRequest(page, "text=Raise emergency");
    await waitForText(page, "#dialog-error", /did not confirm.*by voice\.$/);
    mesh.radios[0].child.kill("SIGCONT");
    await page.locator("#emergency-dialog").waitFor({ state: "hidden" });
  });

  test("a clear whose connection fails is reported only after its deadline", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(0, true);
    let url;
    await page.route("**/api/emergency*", (route) => {
      url = route.request().url();
      return route.abort("connectionreset");
    });
    await confirmRequest(page, "text=Clear emergency");
    await waitForText(page, "#dialog-error", "cannot take effect later");
    assert.equal((await fetch(url, { method: "DELETE" })).status, 409);
  });

  test("a clear's deadline counts from the click, also after a slow view", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(0, true);
    await page.click("text=Clear emergency");
    const view = await mesh.getView(0);
    await page.route("**/api/view", (route) => {
      setTimeout(() => route.fulfill({ json: view }).catch(() => {}), 2000);
    });
    const [request] = await Promise.all([
      page.waitForRequest("**/api/emergency*"),
      page.click("#dialog-confirm"),
    ]);
    const deadlineMs = new URL(request.url()).searchParams.get("deadline_uptime_ms");
    assert.ok(deadlineMs - view.uptime_ms < 7500, `deadline_uptime_ms=${deadlineMs}`);
  });

  test("an open dialog does not clear a newer raise", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 2 });
    await mesh.setEmergency(0, true);
    await page.click("text=Clear emergency");
    await mesh.setEmergency(0, false);
    await mesh.setEmergency(0, true);
    await waitForRefresh(page);
    await page.click("#dialog-confirm");
    await waitForText(page, "#dialog-error", "raised again");
    assert.equal((await mesh.getView(0)).own_status.is_emergency_requested, true);
    await page.click("#dialog-confirm");
    await waitForText(page, "#emergency-button", "Raise emergency");
  });

  test("the page loads again after a script request failed", async (context) => {
    const { page } = await openMesh(context, { radioCount: 2 });
    await page.route("**/view_store.js", (route) => route.abort("connectionreset"), { times: 1 });
    await page.reload();
    await waitForText(page, "#emergency-button", "Raise emergency");
  });

  test("the card and the map show the same person", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 3, tables: NO_GNSS_ON_RADIO_1 });
    for (const subject of [0, 2]) await mesh.waitForEntry(0, subject, isLive);
    await waitForRefresh(page);
    await mesh.killRadio(0);
    await page.click("#everyone-tab");
    await page.click('#people [data-radio="2"]');
    const center = await page.innerText(".coordinates");
    await page.click('#people [data-radio="1"]');
    assert.notEqual(await page.innerText(".coordinates"), center);
    await page.fill("#search", "radio 2");
    await page.press("#search", "Enter");
    assert.equal(await page.innerText("#details-name"), "Radio 2");
  });

  test("a new emergency comes into view in a scrolled banner", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 12 }, SMALL_PHONE);
    const radios = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
    await Promise.all(radios.map((radio) => mesh.setEmergency(radio, true)));
    for (const radio of radios) await waitForEmergency(page, radio);
    await page.locator("#emergencies li").last().scrollIntoViewIfNeeded();
    await mesh.setEmergency(1, true);
    await waitForEmergency(page, 1);
    const banner = await page.locator("#emergency-banner").boundingBox();
    const row = await page.locator('#emergencies [data-radio="1"]').boundingBox();
    assert.ok(row.y >= banner.y && row.y + row.height <= banner.y + banner.height);
  });

  test("a double tap on a row opens that person", async (context) => {
    const { mesh, page } = await openMesh(context, { radioCount: 6 }, SMALL_PHONE);
    for (const subject of [0, 2]) await mesh.waitForEntry(0, subject, isLive);
    await waitForRefresh(page);
    await page.fill("#search", "radio");
    const row = page.locator('#people [data-radio="2"]');
    // Both clicks are dispatched in one task, so that machine load cannot separate them.
    await row.evaluate((element) => {
      const { x, y } = element.getBoundingClientRect();
      const options = { bubbles: true, detail: 1, clientX: x + 100, clientY: y + 5 };
      for (let count = 0; count < 2; count++) {
        document
          .elementFromPoint(options.clientX, options.clientY)
          .dispatchEvent(new MouseEvent("click", options));
      }
    });
    assert.equal(await page.innerText("#details-name"), "Radio 2");
  });
});
