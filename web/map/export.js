import { getTypedElement } from "../common/dom.js";
import { isExpected, isInUse } from "./duty.js";

/**
 * Writes the entries on the screen in the formats of `/api/view.geojson` and `/api/view.gpx`. The
 * page can hold more than its radio, which may have restarted or died.
 * @typedef {import("./view_store.js").MapEntry} MapEntry
 * @typedef {import("./api.js").Incident} Incident
 * @typedef {import("../zones/zone_store.js").ShownZone} ShownZone
 */

const GPX_NAMESPACE = "http://www.topografix.com/GPX/1/1";
const NON_XML_CHARACTERS = /[^\t\n\r\u0020-\ud7ff\ue000-\ufffd\u{10000}-\u{10ffff}]/gu;

/** @param {number | undefined} unixS */
function formatTime(unixS) {
  return unixS === undefined ? undefined : new Date(1000 * unixS).toISOString();
}

/**
 * Returns the present by GNSS time, or by the wall clock if no entry has a position.
 * @param {MapEntry[]} entries
 */
function getPresentUnixS(entries) {
  const entry = entries.find(({ contact }) => contact);
  return entry?.contact ? entry.contact.unixS + entry.ageS : Date.now() / 1000;
}

/** @param {MapEntry} entry */
function createFeature(entry) {
  const { radio, name, crew, role, duty } = entry.person;
  const point = entry.coordinates;
  return {
    type: "Feature",
    id: radio,
    geometry: point
      ? { type: "Point", coordinates: [point.longitude_deg, point.latitude_deg] }
      : null,
    properties: {
      ...{ radio, name, crew, role, duty, status: entry.status, emergency: entry.hasEmergency },
      ...(point && {
        radius_m: Math.ceil(entry.radiusM * 100) / 100,
        age_s: entry.ageS,
        aboard: entry.isAboard,
        time: formatTime(entry.positionUnixS),
      }),
      ...(entry.isPositionWithheld && { is_position_withheld: true }),
      ...(entry.isLowerBound && { is_lower_bound: true }),
    },
  };
}

/** @param {ShownZone} zone */
function createZoneFeature({ id, name, kind, geometry, inside, possibly_inside, outside }) {
  const properties = { zone: id, name, kind, inside, possibly_inside, outside };
  return { type: "Feature", properties, geometry };
}

/**
 * @param {Incident} incident
 * @param {MapEntry[]} entries
 * @param {ShownZone[]} zones
 */
function formatGeoJson({ observer }, entries, zones) {
  const time = formatTime(getPresentUnixS(entries));
  const features = [...entries.filter(isInUse).map(createFeature), ...zones.map(createZoneFeature)];
  return JSON.stringify({ type: "FeatureCollection", version: 1, observer, time, features });
}

/**
 * Appends the element `name`, with one child for each of `fields`, in their order.
 * @param {Element} parent
 * @param {string} name
 * @param {Record<string, string | undefined>} fields
 */
function appendRecord(parent, name, fields) {
  const appendChild = (/** @type {Element} */ element, /** @type {string} */ childName) =>
    element.appendChild(parent.ownerDocument.createElementNS(GPX_NAMESPACE, childName));
  const record = appendChild(parent, name);
  for (const [key, text = ""] of Object.entries(fields)) {
    appendChild(record, key).append(text.replace(NON_XML_CHARACTERS, "\ufffd"));
  }
  return record;
}

/** @param {MapEntry[]} entries */
function describeUnknownEntries(entries) {
  const names = entries
    .filter((entry) => !entry.coordinates)
    .map(
      ({ person, isPositionWithheld, hasEmergency }) =>
        `${person.name} (radio ${person.radio}` +
        (isPositionWithheld ? ", withheld until this radio has caught up" : "") +
        (hasEmergency ? ", EMERGENCY)" : ")"),
    );
  return names.length === 0
    ? "Everyone has a waypoint."
    : `No position for ${names.length} of ${entries.length} people: ${names.join("; ")}`;
}

