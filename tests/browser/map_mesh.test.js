import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { formatCoordinates } from "../../web/common/format.js";
import { launchBrowser, waitForRefresh, waitForText } from "./support/browser.js";
import { DELIVERY_TIMEOUT_MS, waitUntil } from "./support/mesh.js";
import {
  NO_GNSS_ON_RADIO_1,
  getCardPosition,
  getConfirmationTimeS,
  isLive,
  openMeshPage,
} from "./support/mesh_page.js";

const browser = await launchBrowser();
after(() => browser.close());

describe("key changes, notices and labels in a mesh of radio processes", { concurrency: 3 }, () => {
  test("across a change of the key, an older stored position moves nobody back", async (context) => {
    const tracks = ["0,0,0,0,0", "0,1,0,0,0", "300,1,900,0,0"];
    const { mesh, page } = await openMeshPage(context, browser, { radioCount: 2, tracks });
    await mesh.waitForEntry(0, 1, isLive);
    // Storage syncs the position before it acknowledges a later request.
    await mesh.setEmergency(0, false);
    await mesh.waitForStorage(0);
    const oldState = mesh.readState(0);
    const oldTimeS = getConfirmationTimeS((await mesh.getView(0)).entries[1]);
    await mesh.waitForEntry(0, 1, (entry) => getConfirmationTimeS(entry) > oldTimeS + 10);
    await waitForRefresh(page);
    await mesh.replaceKey([oldState], [0]);

    await page.click("#everyone-tab");
    await page.click('#people [data-radio="1"]');
    const stored = await mesh.waitForEntry(0, 1, (entry) => entry.status === "recovered");
    await waitForRefresh(page);
    await waitForText(page, "#details", /Stale|Last known/, DELIVERY_TIMEOUT_MS);
    assert.match(await page.innerText("#details"), /Stale/);
    assert.notEqual(await getCardPosition(page), formatCoordinates(stored));
  });

  test("a restarted radio with a fix but no report does not blame GNSS", async (context) => {
    // A report may use a sample that is 7 s old. An outage covers those 8 s of each round, so the
    // radio never reports, and has a fix in the other 7 s.
    const outages = Array.from(
      { length: 20 },
      (_, round) =>
        `[[fault]]\nkind = "gnss_outage"\nat_s = ${15 * round + 8}\nduration_s = 8\nradios = [0]\n`,
    );
    const tables = `protocol.cycle_s = 5\nprotocol.shard_count = 3\n${outages.join("")}`;
    const { mesh, page } = await openMeshPage(context, browser, { radioCount: 2, tables });
    await mesh.killRadio(0);
    await mesh.startRadio(0);
    await mesh.waitForEntry(0, 1, isLive);
    await waitForRefresh(page);
    await waitForText(page, "#visibility-notice", "No position sent yet", 60_000);
  });

  test("no control covers the label of an emergency that is dragged beside it", async (context) => {
    const options = { radioCount: 2, tables: NO_GNSS_ON_RADIO_1 };
    const { mesh, page } = await openMeshPage(context, browser, options, {
      viewport: { width: 667, height: 331 },
    });
    await fetch(`${mesh.radios[0].url}/api/emergency`, { method: "PUT" });
    await waitForText(page, "#emergencies", "Live", DELIVERY_TIMEOUT_MS);
    const overlap = await waitUntil(async () => {
      const map = await page.locator("#map").boundingBox();
      const control = await page.locator(".fit-button").boundingBox();
      const { circles, labelOrigins } = await page.evaluate(() => window.scene);
      const [label] = labelOrigins;
      if (!label || circles.length === 0) return undefined;
      // From this point, a label to the right of the symbol would end in the control's center.
      const offset = {
        x: control.x + control.width / 2 - label.width - 19 - (map.x + circles[0].x),
        y: control.y + control.height / 2 - (map.y + circles[0].y),
      };
      if (Math.hypot(offset.x, offset.y) < 5)
        return { px: map.x + label.x + label.width - control.x };
      // Each step stays within the map, and the pause prevents inertia.
      const [x, y] = [map.x + map.width / 2, map.y + map.height / 2];
      const scale = Math.min(1, 60 / Math.hypot(offset.x, offset.y));
      await page.mouse.move(x, y);
      await page.mouse.down();
      await page.mouse.move(x + scale * offset.x, y + scale * offset.y, { steps: 2 });
      await sleep(200);
      await page.mouse.up();
      return undefined;
    });
    assert.ok(overlap.px <= 0, `the control covers ${overlap.px} px of the label`);
  });
});
