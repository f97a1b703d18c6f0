import { sleep, stopwatch } from "./stopwatch.js";

/**
 * The documents of the radio's HTTP API, as far as the page reads them. See docs/http-api.md.
 * @typedef {object} Incident
 * @property {number} observer
 * @property {number | null} command_post
 * @property {number} incident_start_unix_s
 * @property {import("../common/geodesy.js").GeodeticPosition} origin
 * @property {import("./reach.js").MotionLimits} motion
 * @property {number} stale_age_s
 * @property {boolean} has_terrain
 * @property {boolean} [has_history]
 * @property {import("../common/roster.js").Person[]} roster
 * @property {string} [fingerprint]
 * @property {string} [roster_id]
 *
 * @typedef {{east_m: number, north_m: number, latitude_deg: number, longitude_deg: number}} Point
 *
 * @typedef {object} UnknownEntry
 * @property {"unknown"} status
 * @property {boolean} emergency
 * @property {number} [emergency_version]
 * @property {number} [emergency_time_s]
 * @property {boolean} [is_emergency_restored]
 * @property {boolean} [is_clear_restored]
 * @property {boolean} [has_command_acknowledgment]
 * @property {boolean} [is_position_withheld]
 *
 * @typedef {object} KnownEntry
 * @property {"live" | "stale" | "recovered"} status
 * @property {boolean} emergency
 * @property {number} [emergency_version]
 * @property {number} [emergency_time_s]
 * @property {boolean} [is_emergency_restored]
 * @property {boolean} [is_clear_restored]
 * @property {boolean} [has_command_acknowledgment]
 * @property {number} east_m
 * @property {number} north_m
 * @property {number} latitude_deg
 * @property {number} longitude_deg
 * @property {number} radius_m
 * @property {number} age_s
 * @property {number} estimate_time_s
 * @property {import("./reach.js").MotionState} motion
 * @property {Point} [confirmed]
 * @property {{time_s: number}} [fix]
 * @property {{time_s: number}} [last_known]
 *
 * @typedef {object} OwnStatus
 * @property {"none" | "no_gnss" | "gnss_time_refused" | "gnss_position_refused" |
 *     "clock_uncertain" | "no_neighbors" | "no_report"} visibility_fault
 * @property {"none" | "gnss" | "mesh" | "holdover"} [time_source]
 * @property {boolean} is_emergency_requested
 * @property {boolean} is_emergency_acknowledged
 * @property {"none" | "pending" | "sent" | "echoed"} emergency_delivery
 * @property {number} raise_count
 * @property {boolean} is_battery_low
 * @property {number | null} battery_runtime_s
 *
 * @typedef {object} View
 * @property {string} boot_id
 * @property {string} key_id
 * @property {number} uptime_ms
 * @property {OwnStatus} own_status
 * @property {import("./mismatch_notice.js").SettingMismatch[]} [setting_mismatches]
 * @property {number[]} [duplicate_numbers]
 * @property {string} [roster_id]
 * @property {string} [roster_error]
 * @property {string} [key_error]
 * @property {(KnownEntry | UnknownEntry)[]} entries
 *
 * @typedef {{bootId: string, raiseCount: number}} RaiseCounter
 */

const API_VERSION = 1;
const REQUEST_TIMEOUT_MS = 10_000;
/** Less than `REQUEST_TIMEOUT_MS`, by an allowance for clock drift. */
const CLEAR_VALIDITY_MS = 9000;

/** The radio has refused a request, which therefore never takes effect. */
export class ConflictError extends Error {}

/**
 * @param {string} method
 * @param {string} path
 */
async function sendRequest(method, path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = await fetch(path, { method, signal, cache: "no-store" });
  if (response.ok) return response;
  const message = `${method} ${path} returned status ${response.status}`;
  throw response.status === 409 ? new ConflictError(message) : new Error(message);
}

/** @param {"incident" | "view" | "terrain" | "zones" | "zone-status" | "landmarks" | "orders"} name */
export async function fetchDocument(name) {
  const body = await (await sendRequest("GET", `api/${name}`)).json();
  if (body.version !== API_VERSION) {
    throw new Error(`api/${name} has version=${body.version}, expected ${API_VERSION}`);
  }
  return body;
}

export async function raiseEmergency() {
  await sendRequest("PUT", "api/emergency");
}

/**
 * Throws only once the request can no longer take effect. Its deadline counts from a view that is
 * taken before it is sent, and has therefore passed on the radio when the timeout ends here.
 * @param {RaiseCounter | undefined} expected A later raise or restart causes a `ConflictError`.
 */
export async function clearEmergency(expected) {
  const startMs = stopwatch.getElapsedMs();
  /** @type {View} */
  const view = await fetchDocument("view");
  const elapsedMs = Math.ceil(stopwatch.getElapsedMs() - startMs);
  if (elapsedMs >= CLEAR_VALIDITY_MS) throw new Error(`api/view took ${elapsedMs} ms`);
  const query = new URLSearchParams({
    boot_id: expected?.bootId ?? view.boot_id,
    deadline_uptime_ms: String(view.uptime_ms + CLEAR_VALIDITY_MS - elapsedMs),
    raise_count: String(expected?.raiseCount ?? view.own_status.raise_count),
  });
  const timeoutMs = REQUEST_TIMEOUT_MS - elapsedMs;
  const timeout = sleep(timeoutMs);
  try {
    await sendRequest("DELETE", `api/emergency?${query}`, timeoutMs);
  } catch (cause) {
    if (!(cause instanceof ConflictError)) await timeout;
    throw cause;
  }
}
