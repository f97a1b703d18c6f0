import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { createPage, launchBrowser, waitForText } from "./support/browser.js";
import { MapFixture, createEntry } from "./support/map_fixture.js";
import { DELIVERY_TIMEOUT_MS, startMedium, waitUntil } from "./support/mesh.js";
import { createDirectory, runRidgeline, startServer } from "./support/ridgeline.js";

const UNKNOWN = { status: "unknown", emergency: false };
const RING = "[[-121.01,39.49],[-120.99,39.49],[-120.99,39.51],[-121.01,39.49]]";

const browser = await launchBrowser();
after(() => browser.close());

/** A provisioning directory and its medium. */
class Incident {
  directory = createDirectory({
    "incident.toml":
      "duration_s = 600\ngnss.first_fix_s = 0\nchannel.loss = 0\n[protocol]\ncycle_s = 2\n" +
      'shard_count = 2\n[incident]\nperimeter = "perimeter.geojson"\ncrews = "crews.csv"\n' +
      'command_post = "39.5, -121"\n',
    "perimeter.geojson": `{"type":"Polygon","coordinates":[${RING}]}`,
  });
  #options = `--transmit-lead-ms 50 --incident-start ${Math.floor(Date.now() / 1000)}`;
  #context;
  #mediumAddress;

  static async start(context, statuses) {
    const incident = new Incident();
    incident.#context = context;
    incident.provisionCrews(statuses);
    const { child, address } = await startMedium(
      incident.directory,
      `fire/medium/scenario.toml --key-file fire/incident.key ${incident.#options}`,
    );
    context.after(() => child.kill("SIGKILL"));
    incident.#mediumAddress = address;
    return incident;
  }

  /** `statuses` has the status of each crew. Returns the line with the fingerprint. */
  provisionCrews(statuses, { headCount = 1, options = [] } = {}) {
    const rows = Object.entries(statuses).map(
      ([name, status]) => `${name},A,${headCount},N39 30.060 W121 00.000,${status}\n`,
    );
    writeFileSync(
      join(this.directory, "crews.csv"),
      `Crew,Division,Head count,Location,Status\n${rows.join("")}`,
    );
    const command = `provision incident.toml --output fire --force --spares 4 ${this.#options}`;
    const { status, stdout, stderr } = runRidgeline(
      this.directory,
      [command, ...options].join(" "),
    );
    assert.equal(status, 0, stderr);
    return /^Fingerprint .*/m.exec(stdout)[0];
  }

  copyToDevice(path, radio, name) {
    copyFileSync(join(this.directory, "fire", path), join(this.directory, `device${radio}`, name));
  }

  async startRadio(radio) {
    mkdirSync(join(this.directory, `device${radio}`));
    this.copyToDevice(`bundles/radio-000${radio}.bundle`, radio, "radio.bundle");
    const command = `radio device${radio}/radio.bundle --medium ${this.#mediumAddress} --http 127.0.0.1:0`;
    const server = await startServer(this.directory, command, "KILL");
    this.#context.after(() => server.child.kill("SIGKILL"));
    return server;
  }
}

const getCounts = (page) => page.locator(".counts b, #tabs span").allTextContents();

test("a crew that joins appears on an open page, by number and then by name", async (context) => {
  const incident = await Incident.start(context, { Alpha: "" });
  const post = await incident.startRadio(0);
  const page = await createPage(context, browser, post.url);
  await page.goto(post.url);
  await page.evaluate(() => (window.isFirstLoad = true));
  await page.click("#everyone-tab");
  await waitForText(page, "#people", "Alpha");
  assert.equal(await page.locator("#people .person").count(), 2);

  const fingerprintLine = incident.provisionCrews({ "<b>Late</b>": "", Alpha: "off shift" });
  const late = await incident.startRadio(2);
  await waitForText(page, '#people [data-status="live"]', "Radio 2", DELIVERY_TIMEOUT_MS);
  await fetch(`${late.url}/api/emergency`, { method: "PUT" });
  await waitForText(page, "#emergencies", "Radio 2", DELIVERY_TIMEOUT_MS);
  await page.fill("#search", "late");
  await waitForText(page, "#empty-list", "Nobody");

  incident.copyToDevice("incident.roster", 0, "incident.roster");
  await waitForText(page, "#people", "<b>Late</b>");
  await waitForText(page, "#emergencies", "<b>Late</b>");
  await waitForText(page, "#fingerprint", fingerprintLine);
  await page.fill("#search", "");
  await page.click("#off-duty-tab");
  await waitForText(page, "#people", "Off shift · Alpha");

  incident.copyToDevice("sheet.html", 0, "incident.roster");
  await waitForText(page, "#roster-notice", "expected a roster file");
  assert.equal(await page.evaluate(() => window.isFirstLoad), true);
});

