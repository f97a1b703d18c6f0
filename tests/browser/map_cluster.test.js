import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, launchBrowser, waitForText } from "./support/browser.js";
import {
  MARKUP_PERSON,
  createDirectory,
  formatRosterCsv,
  startServer,
} from "./support/ridgeline.js";

const SCENARIO = `
duration_s = 600
tracks = "tracks.csv"
roster = "roster.csv"
gnss = { first_fix_s = 1 }
fault = [{ at_s = 5, kind = "emergency", radios = [1] }]
`;
const DELIVERY_TIMEOUT_MS = 120_000;

test("a real cluster's map shows positions and emergencies, and sets its own flag", async (context) => {
  const directory = createDirectory({
    "scenario.toml": SCENARIO,
    "tracks.csv": "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n0,1,450,0,0\n0,2,0,300,0\n",
    "roster.csv": formatRosterCsv([{ name: "Command", crew: "", role: "" }, MARKUP_PERSON]),
  });
  const cluster = await startServer(directory, "cluster scenario.toml");
  context.after(cluster.stop);
  const browser = await launchBrowser();
  const page = await createPage(context, browser, cluster.url);
  context.after(() => browser.close());
  await page.goto(cluster.url);

  await waitForText(page, "#live-count", "3", DELIVERY_TIMEOUT_MS);
  await waitForText(page, "#emergencies", MARKUP_PERSON.name, DELIVERY_TIMEOUT_MS);
  await page.click("#emergencies button");
  const [, distanceM, bearingDeg] = /(\d+) m at (\d+)°/.exec(await page.innerText("#details"));
  assert.ok(Math.abs(distanceM - 450) <= 40, `distance_m=${distanceM}`);
  assert.ok(Math.abs(bearingDeg - 90) <= 5, `bearing_deg=${bearingDeg}`);

  await page.click("text=Raise emergency");
  await page.click("#dialog-confirm");
  await waitForText(page, "#emergencies", "Command");
  await page.click("text=Clear emergency");
  await page.click("#dialog-confirm");
  await waitForText(page, "#emergency-button", "Raise emergency");
  // The button follows the request, and the banner its acknowledgement.
  await page.locator('#emergencies [data-radio="0"]').waitFor({ state: "detached" });
  assert.deepEqual(await page.locator("#emergencies .row-name").allTextContents(), [
    MARKUP_PERSON.name,
  ]);
});

test("the page reconnects after the cluster has restarted its radio", async (context) => {
  const directory = createDirectory({
    "scenario.toml": `duration_s = 600\ntracks = "tracks.csv"\ngnss.first_fix_s = 1
      fault = [{ at_s = 40, kind = "crash", radios = [0], duration_s = 3 }]`,
    "tracks.csv": "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n0,1,450,0,0\n",
  });
  const browser = await launchBrowser();
  const page = await createPage(context, browser, "http://127.0.0.1:");
  context.after(() => browser.close());
  const cluster = await startServer(directory, "cluster scenario.toml");
  context.after(cluster.stop);
  const waitForBootId = async (predicate) => {
    for (;;) {
      const response = await page.waitForResponse("**/api/view", { timeout: DELIVERY_TIMEOUT_MS });
      // The crash can cut a response.
      const view = await response.json().catch(() => undefined);
      if (view && predicate(view.boot_id)) return view.boot_id;
    }
  };
  await page.goto(cluster.url);
  const firstBootId = await waitForBootId(() => true);
  await waitForBootId((bootId) => bootId !== firstBootId);
  await page.locator("#connection-banner").waitFor({ state: "hidden" });
});
