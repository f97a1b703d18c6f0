/**
 * The documents of docs/history.md, as far as the page reads them.
 * @typedef {import("../common/roster.js").Person} Person
 * @typedef {"recorded" | "deleted" | "not_recorded"} PositionState
 * @typedef {{from_unix_s: number, to_unix_s: number, clock: "gnss" | "host", positions: PositionState}} Span
 * @typedef {{spans: Span[], people: Person[]}} HistoryIndex
 *
 * @typedef {Person & {status: import("../common/symbols.js").Status, emergency: boolean,
 *     is_emergency_acknowledged?: boolean, east_m?: number, north_m?: number, radius_m?: number,
 *     age_s?: number, aboard?: boolean, earlier_name?: string}} ReplayEntry
 * @typedef {{id: number, text: string, time_unix_s: number, addressees: number[],
 *     delivered: number[], acknowledged: number[]}} ReplayOrder
 *
 * @typedef {object} Replay
 * @property {number} time_unix_s
 * @property {boolean} is_recorded
 * @property {"gnss" | "host"} [clock]
 * @property {PositionState} [positions]
 * @property {ReplayEntry[]} entries
 * @property {ReplayOrder[]} orders
 * @property {import("../zones/zone_api.js").Zone[]} zones
 * @property {number} damaged_block_count
 *
 * @typedef {[unixS: number, eastM: number, northM: number, radiusM: number]} TrailPoint
 * @typedef {Person & {stride: number, segments: TrailPoint[][]}} Trail
 * @typedef {{id: number, period: number, time_unix_s: number, kind: string, detail: string, person?: Person}} HistoryEvent
 * @typedef {Record<string, string | number | undefined>} Parameters
 */

const API_VERSION = 1;
/** The radio reports a disk that does not respond after 30 s. */
const REQUEST_TIMEOUT_MS = 35_000;

/** The radio has answered with an error. */
export class HistoryError extends Error {}

/**
 * @param {string} resource
 * @param {Parameters} parameters
 */
export function formatHistoryUrl(resource, parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, value]) =>
    value === undefined ? [] : [[name, String(value)]],
  );
  return `api/history/${resource}${pairs.length > 0 ? "?" : ""}${new URLSearchParams(pairs)}`;
}

/**
 * @param {"status" | "index" | "view" | "trails" | "events"} resource
 * @param {Parameters} parameters
 */
export async function fetchHistory(resource, parameters = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(formatHistoryUrl(resource, parameters), { signal });
  const body = await response.json();
  if (!response.ok) throw new HistoryError(body.error);
  if (body.version !== API_VERSION) {
    throw new HistoryError(`${resource} has version=${body.version}, expected ${API_VERSION}`);
  }
  return body;
}

/** @param {unknown} cause The rejection of `fetchHistory`. */
export function describeFailure(cause) {
  return cause instanceof HistoryError ? cause.message : "no answer from the radio";
}
