import { formatCount } from "../common/format.js";

/**
 * Keeps right-to-left names in `text` from reordering what surrounds it.
 * @param {string} text
 */
export function isolateText(text) {
  return `\u2068${text}\u2069`;
}

/** @param {number} count */
export function formatPeople(count) {
  return formatCount(count, "person").replace("persons", "people");
}

/**
 * Returns to whom, by whom and when an order was given.
 * @param {import("./order_api.js").Order} order
 * @param {import("../map/api.js").Incident} incident
 */
export function describeOrigin(order, incident) {
  const time = new Date(1000 * (incident.incident_start_unix_s + order.time_s));
  const isToday = time.toDateString() === new Date().toDateString();
  const timeText = time.toLocaleTimeString("en-US", {
    hourCycle: "h23",
    ...(!isToday && { month: "short", day: "numeric" }),
  });
  const issuer = incident.roster[order.issuer].name;
  return `To ${isolateText(order.audience_text)}, from ${isolateText(issuer)}, ${timeText}`;
}

/** @param {import("./order_api.js").Order} order */
export function countAddressees({ pending, delivered, acknowledged }) {
  return pending.length + delivered.length + acknowledged.length;
}

/** @param {import("./order_api.js").Order} order */
export function describeProgress(order) {
  if (!order.is_active) return "Withdrawn";
  return `${order.acknowledged.length} of ${countAddressees(order)} acknowledged`;
}
