import { getElement } from "../common/dom.js";

/**
 * The scorer's JSON report, as far as the page reads it. See docs/report-format.md. A figure is
 * null if it has no samples or is infinite.
 * @typedef {object} Report
 * @property {string} protocol
 * @property {number} seed
 * @property {number} radio_count
 * @property {number} duration_s
 * @property {{level: string, headline: string, findings: {level: string, text: string}[]}} verdict
 * @property {{live_share: number | null, separated_people: object[], flags: Flag[], flag_latency: Durations}} everyone
 * @property {CommandPost | null} command_post
 * @property {number} bytes_per_radio_minute
 * @property {number} lowest_battery_share
 * @property {number} channel_use
 * @property {Record<string, number>} violations
 * @property {Violation[]} violation_examples
 * @property {number} vanished_entries
 * @property {{wrong_count: number}} [zones]
 * @property {Record<string, number | null>} accuracy
 * @property {Record<string, {minimum?: number, maximum?: number, is_met: boolean}>} contract
 * @property {Record<string, number>} bytes_by_purpose
 * @property {Record<string, Durations>} recovery
 * @property {{latency: Durations, wrong_flag_count: number}} emergency
 * @property {Minute[]} minutes
 *
 * @typedef {{radio: number, raised_s: number, cleared_s: number | null}} Flag
 * @typedef {{check: string, time_s: number, observer: number, subject: number, detail: string}} Violation
 * @typedef {{count: number, p50_s: number | null, p99_s: number | null, worst_s: number | null}} Durations
 * @typedef {Record<string, number | null> & {bytes_by_purpose: Record<string, number>}} Minute
 */

/**
 * @typedef {object} GroupVisibility
 * @property {string} name
 * @property {number} person_count
 * @property {number | null} live_share
 * @property {number} gap_count
 * @property {Record<string, number>} gap_shares By cause, the largest first.
 * @property {{duration_s: number, end_s: number, radio: number, name: string} | null} longest_silence
 *
 * @typedef {GroupVisibility & {radios: number[]}} CrewVisibility
 * @typedef {GroupVisibility & {crews: CrewVisibility[]}} DivisionVisibility
 * @typedef {{radio: number, start_s: number, duration_s: number, is_open: boolean, cause: string, cause_radio: number | null}} Gap
 * @typedef {{radios: number[], nearest_radio: number, nearest_connected_radio: number, nearest_distance_m: number}} Island
 * @typedef {GroupVisibility & {radio: number, divisions: DivisionVisibility[], worst_split: {time_s: number, islands: Island[]} | null, gaps: Gap[]}} CommandPost
 */

/**
 * @typedef {object} Fault
 * @property {string} kind
 * @property {number} start_s
 * @property {number | null} end_s Null if the fault has no end.
 * @property {string} storage
 * @property {number} loss
 * @property {number[]} radios
 */

/**
 * The document of `build_page_data` in src/report/html_report.cpp.
 * @typedef {object} ReportData
 * @property {string} scenario_name
 * @property {import("../common/geodesy.js").GeodeticPosition} origin
 * @property {number} battery_reserve_share
 * @property {import("../common/roster.js").Person[]} roster
 * @property {import("../common/terrain.js").Terrain | null} terrain
 * @property {Fault[]} faults
 * @property {string} notices
 * @property {Record<string, string>} labels Of the contract's keys and the causes of gaps.
 * @property {number} min_coverage_share
 * @property {Report} report
 * @property {{step_s: number, frames: {time_s: number, base64: string}[]}} replay
 */

/** @returns {ReportData} */
export function readReportData() {
  return JSON.parse(getElement("report-data").textContent ?? "");
}
