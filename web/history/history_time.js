/** @type {Intl.DateTimeFormatOptions} */
const TIME_FIELDS = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const TIME_FORMAT = new Intl.DateTimeFormat("en-US", TIME_FIELDS);
const DATE_TIME_FORMAT = new Intl.DateTimeFormat("en-US", {
  ...TIME_FIELDS,
  month: "short",
  day: "numeric",
  timeZoneName: "short",
});

/** @param {number} unixS */
export function formatTimeOfDay(unixS) {
  return TIME_FORMAT.format(1000 * unixS);
}

/** @param {number} unixS */
export function formatDateTime(unixS) {
  return DATE_TIME_FORMAT.format(1000 * unixS);
}

/**
 * @param {HTMLInputElement} input Of the type `datetime-local`.
 * @param {number} unixS
 */
export function setInputTime(input, unixS) {
  const offsetS = 60 * new Date(1000 * unixS).getTimezoneOffset();
  input.valueAsNumber = 1000 * (unixS - offsetS);
}

/**
 * Returns `NaN` for an incomplete value.
 * @param {HTMLInputElement} input
 */
export function getInputTime(input) {
  return Math.floor(new Date(input.value).getTime() / 1000);
}