test("a bundle with a scheduled key change does not reload an open page", async (context) => {
  const incident = await Incident.start(context, { Alpha: "" });
  const post = await incident.startRadio(0);
  const page = await createPage(context, browser, post.url);
  await page.goto(post.url);
  await waitForText(page, "#fingerprint", "Fingerprint");
  await page.evaluate(() => (window.isFirstLoad = true));
  const options = ["--key-change-at", Math.floor(Date.now() / 1000) + 3600];
  const fingerprintLine = incident.provisionCrews({ Alpha: "" }, { options });
  incident.copyToDevice("bundles/radio-0000.bundle", 0, "radio.bundle");
  await waitForText(page, "#fingerprint", fingerprintLine);
  assert.equal(await page.evaluate(() => window.isFirstLoad), true);
});

test("a roll call counts a crew's new member, but not its retired number", async (context) => {
  const incident = await Incident.start(context, { Alpha: "" });
  incident.provisionCrews({ Alpha: "" }, { options: ["--retire", 1] });
  const [post] = await Promise.all([0, 2].map((radio) => incident.startRadio(radio)));
  const secret = readFileSync(join(incident.directory, "fire/command/radio-0000.secret"), "utf8");
  const { revision } = await (await fetch(`${post.url}/api/orders`)).json();
  const url = `${post.url}/api/orders?kind=evacuate&audience=crew&name=Alpha&revision=${revision}`;
  const headers = { Authorization: `Bearer ${secret.trim()}` };
  await waitUntil(async () => (await fetch(url, { method: "POST", headers })).ok);
  const page = await createPage(context, browser, post.url);
  await page.goto(post.url);
  await page.click("#order-progress");
  await waitForText(page, "#order-people summary", "1 of 1");
  assert.doesNotMatch(await page.textContent("#order-warning"), /does not address/);

  incident.provisionCrews({ Alpha: "" }, { headCount: 2 });
  incident.copyToDevice("incident.roster", 0, "incident.roster");
  await waitForText(page, "#order-warning", "does not address 1 person in the crew now");
  await waitForText(page, "#order-people summary", "1 of 2");
});

test("crews off duty and spares are not silent, but their emergencies show", async (context) => {
  const incident = await Incident.start(context, { Alpha: "", Bravo: "", Charlie: "" });
  incident.provisionCrews({ Alpha: "", Bravo: "off shift" });
  const map = await MapFixture.open(context, browser, (await incident.startRadio(0)).url);
  const [live, stale] = [
    createEntry({}),
    createEntry({ status: "stale", age_s: 900, east_m: 900 }),
  ];
  const spares = Array(3).fill(UNKNOWN);
  await map.respond([live, UNKNOWN, stale, UNKNOWN, UNKNOWN, ...spares]);
  // Live, stale, last known and not heard; then silent, off duty and everyone.
  assert.deepEqual(await getCounts(map.page), ["1", "0", "0", "1", "1", "2", "4"]);
  assert.deepEqual(await map.getListedNames(), ["Alpha"]);
  assert.doesNotMatch((await map.getScene()).labels.join(), /Bravo/);

  const flag = { emergency: true, emergency_version: 1 };
  await map.pollAgain([
    live,
    UNKNOWN,
    { ...stale, ...flag },
    { ...UNKNOWN, ...flag },
    stale,
    ...spares,
  ]);
  assert.deepEqual(await getCounts(map.page), ["1", "2", "0", "2", "4", "0", "5"]);
  const names = await map.page.locator("#emergencies .row-name").allTextContents();
  assert.deepEqual(names.sort(), ["Bravo", "Charlie"]);
  assert.match((await map.getScene()).labels.join(), /Bravo/);
});

test("a duplicate number raises an alarm until it ends", async (context) => {
  const incident = await Incident.start(context, { Alpha: "" });
  const map = await MapFixture.open(context, browser, (await incident.startRadio(0)).url);
  const entries = Array(6).fill(UNKNOWN);
  map.duplicateNumbers = [1, 4];
  await map.respond(entries);
  await waitForText(map.page, "#duplicate-notice", /use number 1 \(.Alpha.\), 4\./);
  map.duplicateNumbers = undefined;
  await map.pollAgain(entries);
  assert.equal(await map.page.locator("#duplicate-notice").isVisible(), false);
});
