import { getElement, setText, updateDescriptions } from "../common/dom.js";
import { formatAge } from "../common/entry_marker.js";
import { formatCoordinates, formatDistance, formatRadius } from "../common/format.js";
import { getBearingDeg, getDistanceM } from "../common/geodesy.js";
import { formatAssignment } from "../common/roster.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

/** An older time of day needs its date. */
const MAX_UNDATED_AGE_S = 6 * 3600;

/** @param {MapEntry} entry */
function describeMotion(entry) {
  return entry.isAboard ? "in a vehicle" : "on foot";
}

/**
 * Returns the row with the time, motion and accuracy of a silent person's last confirmation.
 * @param {MapEntry} entry
 */
function describeLastContact(entry) {
  if (entry.status === "live" || !entry.contact) return [];
  const time = new Date(1000 * entry.contact.unixS).toLocaleTimeString("en-US", {
    hourCycle: "h23",
    timeZoneName: "short",
    ...(entry.ageS > MAX_UNDATED_AGE_S && { month: "short", day: "numeric" }),
  });
  const accuracy = formatRadius(entry.contact.radiusM);
  return [["Last contact", `${time}, ${describeMotion(entry)}, ± ${accuracy}`]];
}

/** @param {MapEntry} entry */
function describeStatus(entry) {
  const age = formatAge(entry);
  return {
    live: `Live, ${describeMotion(entry)}, confirmed ${age} ago`,
    stale: `Stale, silent for ${age}`,
    recovered: `Last known ${age} ago, before this radio restarted`,
    unknown: entry.isPositionWithheld
      ? "Catching up: this radio has yet to check its last known position with others"
      : entry.person.surveyed
        ? "No fix. The map shows its surveyed position"
        : entry.hasEmergency
          ? "No position: only the emergency has reached this radio"
          : "Not heard by this radio",
  }[entry.status];
}

/**
 * Returns the row with the distance and bearing, or no row if `to` has no position.
 * @param {MapEntry} from
 * @param {Pick<MapEntry, "position" | "coordinates">} to
 */
export function describeRoute(from, to) {
  if (!to.position || !to.coordinates) return [];
  if (!from.position || !from.coordinates) {
    return [["From here", "Unknown: this radio has no position"]];
  }
  const distance = formatDistance(getDistanceM(from.position, to.position));
  const bearingDeg = getBearingDeg(from.coordinates, to.coordinates);
  const route = `${distance} at ${bearingDeg}° from true north`;
  return from.status === "live"
    ? [["From here", route]]
    : [["From here", `${route}, from your last position (${formatAge(from)} old)`]];
}

/** Shows an indicator while the card has content below its visible part. */
export function showScrollIndicator() {
  const bottom = getElement("details").getBoundingClientRect().bottom;
  getElement("details-more").hidden =
    getElement("details-facts").getBoundingClientRect().bottom <= bottom + 1;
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
  getElement("details-follow").hidden = !entry.position;
  const rows = [["Status", `${entry.hasEmergency ? "EMERGENCY. " : ""}${describeStatus(entry)}`]];
  if (entry.hasCommandAcknowledgment) rows.push(["Command", "Has acknowledged the emergency"]);
  if (entry.coordinates) {
    rows.push(
      [
        entry.status === "live" ? "Position" : "Last position",
        formatCoordinates(entry.coordinates),
      ],
      ...describeLastContact(entry),
      ["Radius", `${entry.isLowerBound ? "≥ " : ""}${formatRadius(entry.radiusM)}`],
    );
  }
  if (entry !== observer) rows.push(...describeRoute(observer, entry));
  updateDescriptions(getElement("details-facts"), rows);
  showScrollIndicator();
}
