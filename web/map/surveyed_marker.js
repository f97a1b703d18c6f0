import { formatLabelName } from "../common/entry_marker.js";

/**
 * Returns the marker of the position that the roster states for `entry`, unless a live fix is
 * shown. It has no age and no radius, because it is no fix.
 * @param {import("../common/entry_marker.js").Entry} entry
 * @param {number | undefined} selected
 * @returns {import("../common/scene.js").Marker[]}
 */
export function createSurveyedMarkers({ person, position, status, hasEmergency }, selected) {
  if (!person.surveyed || status === "live") return [];
  /** @type {import("../common/symbols.js").SymbolName[]} */
  const symbols = ["surveyed"];
  if (hasEmergency && !position) symbols.push("emergency");
  if (person.radio === selected) symbols.push("selection");
  return [
    {
      radio: person.radio,
      position: { eastM: person.surveyed.east_m, northM: person.surveyed.north_m },
      symbols,
      label: `${formatLabelName(person.name)} · surveyed, no fix`,
      priority: hasEmergency ? 4 : 1,
    },
  ];
}
