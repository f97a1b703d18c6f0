/** @typedef {import("../common/entry_marker.js").Entry} Entry */
/** @typedef {import("../common/roster.js").Person} Person */

/**
 * The ground truth of one radio.
 * @typedef {object} RadioState
 * @property {import("../common/geodesy.js").PlanePosition} position
 * @property {boolean} isRunning
 * @property {boolean} isRelay
 * @property {number} parent The next radio on a shortest path to the root, or this radio.
 * @property {string[]} conditions The effects of the active faults.
 */

const STATUSES = /** @type {const} */ (["unknown", "live", "stale", "recovered"]);
const ENTRY_FLAGS = { status: 3, emergency: 4, aboard: 8 };
const RADIO_FLAGS = { stopped: 3, relay: 4 };
export const EMPTY_BATTERY = "battery empty";
const CONDITION_FLAGS = {
  crashed: 1,
  paused: 2,
  "without GNSS": 8,
  "cut off": 16,
  "under extra loss": 32,
  "beyond the stated limits": 64,
  [EMPTY_BATTERY]: 128,
};

/** Reads zigzag varints in sequence. */
class VarintReader {
  #bytes;
  #offset = 0;

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  /** @param {number} count */
  readColumn(count) {
    const column = new Int32Array(count);
    for (let index = 0; index < count; index++) {
      let zigzag = 0;
      for (let weight = 1, byte = 0x80; byte >= 0x80; weight *= 0x80) {
        byte = this.#bytes[this.#offset++];
        zigzag += (byte & 0x7f) * weight;
      }
      column[index] = zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
    }
    return column;
  }
}

/** @param {Int32Array} values */
function getPrefixSums(values) {
  let total = 0;
  return values.map((value) => (total += value));
}

/** The ground truth and all observers' maps at one second. See src/report/replay_frame.hpp. */
export class ReplayFrame {
  /** @type {RadioState[]} */
  radios;
  #roster;
  #paletteEnds;
  #palette;
  #runningObservers;
  #indices;

  /**
   * @param {Uint8Array} bytes Decompressed.
   * @param {Person[]} roster
   */
  constructor(bytes, roster) {
    const reader = new VarintReader(bytes);
    const readSums = () => getPrefixSums(reader.readColumn(roster.length));
    const flags = reader.readColumn(roster.length);
    const [eastM, northM] = [readSums(), readSums()];
    const parentOffsets = reader.readColumn(roster.length);
    this.radios = roster.map((_, radio) => ({
      position: { eastM: eastM[radio], northM: northM[radio] },
      isRunning: (flags[radio] & RADIO_FLAGS.stopped) === 0,
      isRelay: (flags[radio] & RADIO_FLAGS.relay) !== 0,
      parent: radio + parentOffsets[radio],
      conditions: Object.entries(CONDITION_FLAGS)
        .filter(([, flag]) => flags[radio] & flag)
        .map(([name]) => name)
        .filter((name) => name !== "crashed" || !(flags[radio] & CONDITION_FLAGS[EMPTY_BATTERY])),
    }));
    this.#roster = roster;
    this.#paletteEnds = readSums();
    const readPaletteColumn = () => reader.readColumn(this.#paletteEnds[roster.length - 1]);
    this.#palette = {
      flags: readPaletteColumn(),
      eastOffsetM: readPaletteColumn(),
      northOffsetM: readPaletteColumn(),
      ageS: readPaletteColumn(),
      radiusM: readPaletteColumn(),
    };
    this.#runningObservers = [...roster.keys()].filter((radio) => this.radios[radio].isRunning);
    this.#indices = reader.readColumn(roster.length * this.#runningObservers.length);
  }

  /**
   * Returns the map of `observer` in radio order. It is empty if `observer` was not running.
   * @param {number} observer
   * @returns {Entry[]}
   */
  getView(observer) {
    const observerIndex = this.#runningObservers.indexOf(observer);
    if (observerIndex < 0) return [];
    return this.#roster.map((person, subject) => {
      const paletteStart = subject === 0 ? 0 : this.#paletteEnds[subject - 1];
      const index =
        paletteStart + this.#indices[subject * this.#runningObservers.length + observerIndex];
      const flags = this.#palette.flags[index];
      const status = STATUSES[flags & ENTRY_FLAGS.status];
      const truth = this.radios[subject].position;
      const position = {
        eastM: truth.eastM + this.#palette.eastOffsetM[index],
        northM: truth.northM + this.#palette.northOffsetM[index],
      };
      return {
        person,
        status,
        position: status === "unknown" ? undefined : position,
        radiusM: this.#palette.radiusM[index],
        ageS: this.#palette.ageS[index],
        isAboard: (flags & ENTRY_FLAGS.aboard) !== 0,
        hasEmergency: (flags & ENTRY_FLAGS.emergency) !== 0,
      };
    });
  }
}

/**
 * @param {string} base64 The result of `ReplayFrame::encode`.
 * @param {Person[]} roster
 */
export async function decodeFrame(base64, roster) {
  const compressed = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const stream = new Blob([compressed]).stream().pipeThrough(new DecompressionStream("deflate"));
  return new ReplayFrame(new Uint8Array(await new Response(stream).arrayBuffer()), roster);
}
