import { getElement, setText } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { insertLegendSymbols } from "../common/symbols.js";
import { showCommandPost } from "./command_post.js";
import { formatExactDuration } from "./figures.js";
import { showPlots } from "./plots.js";
import { ReplayPanel } from "./replay_panel.js";
import { readReportData } from "./report_data.js";
import { showTables } from "./tables.js";
import { showVerdict } from "./verdict.js";

const data = readReportData();
const { report } = data;
const description = [
  data.scenario_name,
  formatCount(report.radio_count, "radio"),
  formatExactDuration(report.duration_s),
  `protocol ${report.protocol}`,
  `seed ${report.seed}`,
];
setText(getElement("description"), description.filter(Boolean).join(" · "));
setText(getElement("notices"), data.notices);
insertLegendSymbols();
showVerdict(report);

const replay = new ReplayPanel(data);

/** @param {import("./replay_panel.js").ReplayTarget} target */
function showInReplay(target) {
  replay.seekTarget(target);
  // The section can be taller than the screen, and its time and map are at the top.
  getElement("replay").scrollIntoView({ behavior: "smooth", block: "start" });
}

showCommandPost(data, showInReplay);
showPlots(data, (timeS) => showInReplay({ timeS }));
showTables(data, showInReplay);
await replay.seekTarget({ timeS: report.duration_s / 2 });
