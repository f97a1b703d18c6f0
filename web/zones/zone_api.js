import { fetchAsCommand } from "../orders/command_secret.js";

/**
 * The documents of docs/zones.md, as far as the page reads them.
 * @typedef {"danger" | "safety" | "other"} ZoneKind
 * @typedef {"inside" | "possibly_inside" | "outside"} Relation
 *
 * @typedef {object} Zone
 * @property {string} id
 * @property {string} name
 * @property {ZoneKind} kind
 * @property {boolean} is_provisioned
 * @property {{type: "MultiPolygon", coordinates: number[][][][]}} geometry
 * @property {number[][][]} polygons_m Each ring has east and north of each vertex in turn.
 *
 * @typedef {object} Alert
 * @property {number[]} radios
 * @property {"no_position" | "silent" | "near" | "inside"} cause
 * @property {number} uptime_ms
 * @property {boolean} is_active
 *
 * @typedef {Record<Relation, number[]> & {id: string, off_duty: number[], certain_for_ms: number[], alerts: Alert[]}} ZoneStatus
 * @typedef {{boot_id: string, uptime_ms: number, revision: number, problems: string[], zones: ZoneStatus[]}} StatusDocument
 * @typedef {{name: string, vertices_m: number[]}} Landmark
 * @typedef {{lines: Landmark[], points: Landmark[]}} Landmarks
 */

const MAX_BODY_MIB = 8;
/** The radio waits 30 s for a body, and then for its geodata reader and its disk. */
const WRITE_TIMEOUT_MS = 60_000;

/** The radio has refused a change. `features` are the areas of a file that has several. */
export class ZoneError extends Error {
  /**
   * @param {string} message
   * @param {string[]} [features]
   */
  constructor(message, features) {
    super(message);
    this.features = features;
  }
}

/** Returns 48 random bits, so that two pages never choose the same ID. */
export function createZoneId() {
  const bytes = crypto.getRandomValues(new Uint8Array(6));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {"PUT" | "DELETE"} method
 * @param {string} id
 * @param {Record<string, string>} [parameters]
 * @param {Blob} [body]
 * @returns {Promise<{warning?: string}>}
 */
export async function writeZone(method, id, parameters, body) {
  if (body && body.size > MAX_BODY_MIB * 2 ** 20) {
    throw new ZoneError(`the file exceeds ${MAX_BODY_MIB} MiB`);
  }
  const query = new URLSearchParams(parameters);
  const response = await fetchAsCommand(
    `api/zones/${id}?${query}`,
    { method, body },
    WRITE_TIMEOUT_MS,
  );
  const result = await response.json();
  if (!response.ok) throw new ZoneError(result.error, result.features);
  return result;
}
