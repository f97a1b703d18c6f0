import { createElement, getElement, setText } from "../common/dom.js";
import { formatContractFigure, formatShare } from "./figures.js";

/**
 * Shows the verdict of src/scoring/verdict.cpp, and the main figures.
 * @param {import("./report_data.js").Report} report
 */
export function showVerdict(report) {
  const { level, headline, findings } = report.verdict;
  getElement("verdict").dataset.level = level;
  setText(getElement("headline"), headline);
  getElement("findings").append(
    ...findings.map((finding) => createElement("p", finding.level, finding.text)),
  );
  const tiles = [
    [formatShare(report.everyone.live_share), "of everyone live"],
    [formatContractFigure(report, "foot_error_p95_m"), "error on foot, 95th percentile"],
    [formatContractFigure(report, "foot_radius_p50_m"), "radius on foot, median"],
    [formatContractFigure(report, "bytes_per_radio_minute"), "per radio per minute"],
    [formatShare(report.channel_use, 1), "channel use"],
    [formatShare(report.lowest_battery_share, 1), "lowest battery"],
  ];
  getElement("tiles").append(
    ...tiles.map(([figure, label]) =>
      createElement("li", "card", createElement("b", "", figure), label),
    ),
  );
}
