import { convertToGeodetic } from "../../../web/common/geodesy.js";
import { createEntry } from "./map_fixture.js";

const CREW_SIZE = 20;
const CREW_COUNT = 20;
const ORIGIN = { latitude_deg: 39.5, longitude_deg: -121 };

/** Returns 400 people, named as the generator names them. */
export function createCrewRoster() {
  return Array.from({ length: CREW_COUNT * CREW_SIZE }, (_, radio) => {
    const crew = `Crew ${Math.floor(radio / CREW_SIZE) + 1}`;
    const memberIndex = radio % CREW_SIZE;
    return {
      name: `${crew} #${memberIndex + 1}`,
      crew,
      role: memberIndex === 0 ? "Crew boss" : "Firefighter",
    };
  });
}

/** Returns an entry whose coordinates agree with its plane position. */
export function createEntryAt(eastM, northM, overrides) {
  const coordinates = convertToGeodetic(ORIGIN, { eastM, northM });
  return createEntry({ east_m: eastM, north_m: northM, ...coordinates, ...overrides });
}

/** Returns the entries of `createCrewRoster`: crews 2 km apart, members 30 m apart. */
export function createCrewEntries(emergencyRadios = []) {
  return Array.from({ length: CREW_COUNT * CREW_SIZE }, (_, radio) => {
    const [crewIndex, memberIndex] = [Math.floor(radio / CREW_SIZE), radio % CREW_SIZE];
    return createEntryAt(
      2000 * (crewIndex % 5) + 30 * (memberIndex % 5),
      2000 * Math.floor(crewIndex / 5) + 30 * Math.floor(memberIndex / 5),
      { emergency: emergencyRadios.includes(radio) },
    );
  });
}
