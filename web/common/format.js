/** @typedef {import("./symbols.js").Status} Status */

/** @type {Record<Status, string>} */
export const STATUS_LABELS = {
  live: "Live",
  stale: "Stale",
  recovered: "Last known",
  unknown: "Not heard",
};

/**
 * Formats an age or a duration. It rounds up, so that an age is never understated.
 * @param {number} durationS
 */
export function formatDuration(durationS) {
  const seconds = Math.ceil(durationS);
  if (seconds < 120) return `${seconds} s`;
  const minutes = Math.ceil(seconds / 60);
  if (minutes < 60) return `${minutes} min`;
  const hours = `${Math.floor(minutes / 60)} h`;
  return minutes % 60 === 0 ? hours : `${hours} ${minutes % 60} min`;
}

/**
 * Formats a length in steps of 1 m below 1 km, of 100 m below 100 km, and of 1 km above.
 * @param {number} lengthM
 * @param {(value: number) => number} round
 */
function formatLength(lengthM, round) {
  if (round(lengthM) < 1000) return `${round(lengthM)} m`;
  if (round(lengthM / 100) < 1000) return `${(round(lengthM / 100) / 10).toFixed(1)} km`;
  return `${round(lengthM / 1000)} km`;
}

/**
 * Formats a distance, rounded to the nearest step.
 * @param {number} distanceM
 */
export function formatDistance(distanceM) {
  return formatLength(distanceM, Math.round);
}

/**
 * Formats a radius or another upper bound. It rounds up, so that the bound is never understated.
 * @param {number} radiusM
 */
export function formatRadius(radiusM) {
  return formatLength(radiusM, Math.ceil);
}

/** @param {import("./geodesy.js").GeodeticPosition} position */
export function formatCoordinates(position) {
  const { latitude_deg: latitude, longitude_deg: longitude } = position;
  return (
    `${Math.abs(latitude).toFixed(5)}° ${latitude < 0 ? "S" : "N"}, ` +
    `${Math.abs(longitude).toFixed(5)}° ${longitude < 0 ? "W" : "E"}`
  );
}

/**
 * Formats `count` with `noun`, which takes the plural suffix "s".
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en-US")} ${noun}${count === 1 ? "" : "s"}`;
}
