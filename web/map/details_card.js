import { getElement, setText, updateDescriptions } from "../common/dom.js";
import { formatAge } from "../common/entry_marker.js";
import { formatCoordinates, formatDistance, formatRadius } from "../common/format.js";
import { getBearingDeg, getDistanceM } from "../common/geodesy.js";
import { formatAssignment } from "../common/roster.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

/** @param {MapEntry} entry */
function describeStatus(entry) {
  const age = formatAge(entry);
  return {
    live: `Live, ${entry.isAboard ? "in a vehicle" : "on foot"}, confirmed ${age} ago`,
    stale: `Stale, silent for ${age}`,
    recovered: `Recovered after this radio restarted, last known ${age} ago`,
    unknown: entry.isPositionWithheld
      ? "Catching up: this radio has yet to check its last known position with others"
      : "Not heard by this radio",
  }[entry.status];
}

/**
 * Returns the row with the distance and bearing, or no row if `to` has no position.
 * @param {MapEntry} from
 * @param {MapEntry} to
 */
function describeRoute(from, to) {
  if (!to.position || !to.coordinates) return [];
  if (from.status !== "live" || !from.position || !from.coordinates) {
    return [["From here", "Unknown: this radio is not live"]];
  }
  const distance = formatDistance(getDistanceM(from.position, to.position));
  const bearingDeg = getBearingDeg(from.coordinates, to.coordinates);
  return [["From here", `${distance} at ${bearingDeg}° from true north`]];
}

/**
 * Shows `entry` in the details card, or hides the card.
 * @param {MapEntry | undefined} entry
 * @param {MapEntry} observer This radio's own entry.
 */
export function showDetails(entry, observer) {
  getElement("details").hidden = !entry;
  if (!entry) return;
  setText(getElement("details-name"), entry.person.name);
  setText(getElement("details-assignment"), formatAssignment(entry.person));
  const rows = [["Status", `${entry.hasEmergency ? "EMERGENCY. " : ""}${describeStatus(entry)}`]];
  if (entry.coordinates) {
    rows.push(
      [
        entry.status === "live" ? "Position" : "Last position",
        formatCoordinates(entry.coordinates),
      ],
      ["Radius", `${entry.isLowerBound ? "≥ " : ""}${formatRadius(entry.radiusM)}`],
    );
  }
  if (entry !== observer) rows.push(...describeRoute(observer, entry));
  updateDescriptions(getElement("details-facts"), rows);
}
