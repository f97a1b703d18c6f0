import assert from "node:assert/strict";
import { test } from "node:test";
import { describeEchoedRaise } from "../../web/map/mesh_reach.js";
import { createSurveyedMarkers } from "../../web/map/surveyed_marker.js";

const POST = { radio: 3, name: "Post", crew: "", role: "", surveyed: { east_m: 10, north_m: 20 } };

test("a surveyed position is labelled, and has neither a status symbol nor a radius", () => {
  const [marker] = createSurveyedMarkers({ person: POST, status: "unknown" }, undefined);
  assert.deepEqual(marker.position, { eastM: 10, northM: 20 });
  assert.deepEqual(marker.symbols, ["surveyed"]);
  assert.match(marker.label, /surveyed, no fix$/);
  assert.equal(marker.circle, undefined);
});

test("a surveyed position shows an emergency, and yields to a live fix", () => {
  const entry = { person: POST, status: "unknown", hasEmergency: true };
  assert.deepEqual(createSurveyedMarkers(entry, undefined)[0].symbols, ["surveyed", "emergency"]);
  assert.deepEqual(createSurveyedMarkers({ ...entry, status: "live" }, undefined), []);
});

test("a surveyed post that is not live is neither out of reach nor in reach", () => {
  const people = [0, 1, 2].map((radio) => ({ person: { radio }, status: "live", ageS: 1 }));
  const describeRaise = (status) =>
    describeEchoedRaise(
      [...people, { person: POST, status, ageS: 1 }],
      { observer: 0, command_post: POST.radio },
      10,
    );
  assert.match(describeRaise("unknown").text, /it may not have reached the command post/);
  assert.equal(describeRaise("unknown").isConfirmed, false);
  assert.equal(describeRaise("live").isConfirmed, true);
});
