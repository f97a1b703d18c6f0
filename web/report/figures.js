import { formatCount } from "../common/format.js";

/**
 * Formats a scenario time as hours, minutes and seconds.
 * @param {number} timeS
 */
export function formatClockTime(timeS) {
  const pad = (/** @type {number} */ value) => String(Math.floor(value) % 60).padStart(2, "0");
  return `${Math.floor(timeS / 3600)}:${pad(timeS / 60)}:${pad(timeS)}`;
}

/**
 * Formats a duration without rounding, such as "1 h 20 s".
 * @param {number} durationS
 */
export function formatExactDuration(durationS) {
  const parts = {
    h: Math.floor(durationS / 3600),
    min: Math.floor(durationS / 60) % 60,
    s: Number((durationS % 60).toFixed(3)),
  };
  const texts = Object.entries(parts).map(([unit, value]) => (value > 0 ? `${value} ${unit}` : ""));
  return texts.filter(Boolean).join(" ") || "0 s";
}

/**
 * Formats a share as a percentage. It rounds down, so that a share below 1 never reads "100%".
 * @param {number | null} share
 * @param {number} decimalCount
 */
export function formatShare(share, decimalCount = 2) {
  if (share === null) return "no data";
  return `${Math.floor(share * 10 ** (decimalCount + 2) + 1e-9) / 10 ** decimalCount}%`;
}

/**
 * Formats `value` in the unit that the suffix of its report `key` names.
 * @param {string} key
 * @param {number} value
 * @param {number} extraDecimalCount
 */
export function formatFigure(key, value, extraDecimalCount = 0) {
  if (key.endsWith("_share")) return formatShare(value, 2 + extraDecimalCount);
  return `${Number(value.toFixed(1 + extraDecimalCount))} ${key.endsWith("_m") ? "m" : "B"}`;
}

/**
 * Formats the figure `key` of the accuracy contract. A percentile is null either without samples,
 * which meets its target, or because too few entries were live.
 * @param {import("./report_data.js").Report} report
 * @param {string} key
 */
export function formatContractFigure(report, key) {
  const value = key === "bytes_per_radio_minute" ? report[key] : report.accuracy[key];
  const { is_met: isMet, maximum = -Infinity } = report.contract[key] ?? {};
  if (value === null) return isMet === false ? "unbounded" : "no data";
  // Rounding must not move a value across its maximum.
  const extraDecimalCount = [0, 1, 2, 3, 4, 5].find(
    (count) => isMet === Number(value.toFixed(1 + count)) <= maximum,
  );
  return formatFigure(key, value, extraDecimalCount);
}

/** @param {import("./report_data.js").Fault} fault */
export function describeFault(fault) {
  const radios = formatCount(fault.radios.length, "radio");
  /** @type {Record<string, string>} */
  const descriptions = {
    crash: `${radios} crashed${fault.end_s === null ? "" : `, restart with ${fault.storage} storage`}`,
    pause: `${radios} paused`,
    partition: `${radios} cut off from the rest`,
    loss: `${formatShare(fault.loss)} frame loss for ${radios}`,
    gnss_outage: `No GNSS for ${radios}`,
    gnss_jump: `GNSS jump on ${radios}`,
    stuck_aboard: `Vehicle signal stuck off on ${radios}`,
    helicopter_lift: `Helicopter lift of ${radios}`,
    emergency: `Emergency raised on ${radios}`,
    deaf: `Deaf receiver on ${radios}`,
    stuck_transmitter: `Stuck transmitter on ${radios}`,
    foreign_carrier: "Another user of the band",
    second_incident: `A second incident with ${radios}`,
    airborne: `${radios} airborne`,
  };
  return descriptions[fault.kind];
}

/** @type {Record<string, string>} */
export const PROMISE_TEXTS = {
  radius: "A live person is inside the radius shown",
  authenticity: "Each position comes from that person's radio",
  ordering: "No map goes back to an older position",
  staleness: "A silent radio is marked stale within 60 s",
  rebuild: "A restarted radio rebuilds its map in time",
  airtime: "Each radio keeps to its airtime budget",
  energy: "Each battery lasts the shift",
  vanished: "A restart loses no last known position",
  emergency: "Connected maps show the right emergency flags",
  zone: "“Certainly inside” and “certainly outside” a zone are right",
};

/**
 * Returns each key of `PROMISE_TEXTS` with its count of violations.
 * @param {import("./report_data.js").Report} report
 */
export function listViolationCounts(report) {
  return Object.entries({
    ...report.violations,
    vanished: report.vanished_entries,
    emergency: report.emergency.wrong_flag_count,
    ...(report.zones && { zone: report.zones.wrong_count }),
  });
}
