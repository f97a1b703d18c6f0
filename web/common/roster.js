/**
 * @typedef {object} Person
 * @property {number} radio
 * @property {string} name
 * @property {string} crew
 * @property {string} role
 * @property {string} [division]
 * @property {boolean} [is_repeater]
 * @property {"off_shift" | "released" | "retired" | "spare"} [duty] Absent while on shift.
 * @property {{east_m: number, north_m: number}} [surveyed] From the roster, and never a fix.
 */

const DUTY_LABELS = {
  off_shift: "Off shift",
  released: "Released",
  retired: "Retired",
  spare: "Not in this radio's roster",
};

/**
 * Returns the duty, crew, role and radio number on one line.
 * @param {Person} person
 */
export function formatAssignment(person) {
  const radioLabel = `Radio ${person.radio}`;
  const dutyLabel = person.duty && DUTY_LABELS[person.duty];
  return [dutyLabel, person.crew, person.role, person.name === radioLabel ? "" : radioLabel]
    .filter(Boolean)
    .join(" · ");
}

/**
 * Returns a copy in the order of crew and name.
 * @param {Person[]} roster
 */
export function sortRoster(roster) {
  const { compare } = new Intl.Collator(undefined, { numeric: true });
  return [...roster].sort(
    (first, second) => compare(first.crew, second.crew) || compare(first.name, second.name),
  );
}
