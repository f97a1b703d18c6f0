import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { formatDistance, formatDuration, formatRadius } from "../../web/common/format.js";
import { convertToGeodetic, getBearingDeg } from "../../web/common/geodesy.js";
import { getReachCm } from "../../web/map/reach.js";
import { Stopwatch } from "../../web/map/stopwatch.js";
import { BUILD_DIRECTORY } from "./support/ridgeline.js";

const reference = JSON.parse(
  execFileSync(join(BUILD_DIRECTORY, "tests/browser/web_reference_values")),
);

test("reach equals ReachModel::get_reach_cm", () => {
  assert.ok(reference.reach.length > 0);
  for (const { limits, state, samples } of reference.reach) {
    const actual = samples.map(([ageMs]) => [ageMs, getReachCm(limits, state, ageMs)]);
    assert.deepEqual({ limits, state, samples: actual }, { limits, state, samples });
  }
});

test("pointer coordinates are within 1 m of LocalProjection::to_geodetic", () => {
  assert.ok(reference.geodesy.length > 0);
  for (const { origin, position, expected } of reference.geodesy) {
    const actual = convertToGeodetic(origin, position);
    const errorDeg = Math.hypot(
      actual.latitude_deg - expected.latitude_deg,
      (actual.longitude_deg - expected.longitude_deg) *
        Math.cos((expected.latitude_deg * Math.PI) / 180),
    );
    assert.ok(
      errorDeg * 111_700 < 1,
      `error_deg=${errorDeg} at ${JSON.stringify({ origin, position })}`,
    );
  }
});

test("bearings are clockwise from true north", () => {
  // The projection is azimuthal, so a position's direction from the origin is its true bearing.
  for (const { origin, position, expected } of reference.geodesy) {
    if (position.eastM === 0 && position.northM === 0) continue;
    const expectedDeg = (Math.atan2(position.eastM, position.northM) * 180) / Math.PI;
    assert.equal(getBearingDeg(origin, expected), (Math.round(expectedDeg) + 360) % 360);
  }
});

test("far from the origin, the bearing differs from the plane's north axis", () => {
  const origin = { latitude_deg: 68.4, longitude_deg: 18.8 };
  const [from, to] = [0, 1000].map((northM) =>
    convertToGeodetic(origin, { eastM: 100_000, northM }),
  );
  assert.equal(getBearingDeg(from, to), 2);
});

test("ages and radii are rounded up", () => {
  assert.deepEqual([7.01, 119, 121, 3600, 3601].map(formatDuration), [
    "8 s",
    "119 s",
    "3 min",
    "1 h",
    "1 h 1 min",
  ]);
  assert.deepEqual([54.01, 999.5, 1001, 9901, 10_137].map(formatRadius), [
    "55 m",
    "1.0 km",
    "1.1 km",
    "10.0 km",
    "10.2 km",
  ]);
});

test("distances are rounded to the nearest step", () => {
  assert.deepEqual([54.4, 999.5, 1049, 10_137, 99_960, 120_400].map(formatDistance), [
    "54 m",
    "1.0 km",
    "1.0 km",
    "10.1 km",
    "100 km",
    "120 km",
  ]);
});

test("the stopwatch counts a sleep and ignores a wall clock that is set back", (context) => {
  let [monotonicMs, wallMs] = [0, 1e12];
  context.mock.method(performance, "now", () => monotonicMs);
  context.mock.method(Date, "now", () => wallMs);
  const stopwatch = new Stopwatch();
  wallMs += 600_000;
  assert.equal(stopwatch.getElapsedMs(), 600_000);
  wallMs -= 3_600_000;
  monotonicMs += 1000;
  assert.equal(stopwatch.getElapsedMs(), 601_000);
  wallMs += 5000;
  assert.equal(stopwatch.getElapsedMs(), 606_000);
});

test("the bearing is right across a pole", () => {
  const from = { latitude_deg: -89.9991047, longitude_deg: 0 };
  const to = { latitude_deg: -89.9909468, longitude_deg: 171.469 };
  assert.equal(getBearingDeg(from, to), 172);
});