/**
 * @param {Element} point
 * @param {number} latitudeDeg
 * @param {number} longitudeDeg
 */
function setCoordinates(point, latitudeDeg, longitudeDeg) {
  point.setAttribute("lat", latitudeDeg.toFixed(7));
  // GPX excludes a longitude of 180.
  point.setAttribute("lon", (longitudeDeg === 180 ? -180 : longitudeDeg).toFixed(7));
}

/**
 * @param {Element} gpx
 * @param {Incident["roster"]} roster
 * @param {ShownZone} zone
 */
function appendZoneTrack(gpx, roster, zone) {
  const [inside, possiblyInside] = [zone.inside, zone.possibly_inside].map(
    (radios) =>
      radios.map((radio) => `${roster[radio].name} (radio ${radio})`).join("; ") || "nobody",
  );
  const track = appendRecord(gpx, "trk", {
    name: zone.name,
    cmt: zone.id,
    desc: `Certainly inside: ${inside}. Possibly inside: ${possiblyInside}. Certainly outside: ${zone.outside.length}.`,
    type: `${zone.kind} zone`,
  });
  for (const ring of zone.geometry.coordinates.flat()) {
    const segment = appendRecord(track, "trkseg", {});
    for (const [longitudeDeg, latitudeDeg] of ring) {
      setCoordinates(appendRecord(segment, "trkpt", {}), latitudeDeg, longitudeDeg);
    }
  }
}

/**
 * @param {Incident} incident
 * @param {MapEntry[]} entries
 * @param {ShownZone[]} zones
 */
function formatGpx({ observer, roster }, entries, zones) {
  const gpx = document.implementation.createDocument(GPX_NAMESPACE, "gpx").documentElement;
  gpx.setAttribute("version", "1.1");
  gpx.setAttribute("creator", "Ridgeline");
  appendRecord(gpx, "metadata", {
    name: `View of ${entries[observer].person.name}`,
    desc: describeUnknownEntries(entries.filter(isExpected)),
    time: formatTime(getPresentUnixS(entries)),
  });
  for (const entry of entries) {
    const { person, coordinates, status } = entry;
    if (!coordinates) continue;
    const waypoint = appendRecord(gpx, "wpt", {
      time: formatTime(entry.positionUnixS),
      name: person.name,
      cmt: [person.crew, person.role, person.duty?.replace("_", " ")].filter(Boolean).join(", "),
      desc:
        `${entry.hasEmergency ? "EMERGENCY. " : ""}${status}: confirmed ` +
        `${entry.isLowerBound ? "at least" : "at most"} ${Math.ceil(entry.ageS)} s ago, ` +
        `radius ${entry.isLowerBound ? "at least " : ""}${Math.ceil(entry.radiusM)} m`,
      type: status,
    });
    setCoordinates(waypoint, coordinates.latitude_deg, coordinates.longitude_deg);
  }
  for (const zone of zones) appendZoneTrack(gpx, roster, zone);
  return `<?xml version="1.0" encoding="UTF-8"?>\n${new XMLSerializer().serializeToString(gpx)}\n`;
}

/**
 * Makes each export link download the results of `getEntries` and `getZones` at the time of its click.
 * @param {Incident} incident
 * @param {() => MapEntry[]} getEntries
 * @param {() => ShownZone[]} getZones
 */
export function connectExportLinks(incident, getEntries, getZones) {
  const formats = [
    { id: "geojson-link", type: "application/geo+json", formatEntries: formatGeoJson },
    { id: "gpx-link", type: "application/gpx+xml", formatEntries: formatGpx },
  ];
  for (const { id, type, formatEntries } of formats) {
    const link = getTypedElement(id, HTMLAnchorElement);
    link.addEventListener("click", () => {
      URL.revokeObjectURL(link.href);
      const text = formatEntries(incident, getEntries(), getZones());
      link.href = URL.createObjectURL(new Blob([text], { type }));
    });
  }
}
