import { createElement, getElement, getTypedElement, setText } from "../common/dom.js";
import { formatCount, formatDistance } from "../common/format.js";
import { formatExactDuration, formatShare } from "./figures.js";
import { GAP_CAUSES } from "./gap_causes.js";
import { createSeekButton, fillTable, formatNames } from "./tables.js";

/** @typedef {import("./report_data.js").CommandPost} CommandPost */
/** @typedef {import("./report_data.js").GroupVisibility} GroupVisibility */
/** @typedef {import("./tables.js").SeekHandler} SeekHandler */

const MAX_LISTED_GAP_COUNT = 200;
const STALE_AGE_S = 60;

/** @param {number} share */
function formatGapShare(share) {
  return share < 0.001 ? "under 0.1%" : formatShare(share, 1);
}

/** @param {string} cause */
function createSwatch(cause) {
  const swatch = createElement("span", "swatch");
  swatch.style.background = GAP_CAUSES[cause].color;
  return swatch;
}

/**
 * Returns a bar whose segments are the live share and the share of each cause.
 * @param {GroupVisibility} group
 */
function createShareBar(group) {
  const segments = Object.entries(group.gap_shares).map(([cause, share]) => {
    const segment = createElement("span", "");
    segment.style.background = GAP_CAUSES[cause].color;
    segment.style.width = `${100 * share}%`;
    return segment;
  });
  const bar = createElement("span", "share-bar", ...segments);
  bar.ariaHidden = "true";
  return bar;
}

/** The tables of what the command post saw, and why it missed the rest. */
class CommandPostPanel {
  #post;
  #roster;
  #labels;
  #handleSeek;

  /**
   * @param {CommandPost} post
   * @param {import("./report_data.js").ReportData} data
   * @param {SeekHandler} handleSeek
   */
  constructor(post, { roster, labels }, handleSeek) {
    this.#post = post;
    this.#roster = roster;
    this.#labels = labels;
    this.#handleSeek = handleSeek;
  }

  showTables() {
    const post = this.#post;
    const crews = post.divisions
      .flatMap((division) => division.crews.map((crew) => ({ ...crew, division: division.name })))
      .sort((first, second) => Number(first.live_share) - Number(second.live_share));
    getElement("gap-causes").append(
      ...Object.entries(post.gap_shares).map(([cause, share]) =>
        createElement(
          "li",
          "",
          createSwatch(cause),
          createElement("b", "", `${this.#labels[cause]}, ${formatGapShare(share)}`),
          `: ${GAP_CAUSES[cause].explanation}.`,
        ),
      ),
    );
    fillTable(
      "divisions",
      post.divisions.map((division) => [division.name, ...this.#getGroupCells(division)]),
    );
    fillTable(
      "crews",
      crews.map((crew) => [crew.name, crew.division, ...this.#getGroupCells(crew)]),
    );
    fillTable("islands", this.#getIslandRows());
    const select = getTypedElement("gap-crew", HTMLSelectElement);
    const crewsWithGaps = crews.filter((crew) => crew.gap_count > 0);
    select.append(...crewsWithGaps.map((crew) => new Option(`${crew.name} (${crew.division})`)));
    select.addEventListener("change", () =>
      this.#showGaps(crewsWithGaps[select.selectedIndex - 1]),
    );
    this.#showGaps(undefined);
  }

  /**
   * @param {number} timeS
   * @param {number} subject
   * @param {[number, number]} eventS
   */
  #createSeekButton(timeS, subject, eventS = [timeS, timeS + 1]) {
    return createSeekButton(
      { timeS, eventS, observer: this.#post.radio, subject },
      this.#handleSeek,
    );
  }

  /** @param {GroupVisibility} group */
  #getGroupCells(group) {
    const causes = Object.entries(group.gap_shares).map(
      ([cause, share]) => `${this.#labels[cause]} ${formatGapShare(share)}`,
    );
    const silence = group.longest_silence;
    return [
      String(group.person_count),
      createElement("span", "live-share", createShareBar(group), formatShare(group.live_share, 1)),
      causes.join(", ") || "No gap",
      silence
        ? createElement(
            "span",
            "",
            `${formatExactDuration(silence.duration_s)}, ${silence.name}, until `,
            this.#createSeekButton(silence.end_s, silence.radio, [
              Math.min(silence.end_s, silence.end_s - silence.duration_s + STALE_AGE_S),
              silence.end_s + 1,
            ]),
          )
        : "",
    ];
  }

  #getIslandRows() {
    const split = this.#post.worst_split;
    if (!split) return [];
    const roster = this.#roster;
    return split.islands.map((island) => [
      this.#createSeekButton(split.time_s, island.nearest_radio),
      String(island.radios.length),
      formatNames([
        ...new Set(island.radios.map((radio) => roster[radio].crew || roster[radio].name)),
      ]),
      `${formatDistance(island.nearest_distance_m)}, from ${roster[island.nearest_radio].name} ` +
        `to ${roster[island.nearest_connected_radio].name}`,
    ]);
  }

  /** @param {import("./report_data.js").CrewVisibility | undefined} crew Undefined selects all. */
  #showGaps(crew) {
    const gaps = this.#post.gaps
      .filter((gap) => crew?.radios.includes(gap.radio) ?? true)
      .slice(0, MAX_LISTED_GAP_COUNT);
    const totalCount = (crew ?? this.#post).gap_count;
    setText(
      getElement("gap-count"),
      (gaps.length < totalCount ? `The longest ${gaps.length} of ` : "") +
        formatCount(totalCount, "gap"),
    );
    fillTable(
      "gaps",
      gaps.map((gap) => [
        this.#createSeekButton(gap.start_s, gap.radio, [
          gap.start_s,
          gap.is_open ? Infinity : gap.start_s + gap.duration_s,
        ]),
        formatExactDuration(gap.duration_s) + (gap.is_open ? ", to the end" : ""),
        this.#roster[gap.radio].name,
        this.#roster[gap.radio].crew,
        createElement("span", "", createSwatch(gap.cause), this.#describeCause(gap)),
      ]),
    );
    // The selector must stay visible for a crew whose gaps are all too short to be in the report.
    getElement("gaps").hidden = totalCount === 0;
  }

  /** @param {import("./report_data.js").Gap} gap */
  #describeCause({ radio, cause, cause_radio: causeRadio }) {
    const label = this.#labels[cause];
    if (causeRadio === null) return label;
    if (causeRadio === radio) return `${label}: own radio`;
    if (causeRadio === this.#post.radio) return `${label}: the command post`;
    return `${label}: ${this.#roster[causeRadio].name}, on the path`;
  }
}

/**
 * @param {import("./report_data.js").ReportData} data
 * @param {SeekHandler} handleSeek
 */
export function showCommandPost(data, handleSeek) {
  const { report } = data;
  const post = report.command_post;
  getElement("command-post-hint").hidden =
    post !== null || report.everyone.separated_people.length === 0;
  if (!post?.longest_silence) return;
  getElement("command-post").hidden = false;
  setText(getElement("command-post-name"), post.name);
  new CommandPostPanel(post, data, handleSeek).showTables();
}
