/**
 * The documents of the radio's HTTP API, as far as the page reads them. See docs/radio.md.
 * @typedef {object} Incident
 * @property {number} observer
 * @property {import("../common/geodesy.js").GeodeticPosition} origin
 * @property {import("./reach.js").MotionLimits} motion
 * @property {number} stale_age_s
 * @property {boolean} has_terrain
 * @property {import("../common/roster.js").Person[]} roster
 *
 * @typedef {object} KnownEntry
 * @property {"live" | "stale" | "recovered"} status
 * @property {boolean} emergency
 * @property {number} east_m
 * @property {number} north_m
 * @property {number} latitude_deg
 * @property {number} longitude_deg
 * @property {number} radius_m
 * @property {number} age_s
 * @property {import("./reach.js").MotionState} motion
 *
 * @typedef {object} OwnStatus
 * @property {"none" | "no_gnss" | "gnss_time_refused" | "gnss_position_refused" |
 *     "clock_uncertain" | "no_neighbors"} visibility_fault
 * @property {boolean} is_emergency_requested
 * @property {boolean} is_emergency_acknowledged
 * @property {"none" | "pending" | "sent" | "echoed"} emergency_delivery
 * @property {boolean} is_battery_low
 * @property {number | null} battery_runtime_s
 *
 * @typedef {object} View
 * @property {string} boot_id
 * @property {number} uptime_ms
 * @property {OwnStatus} own_status
 * @property {(KnownEntry | {status: "unknown", emergency: boolean})[]} entries
 */

const API_VERSION = 1;
const REQUEST_TIMEOUT_MS = 10_000;
/** Less than `REQUEST_TIMEOUT_MS`, by an allowance for clock drift. */
const CLEAR_VALIDITY_MS = 9000;

/**
 * @param {string} method
 * @param {string} path
 */
async function sendRequest(method, path) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { method, signal, cache: "no-store" });
  if (!response.ok) throw new Error(`${method} ${path} returned status ${response.status}`);
  return response;
}

/** @param {"incident" | "view" | "terrain"} name */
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
 * The request's deadline counts from a view taken before the request is sent. It has therefore
 * passed on the radio when the request times out here.
 */
export async function clearEmergency() {
  /** @type {View} */
  const view = await fetchDocument("view");
  const deadlineMs = view.uptime_ms + CLEAR_VALIDITY_MS;
  await sendRequest(
    "DELETE",
    `api/emergency?boot_id=${view.boot_id}&deadline_uptime_ms=${deadlineMs}`,
  );
}
