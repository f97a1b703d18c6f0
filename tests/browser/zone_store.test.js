import assert from "node:assert/strict";
import { test } from "node:test";
import { ZoneStore } from "../../web/zones/zone_store.js";

const REQUEST_TIME_MS = 50_000;

function createStatus(bootId, uptimeMs, alertTimesMs) {
  const alerts = alertTimesMs.map((timeMs) => ({ radios: [0], uptime_ms: timeMs }));
  const lists = { inside: [0], possibly_inside: [1], outside: [2] };
  const zones = [{ ...lists, certain_for_ms: [2500, 0, 3_600_000], alerts }];
  return { boot_id: bootId, uptime_ms: uptimeMs, revision: 1, problems: [], zones };
}

function createStore() {
  const store = new ZoneStore();
  store.applyStatus(createStatus("a", 9000, [8000]), REQUEST_TIME_MS, [{ name: "Fire" }]);
  return store;
}

function getLists(elapsedMs, gapEndMs = 0) {
  const [zone] = createStore().getZones(REQUEST_TIME_MS + elapsedMs, gapEndMs);
  return [zone.inside, zone.possibly_inside, zone.outside];
}

test("each certainty ends at its own time after the request, and all end after 10 s", () => {
  assert.deepEqual(getLists(2500), [[0], [1], [2]]);
  assert.deepEqual(getLists(2501), [[], [0, 1], [2]]);
  assert.deepEqual(getLists(10_000), [[], [0, 1], [2]]);
  assert.deepEqual(getLists(10_001), [[], [0, 1, 2], []]);
});

test("nothing is certain after a sleep of unknown length", () => {
  assert.deepEqual(getLists(100, REQUEST_TIME_MS + 1), [[], [0, 1, 2], []]);
});

test("an acknowledgement covers neither a later alert nor another boot", () => {
  const store = createStore();
  const getAlertTimes = () =>
    store.getZones(REQUEST_TIME_MS, 0)[0].alerts.map((alert) => alert.uptime_ms);
  store.acknowledgeAlerts();
  store.applyStatus(createStatus("a", 9500, [8000, 9001]), REQUEST_TIME_MS);
  assert.deepEqual(getAlertTimes(), [9001]);
  store.applyStatus(createStatus("b", 900, [800]), REQUEST_TIME_MS);
  assert.deepEqual(getAlertTimes(), [800]);
});
