import { getReachCm } from "./reach.js";

/** @typedef {import("./api.js").KnownEntry} KnownEntry */
/**
 * @typedef {import("../common/entry_marker.js").Entry &
 *     {coordinates?: import("../common/geodesy.js").GeodeticPosition}} MapEntry
 */

/**
 * Returns the age, radius and status that `reported` implies `elapsedMs` after it was taken.
 * @param {import("./api.js").Incident} incident
 * @param {KnownEntry} reported
 * @param {number} elapsedMs
 */
function extrapolateEntry(incident, reported, elapsedMs) {
  const reportedAgeMs = Math.round(reported.age_s * 1000);
  const ageMs = reportedAgeMs + Math.ceil(elapsedMs);
  // The reach is rounded up, so a difference of two values can be up to 1 cm short.
  const growthCm =
    getReachCm(incident.motion, reported.motion, ageMs) -
    getReachCm(incident.motion, reported.motion, reportedAgeMs) +
    1;
  const hasExpired = reported.status === "live" && ageMs >= incident.stale_age_s * 1000;
  return {
    status: hasExpired ? /** @type {const} */ ("stale") : reported.status,
    ageS: ageMs / 1000,
    radiusM: reported.radius_m + growthCm / 100,
  };
}

/** Holds the last entry that the radio reported for each person, and ages it. */
export class ViewStore {
  #incident;
  /** @type {{hasEmergency: boolean, flagBootId?: string, known?: {reported: KnownEntry, requestTimeMs: number}}[]} */
  #records;

  /** @param {import("./api.js").Incident} incident */
  constructor(incident) {
    this.#incident = incident;
    this.#records = incident.roster.map(() => ({ hasEmergency: false }));
  }

  /**
   * A restarted radio reports "unknown" until it has caught up. That removes neither a position
   * nor another radio's emergency, as an earlier boot reported it, from the page.
   * @param {import("./api.js").View} view
   * @param {number} requestTimeMs When the request was sent. The view is no older than this,
   *     however long its response was delayed.
   */
  applyView(view, requestTimeMs) {
    view.entries.forEach((reported, radio) => {
      const record = this.#records[radio];
      const isFlagLost =
        reported.status === "unknown" &&
        record.known !== undefined &&
        record.flagBootId !== view.boot_id &&
        radio !== this.#incident.observer;
      if (reported.emergency || !isFlagLost) {
        record.hasEmergency = reported.emergency;
        record.flagBootId = view.boot_id;
      }
      if (reported.status !== "unknown") record.known = { reported, requestTimeMs };
    });
  }

  /**
   * Returns all entries, in radio order, as they stand at `timeMs`.
   * @param {number} timeMs
   * @returns {MapEntry[]}
   */
  getEntries(timeMs) {
    return this.#records.map(({ hasEmergency, known }, radio) => {
      const person = this.#incident.roster[radio];
      if (!known) {
        return { person, hasEmergency, status: "unknown", ageS: 0, radiusM: 0, isAboard: false };
      }
      const { reported, requestTimeMs } = known;
      return {
        person,
        hasEmergency,
        position: { eastM: reported.east_m, northM: reported.north_m },
        coordinates: reported,
        isAboard: reported.motion.aboard,
        ...extrapolateEntry(this.#incident, reported, timeMs - requestTimeMs),
      };
    });
  }
}
