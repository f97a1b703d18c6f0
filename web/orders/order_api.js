import { fetchAsCommand } from "./command_secret.js";

/**
 * The documents of docs/orders.md, as far as the page reads them.
 * @typedef {"pending" | "delivered" | "acknowledged"} Receipt
 *
 * @typedef {object} OrderContent
 * @property {"evacuate" | "go_to_point" | "report_status" | "all_clear"} kind
 * @property {string} text
 * @property {"everyone" | "division" | "crew" | "zone"} audience
 * @property {string} audience_text
 * @property {string} [audience_name]
 * @property {import("../map/api.js").Point} [point]
 *
 * @typedef {object} OrderState
 * @property {number} id
 * @property {number} issuer
 * @property {number} time_s
 * @property {boolean} is_replacement
 * @property {boolean} is_active
 * @property {boolean} is_saved
 * @property {Receipt | "not_addressed"} own_receipt
 *
 * @typedef {OrderContent & OrderState & Record<Receipt | "off_duty", number[]>} Order
 * @typedef {{has_command_role: boolean, is_catching_up: boolean,
 *     last_ended_ids: number[], orders: Order[]}} OrderList
 * @typedef {OrderContent & {addressees: number[], off_duty: number[], revision: string}} Preview
 */

const REQUEST_TIMEOUT_MS = 10_000;

/** The request has been refused, and never takes effect. */
export class RefusalError extends Error {
  /**
   * @param {string} message
   * @param {string} [code]
   */
  constructor(message, code) {
    super(message);
    this.code = code;
  }
}

/** @param {Response} response */
async function readResult(response) {
  const result = await response.json();
  if (!response.ok) throw new RefusalError(result.error, result.code);
  return result;
}

/**
 * @param {string} method
 * @param {string} path
 */
async function sendRequest(method, path) {
  return readResult(await fetch(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }));
}

/**
 * @param {string} method
 * @param {string} path
 */
async function sendCommand(method, path) {
  return readResult(await fetchAsCommand(path, { method }, REQUEST_TIMEOUT_MS));
}

/**
 * @param {Record<string, string>} draft
 * @returns {Promise<Preview>}
 */
export function fetchPreview(draft) {
  return sendRequest("GET", `api/order-preview?${new URLSearchParams(draft)}`);
}

/**
 * A repetition with the same arguments gives no second order.
 * @param {Record<string, string>} draft
 * @param {string} revision
 * @returns {Promise<{id: number}>}
 */
export function giveOrder(draft, revision) {
  return sendCommand("POST", `api/orders?${new URLSearchParams({ ...draft, revision })}`);
}

/** Asks the user for the command secret, unless the page has the right one. */
export function checkSecret() {
  return sendCommand("GET", "api/command");
}

/** @param {number} id */
export function cancelOrder(id) {
  return sendCommand("DELETE", `api/orders/${id}`);
}

/** @param {number} id */
export function acknowledgeOrder(id) {
  return sendRequest("PUT", `api/orders/${id}/acknowledgment`);
}

/**
 * @param {number} radio
 * @param {number} version Of the raise that the page shows.
 */
export function acknowledgeEmergency(radio, version) {
  return sendCommand("PUT", `api/emergencies/${radio}/acknowledgment?emergency_version=${version}`);
}

/** @param {unknown} cause What one of this module's requests has thrown. */
export function describeFailure(cause) {
  return cause instanceof RefusalError
    ? `Refused: ${cause.message}.`
    : "No answer from the radio. The request may still take effect, and it is safe to repeat it.";
}
