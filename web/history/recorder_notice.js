import { showText } from "../common/dom.js";
import { HistoryError, fetchHistory } from "./history_api.js";

/** Shows a notice above the live map if recording has stopped. */
export async function updateRecorderNotice() {
  try {
    const { problem, notice } = await fetchHistory("status");
    showText("history-notice", problem && `History: ${problem}.`);
    showText("history-file-notice", notice && `History: ${notice}.`);
  } catch (cause) {
    // The connection banner reports a radio that does not answer.
    if (cause instanceof HistoryError) showText("history-notice", `History: ${cause.message}.`);
  }
}
