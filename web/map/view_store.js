import { getReachCm } from "./reach.js";

/** @typedef {import("./api.js").KnownEntry} KnownEntry */
/**
 * @typedef {import("../common/entry_marker.js").Entry &
 *     {coordinates?: import("../common/geodesy.js").GeodeticPosition,
 *     isPositionWithheld?: boolean, flagVersion: number, emergencyAge?: Age, hasCommandAcknowledgment?: boolean,
 *     positionUnixS?: number, contact?: {unixS: number, radiusM: number}}} MapEntry
 *     `contact` is the last confirmation, with the radius at that time.
 * @typedef {{ageS: number, isLowerBound?: boolean}} Age
 * @typedef {{isRaised: boolean, version: number, bootId: string, timeS?: number, seenTimeMs: number,
 *     hasCommandAcknowledgment?: boolean}} Flag
 *     `timeS` is the incident time of the raise, and `seenTimeMs` when the page first had it.
 * @typedef {{reported: KnownEntry, bootId: string, keyId: string, requestTimeMs: number, responseTimeMs: number}} Report
 */

/** Two boots of a radio state the age of one confirmation to within this. */
const AGE_TOLERANCE_MS = 2000;

/**
 * Returns a replacement for a `version` from before a change of the key. Every request under the
 * new key is later, but a clear from the radio's storage may be from the old one.
 * @param {number} version
 * @param {import("./api.js").View["entries"][number]} reported From the first view with the new key.
 */
export function getVersionUnderNewKey(version, reported) {
  return reported.is_clear_restored ? Math.min(version, reported.emergency_version ?? 0) : 0;
}

/**
 * Returns the flag that stands after a view of boot `bootId` with the entry `reported`. A radio
 * that lost storage can report an older flag, or none. A new raise can have a low version too.
 * @param {Flag | undefined} held
 * @param {import("./api.js").View["entries"][number]} reported
 * @param {string} bootId
 * @param {number} timeMs
 */
function mergeFlag(held, reported, bootId, timeMs) {
  const next = {
    isRaised: reported.emergency,
    version: reported.emergency_version ?? 0,
    bootId,
    timeS: reported.emergency_time_s,
    hasCommandAcknowledgment: reported.has_command_acknowledgment,
    seenTimeMs: held?.isRaised ? held.seenTimeMs : timeMs,
  };
  if (!held || next.version > held.version) return next;
  if (!next.isRaised) return held.isRaised && held.bootId === bootId ? next : held;
  const isOutdated =
    next.version < held.version && (held.isRaised || reported.is_emergency_restored);
  return isOutdated ? held : next;
}

/**
 * True if `next` replaces `held`. Only a last known position of a later boot can be older.
 * @param {Report} next
 * @param {Report} held
 */
function isNewerReport(next, held) {
  if (next.reported.status !== "recovered" || next.bootId === held.bootId) return true;
  const [nextFixTimeS, heldFixTimeS] = [next, held].map(
    ({ reported }) => (reported.fix ?? reported.last_known)?.time_s ?? 0,
  );
  // The time under the old key may have been ahead.
  if (next.keyId === held.keyId && nextFixTimeS !== heldFixTimeS)
    return nextFixTimeS > heldFixTimeS;
  return (
    next.requestTimeMs - next.reported.age_s * 1000 >
    held.responseTimeMs - held.reported.age_s * 1000 + AGE_TOLERANCE_MS
  );
}

/**
 * Returns the incident time of the view that holds `reported`, to within about 1 s.
 * @param {KnownEntry} reported
 */
function getViewTimeS({ status, estimate_time_s: timeS, age_s: ageS }) {
  return status === "live" ? timeS : timeS + ageS;
}

/**
 * Returns the position, age, radius and status that `reported` implies `elapsedMs` after it was taken.
 * @param {import("./api.js").Incident} incident
 * @param {KnownEntry} reported
 * @param {number} elapsedMs
 * @param {boolean} isLowerBound More than `elapsedMs` may have passed.
 */
