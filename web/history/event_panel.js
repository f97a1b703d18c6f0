import { getElement, showText } from "../common/dom.js";
import { describeFailure, fetchHistory } from "./history_api.js";
import { createRow } from "./history_row.js";
import { formatDateTime } from "./history_time.js";

/** @typedef {import("./history_api.js").HistoryEvent} HistoryEvent */

/** Lists the events, the newest first. */
export class EventPanel {
  /** @type {HTMLElement[]} */
  #rows = [];
  /** @type {number | undefined} */
  #oldestId;
  #handleSelection;

  /** @param {(event: HistoryEvent) => void} handleSelection */
  constructor(handleSelection) {
    this.#handleSelection = handleSelection;
    getElement("event-more").addEventListener("click", () => this.loadEvents(this.#oldestId));
  }

  /** @param {number} [beforeId] Appends the events before this one, instead of showing the newest. */
  async loadEvents(beforeId) {
    const earlierRows = beforeId === undefined ? [] : this.#rows;
    try {
      /** @type {{events: HistoryEvent[], has_more: boolean}} */
      const { events, has_more: hasMore } = await fetchHistory("events", { before: beforeId });
      this.#rows = [...earlierRows, ...events.map((event) => this.#createRow(event))];
      this.#oldestId = events.at(-1)?.id;
      getElement("event-list").replaceChildren(...this.#rows);
      getElement("event-more").hidden = !hasMore;
      showText("event-error", "");
    } catch (cause) {
      showText("event-error", `The list is incomplete: ${describeFailure(cause)}.`);
    }
  }

  /** @param {HistoryEvent} event */
  #createRow(event) {
    const kind = event.kind.replaceAll("_", " ").replace(/^./, (letter) => letter.toUpperCase());
    const row = createRow(
      event.person ? `${kind}: \u2068${event.person.name}\u2069` : kind,
      [formatDateTime(event.time_unix_s), event.detail].filter(Boolean).join(" · "),
      () => this.#handleSelection(event),
    );
    row.dataset.kind = event.kind;
    return row;
  }
}
