/** @typedef {import("./zone_api.js").Relation} Relation */
/**
 * A zone as it stands at one time.
 * @typedef {import("./zone_api.js").Zone & Record<Relation, number[]> &
 *     {off_duty: number[], alerts: import("./zone_api.js").Alert[]}} ShownZone
 *     `alerts` are those that the user has not acknowledged.
 */

/** Without its radio, the page learns of no broken limit and no changed zone. */
const MAX_STATUS_AGE_MS = 10_000;

/**
 * Documents with equal keys refer to the same zones.
 * @param {{boot_id: string, revision: number}} response
 */
export function getRevisionKey(response) {
  return `${response.boot_id} ${response.revision}`;
}

/**
 * Holds the radio's newest classification, and withdraws each certainty when it ends. The page has
 * no geometry of its own.
 */
export class ZoneStore {
  /** @type {import("./zone_api.js").Zone[]} */
  #zones = [];
  /** @type {import("./zone_api.js").StatusDocument | undefined} */
  #status;
  #requestTimeMs = 0;
  /** Alerts up to this uptime of the current boot are acknowledged. */
  #acknowledgedUptimeMs = -1;

  /** Undefined until the first status. */
  get revisionKey() {
    return this.#status && getRevisionKey(this.#status);
  }

  get problems() {
    return this.#status?.problems ?? [];
  }

  /**
   * @param {import("./zone_api.js").StatusDocument} status
   * @param {number} requestTimeMs The status is no older than this.
   * @param {import("./zone_api.js").Zone[]} zones Of the same revision.
   */
  applyStatus(status, requestTimeMs, zones = this.#zones) {
    if (status.boot_id !== this.#status?.boot_id) this.#acknowledgedUptimeMs = -1;
    this.#status = status;
    this.#requestTimeMs = requestTimeMs;
    this.#zones = zones;
  }

  acknowledgeAlerts() {
    this.#acknowledgedUptimeMs = this.#status?.uptime_ms ?? -1;
  }

  /**
   * True if the status is too old for any certainty at `timeMs`.
   * @param {number} timeMs
   * @param {number} gapEndMs The time since an earlier request is unknown.
   */
  isOutdated(timeMs, gapEndMs) {
    return this.#requestTimeMs < gapEndMs || timeMs - this.#requestTimeMs > MAX_STATUS_AGE_MS;
  }

  /**
   * Returns the zones as they stand at `timeMs`: danger zones first, then by name.
   * @param {number} timeMs
   * @param {number} gapEndMs
   * @returns {ShownZone[]}
   */
  getZones(timeMs, gapEndMs) {
    const elapsedMs = this.isOutdated(timeMs, gapEndMs) ? Infinity : timeMs - this.#requestTimeMs;
    const zones = (this.#status?.zones ?? []).map((status, index) => {
      const isCertain = (/** @type {number} */ radio) => status.certain_for_ms[radio] >= elapsedMs;
      const expired = [...status.inside, ...status.outside].filter((radio) => !isCertain(radio));
      return {
        ...this.#zones[index],
        inside: status.inside.filter(isCertain),
        possibly_inside: [...status.possibly_inside, ...expired].sort(
          (first, second) => first - second,
        ),
        outside: status.outside.filter(isCertain),
        off_duty: status.off_duty,
        alerts: status.alerts.filter((alert) => alert.uptime_ms > this.#acknowledgedUptimeMs),
      };
    });
    return zones.sort(
      (first, second) =>
        Number(second.kind === "danger") - Number(first.kind === "danger") ||
        first.name.localeCompare(second.name, undefined, { numeric: true }),
    );
  }
}