function extrapolateEntry(incident, reported, elapsedMs, isLowerBound) {
  const reportedAgeMs = Math.round(reported.age_s * 1000);
  const ageMs = reportedAgeMs + Math.ceil(elapsedMs);
  // The reach is rounded up, so a difference of two values can be up to 1 cm short.
  const reportedReachCm = getReachCm(incident.motion, reported.motion, reportedAgeMs);
  const growthCm = getReachCm(incident.motion, reported.motion, ageMs) - reportedReachCm + 1;
  const hasExpired =
    reported.status === "live" && (isLowerBound || ageMs >= incident.stale_age_s * 1000);
  const point = (hasExpired && reported.confirmed) || reported;
  const contactTimeS = getViewTimeS(reported) - reported.age_s;
  const positionTimeS = hasExpired
    ? contactTimeS
    : (reported.last_known?.time_s ?? reported.estimate_time_s);
  return {
    positionUnixS: incident.incident_start_unix_s + positionTimeS,
    contact: {
      unixS: incident.incident_start_unix_s + Math.round(contactTimeS),
      radiusM: Math.max(0, reported.radius_m - reportedReachCm / 100),
    },
    position: { eastM: point.east_m, northM: point.north_m },
    coordinates: point,
    status: hasExpired ? /** @type {const} */ ("stale") : reported.status,
    ageS: ageMs / 1000,
    isLowerBound,
    radiusM: reported.radius_m + growthCm / 100,
  };
}

/** Holds the newest entry that the radio reported for each person, and ages it. */
export class ViewStore {
  #incident;
  #keyId = "";
  /** @type {number | undefined} Incident time less the page's time, from the last view with a position. */
  #clockOffsetS;
  /** @type {{flag?: Flag, known?: Report, isPositionWithheld?: boolean}[]} */
  #records;

  /** @param {import("./api.js").Incident} incident */
  constructor(incident) {
    this.#incident = incident;
    this.#records = incident.roster.map(() => ({}));
  }

  /**
   * A restarted radio can report less than an earlier boot did. That removes neither a position
   * nor another radio's emergency from the page.
   * @param {import("./api.js").View} view
   * @param {number} requestTimeMs When the request was sent. The view is no older than this,
   *     however long its response was delayed.
   * @param {number} responseTimeMs
   */
  applyView({ boot_id: bootId, key_id: keyId, entries }, requestTimeMs, responseTimeMs) {
    entries.forEach((reported, radio) => {
      const record = this.#records[radio];
      if (record.flag && keyId !== this.#keyId) {
        record.flag.version = getVersionUnderNewKey(record.flag.version, reported);
      }
      // `OwnRequest` reports the loss of this radio's own raise.
      const isOwnChange =
        radio === this.#incident.observer && !(record.flag?.isRaised && reported.emergency);
      const heldFlag = isOwnChange ? undefined : record.flag;
      record.flag = mergeFlag(heldFlag, reported, bootId, responseTimeMs);
      if (reported.status === "unknown") {
        record.isPositionWithheld = reported.is_position_withheld;
        return;
      }
      const report = { reported, bootId, keyId, requestTimeMs, responseTimeMs };
      if (!record.known || isNewerReport(report, record.known)) record.known = report;
    });
    this.#keyId = keyId;
    const timed =
      entries.find((entry) => entry.status === "live") ??
      entries.find((entry) => entry.status !== "unknown");
    if (timed && timed.status !== "unknown") {
      this.#clockOffsetS = getViewTimeS(timed) - requestTimeMs / 1000;
    }
  }

  /**
   * Without the time of the raise, or of the incident, the page knows only how long it has shown it.
   * @param {Flag} flag
   * @param {number} timeMs
   * @returns {Age}
   */
  #getEmergencyAge({ timeS, seenTimeMs }, timeMs) {
    if (timeS === undefined || this.#clockOffsetS === undefined) {
      return { ageS: (timeMs - seenTimeMs) / 1000, isLowerBound: true };
    }
    return { ageS: Math.max(0, timeMs / 1000 + this.#clockOffsetS - timeS) };
  }

  /**
   * Returns all entries, in radio order, as they stand at `timeMs`.
   * @param {number} timeMs
   * @param {number} gapEndMs The time since an earlier request is unknown.
   * @returns {MapEntry[]}
   */
  getEntries(timeMs, gapEndMs) {
    return this.#records.map(({ flag, known, isPositionWithheld }, radio) => {
      const entry = {
        person: this.#incident.roster[radio],
        hasEmergency: flag?.isRaised ?? false,
        flagVersion: flag?.version ?? 0,
        emergencyAge: flag?.isRaised ? this.#getEmergencyAge(flag, timeMs) : undefined,
        hasCommandAcknowledgment: flag?.hasCommandAcknowledgment,
      };
      if (!known) {
        return {
          ...entry,
          status: "unknown",
          ageS: 0,
          radiusM: 0,
          isAboard: false,
          isPositionWithheld,
        };
      }
      const { reported, requestTimeMs } = known;
      return {
        ...entry,
        isAboard: reported.motion.aboard,
        ...extrapolateEntry(
          this.#incident,
          reported,
          timeMs - requestTimeMs,
          requestTimeMs < gapEndMs,
        ),
      };
    });
  }
}
