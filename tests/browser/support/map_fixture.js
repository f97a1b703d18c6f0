import { createPage } from "./browser.js";

const START_TIME_MS = 1_800_000_000_000;

/** Returns an element of `entries` in `/api/view`: by default live, on foot and 10 s old. */
export function createEntry(overrides) {
  return {
    status: "live",
    emergency: false,
    east_m: 0,
    north_m: 0,
    latitude_deg: 39.5,
    longitude_deg: -121,
    radius_m: 65,
    age_s: 10,
    estimate_time_s: 500,
    motion: { aboard: false, speed_ceiling_mps: 0, foot_limit_s: 20 },
    ...overrides,
  };
}

/** Returns `own_status` of `/api/view`: by default without a fault, an emergency or a runtime. */
export function createOwnStatus(overrides) {
  return {
    visibility_fault: "none",
    is_emergency_requested: false,
    is_emergency_acknowledged: true,
    emergency_delivery: "none",
    raise_count: 0,
    is_battery_low: false,
    battery_runtime_s: null,
    ...overrides,
  };
}

/** The map page of a real radio, with a paused clock and with views that the test supplies. */
export class MapFixture {
  /** Overrides of `own_status` in the following views. */
  ownStatus = {};
  /** `setting_mismatches` of the following views. */
  settingMismatches;
  /** `duplicate_numbers` of the following views. */
  duplicateNumbers;
  keyId = "first";
  #pendingRoutes = [];
  #handleRoute = () => {};

  static async open(context, browser, url, device) {
    const fixture = new MapFixture();
    const page = (fixture.page = await createPage(context, browser, url, device));
    await page.clock.install({ time: START_TIME_MS - 3_600_000 });
    await page.clock.pauseAt(START_TIME_MS);
    await page.route("**/api/view", (route) => {
      fixture.#pendingRoutes.push(route);
      fixture.#handleRoute();
    });
    await page.goto(url);
    await fixture.waitForRequest();
    return fixture;
  }

  async waitForRequest() {
    if (this.#pendingRoutes.length === 0)
      await new Promise((resolve) => (this.#handleRoute = resolve));
  }

  /** Answers the latest view request. */
  async fulfillRequest(entries, bootId = "first") {
    await this.waitForRequest();
    const ownStatus = { is_emergency_requested: entries[0].emergency, ...this.ownStatus };
    await this.#pendingRoutes.pop().fulfill({
      json: {
        version: 1,
        boot_id: bootId,
        key_id: this.keyId,
        uptime_ms: 500_000,
        own_status: createOwnStatus(ownStatus),
        setting_mismatches: this.settingMismatches,
        duplicate_numbers: this.duplicateNumbers,
        key_error: this.keyError,
        entries,
      },
    });
  }

  /** Answers the pending poll, and waits until the page has shown the result. */
  async respond(entries, bootId) {
    await this.waitForRequest();
    // Each refresh assigns the document's title.
    await this.page.evaluate(() => (document.title = "pending"));
    await this.fulfillRequest(entries, bootId);
    await this.page.waitForFunction(() => document.title !== "pending");
  }

  /** Lets the page send its next request, and answers it. */
  async pollAgain(entries, bootId) {
    await this.page.clock.runFor(1000);
    await this.respond(entries, bootId);
  }

  /** Returns the labels and circles of the map's next frame. */
  async getScene() {
    await this.page.clock.runFor(17);
    return this.page.evaluate(() => window.scene);
  }

  /** Returns the status and radius text in the list row of `radio`. */
  getRowFigures(radio) {
    return this.page.locator(`#people [data-radio="${radio}"] span`).allTextContents();
  }

  /** Returns the center of the circle with the largest radius. */
  async getLargestCircleCenter() {
    const { circles } = await this.getScene();
    const { x, y } = circles.sort((first, second) => second.radius - first.radius)[0];
    return { x, y };
  }

  getListedNames() {
    return this.page.locator("#people .row-name").allTextContents();
  }
}
