/** @typedef {{latitude_deg: number, longitude_deg: number}} GeodeticPosition */
/** @typedef {{eastM: number, northM: number}} PlanePosition */

const SEMI_MAJOR_AXIS_M = 6378137;
const ECCENTRICITY_SQUARED = 0.00669437999014;
const RADIANS_PER_DEGREE = Math.PI / 180;

/** @param {number} latitude In radians. */
function getCurvatureRadii(latitude) {
  const factor = 1 - ECCENTRICITY_SQUARED * Math.sin(latitude) ** 2;
  const normalM = SEMI_MAJOR_AXIS_M / Math.sqrt(factor);
  return { normalM, meridianM: (normalM * (1 - ECCENTRICITY_SQUARED)) / factor };
}

/**
 * Approximates `LocalProjection::to_geodetic` for the pointer readout, within 1 m up to 100 km
 * from `origin`. It solves on the tangent sphere and rescales the latitude to the WGS 84 meridian.
 * @param {GeodeticPosition} origin
 * @param {PlanePosition} position
 * @returns {GeodeticPosition}
 */
export function convertToGeodetic(origin, position) {
  const originLatitude = origin.latitude_deg * RADIANS_PER_DEGREE;
  const [sine, cosine] = [Math.sin(originLatitude), Math.cos(originLatitude)];
  const { normalM } = getCurvatureRadii(originLatitude);
  const arc = Math.hypot(position.eastM, position.northM) / normalM;
  const azimuth = Math.atan2(position.eastM, position.northM);
  const northward = Math.sin(arc) * Math.cos(azimuth);
  const latitudeOffset = Math.asin(sine * Math.cos(arc) + cosine * northward) - originLatitude;
  const longitudeOffset = Math.atan2(
    Math.sin(arc) * Math.sin(azimuth),
    cosine * Math.cos(arc) - sine * northward,
  );
  const { meridianM } = getCurvatureRadii(originLatitude + latitudeOffset / 2);
  return {
    latitude_deg: origin.latitude_deg + (latitudeOffset * normalM) / meridianM / RADIANS_PER_DEGREE,
    longitude_deg:
      ((origin.longitude_deg + longitudeOffset / RADIANS_PER_DEGREE + 540) % 360) - 180,
  };
}

/**
 * @param {PlanePosition} first
 * @param {PlanePosition} second
 */
export function getDistanceM(first, second) {
  return Math.hypot(second.eastM - first.eastM, second.northM - first.northM);
}

/**
 * Returns the initial bearing from true north in whole degrees, from 0 to 359, in the tangent
 * plane at `from`. The map's north axis is true north only on the origin's meridian.
 * @param {GeodeticPosition} from
 * @param {GeodeticPosition} to
 */
export function getBearingDeg(from, to) {
  const [start, end] = [from, to].map(({ latitude_deg: latitudeDeg }) => {
    const latitude = latitudeDeg * RADIANS_PER_DEGREE;
    const { normalM } = getCurvatureRadii(latitude);
    const polarM = normalM * (1 - ECCENTRICITY_SQUARED) * Math.sin(latitude);
    return { latitude, equatorialM: normalM * Math.cos(latitude), polarM };
  });
  const longitudeOffset = (to.longitude_deg - from.longitude_deg) * RADIANS_PER_DEGREE;
  const eastM = end.equatorialM * Math.sin(longitudeOffset);
  const northM =
    Math.cos(start.latitude) * (end.polarM - start.polarM) -
    Math.sin(start.latitude) * (end.equatorialM * Math.cos(longitudeOffset) - start.equatorialM);
  return (Math.round(Math.atan2(eastM, northM) / RADIANS_PER_DEGREE) + 360) % 360;
}
