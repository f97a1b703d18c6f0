/** @typedef {import("../common/entry_marker.js").Entry} Entry */

/**
 * True if the person's silence would matter: they are on shift, have an emergency, or use a spare
 * number, which this radio's roster may be too old to name.
 * @param {Entry} entry
 */
export function isExpected({ person: { duty }, hasEmergency, status }) {
  return !duty || hasEmergency || (duty === "spare" && status !== "unknown");
}

/**
 * True if the entry belongs on the map and in the counts.
 * @param {Entry} entry
 */
export function isActive(entry) {
  return entry.status === "live" || isExpected(entry);
}

/**
 * True if the entry counts toward its crew and division. A released, retired or spare number does so
 * only while it is active.
 * @param {Entry} entry
 */
export function isCrewMember(entry) {
  return entry.person.duty === "off_shift" || isActive(entry);
}

/**
 * False for a spare number that this radio has not heard, which no list or export shows.
 * @param {Entry} entry
 */
export function isInUse(entry) {
  return entry.person.duty !== "spare" || isExpected(entry);
}
