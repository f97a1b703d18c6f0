import { createElement, getElement } from "../common/dom.js";
import { formatClockTime } from "./figures.js";

/** @typedef {import("./report_data.js").Minute} Minute */
/** @typedef {import("./report_data.js").ReportData} ReportData */
/** @typedef {{label: string, getValue: (minute: Minute) => number | null, dash?: number[]}} Series */
/**
 * @typedef {object} Plot
 * @property {string} title
 * @property {string} unit
 * @property {Series[]} series
 * @property {boolean} [isStacked]
 * @property {object} [axis] Chart.js options that replace the defaults of the vertical axis.
 */

/** The library's global, from the script that precedes this module. */
const ChartLibrary = /** @type {typeof import("chart.js").Chart} */ (Reflect.get(window, "Chart"));

/** Distinguishable under the common color vision deficiencies. */
const SERIES_COLORS = [
  "#1259b5",
  "#d55e00",
  "#009e73",
  "#e69f00",
  "#56b4e9",
  "#cc79a7",
  "#66707c",
  "#16202b",
];
/** Distances in vehicles are an order of magnitude above those on foot. */
const LOGARITHMIC_AXIS = {
  type: "logarithmic",
  beginAtZero: false,
  ticks: {
    callback: (/** @type {number} */ value) =>
      /^[125]0*$/.test(String(value)) ? value.toLocaleString("en-US") : null,
  },
};
const TICK_STEPS_S = [60, 120, 300, 600, 1800, 3600, 7200, 14400, 43200, 86400];

/**
 * @param {string} label
 * @param {string} key
 * @returns {Series}
 */
function createPercentSeries(label, key) {
  return { label, getValue: (minute) => (minute[key] === null ? null : 100 * minute[key]) };
}

/**
 * @param {"error" | "radius"} measure
 * @returns {Series[]}
 */
function createDistanceSeries(measure) {
  return [
    { label: "On foot, median", getValue: (minute) => minute[`foot_${measure}_p50_m`] },
    { label: "On foot, p95", getValue: (minute) => minute[`foot_${measure}_p95_m`] },
    {
      label: "Vehicle, p95",
      getValue: (minute) => minute[`aboard_${measure}_p95_m`],
    },
  ];
}

/**
 * @param {ReportData} data
 * @returns {Plot[]}
 */
function definePlots({ report, battery_reserve_share: reserveShare }) {
  const purposeSeries = Object.entries(report.bytes_by_purpose)
    .filter(([, bytes]) => bytes > 0)
    .sort(([, first], [, second]) => second - first)
    .map(([label]) => ({
      label,
      getValue: (/** @type {Minute} */ minute) => minute.bytes_by_purpose[label],
    }));
  return [
    {
      title: "Live share",
      unit: "%",
      series: [
        createPercentSeries("Connected pairs", "live_share"),
        createPercentSeries("Everyone, on all maps", "everyone_live_share"),
        ...(report.command_post
          ? [createPercentSeries("Everyone, at the command post", "command_post_live_share")]
          : []),
      ],
      axis: { beginAtZero: false, suggestedMin: 95, max: 100 },
    },
    {
      title: "Position error",
      unit: "m",
      series: createDistanceSeries("error"),
      axis: LOGARITHMIC_AXIS,
    },
    { title: "Radius", unit: "m", series: createDistanceSeries("radius"), axis: LOGARITHMIC_AXIS },
    {
      title: "Channel use",
      unit: "%",
      series: [createPercentSeries("Time on air, all radios", "channel_use")],
    },
    {
      title: "Bytes by purpose",
      unit: "B per radio per minute",
      series: purposeSeries,
      isStacked: true,
    },
    {
      title: "Battery",
      unit: "%",
      series: [
        createPercentSeries("Lowest of all radios", "lowest_battery_share"),
        { label: "Reserve", getValue: () => 100 * reserveShare, dash: [6, 4] },
      ],
      axis: { max: 100 },
    },
  ];
}

/**
 * Returns a plugin that shades the time of each fault.
 * @param {ReportData} data
 * @returns {import("chart.js").Plugin<"line">}
 */
function createFaultPlugin({ faults, report }) {
  return {
    id: "faults",
    beforeDatasetsDraw({ ctx: context, chartArea, scales }) {
      context.save();
      context.fillStyle = "#c8102e30";
      for (const fault of faults) {
        const left = scales.x.getPixelForValue(fault.start_s);
        const right = scales.x.getPixelForValue(
          Math.min(fault.end_s ?? Infinity, report.duration_s),
        );
        context.fillRect(left, chartArea.top, 1, chartArea.height);
        context.fillRect(left, chartArea.bottom - 5, Math.max(2, right - left), 5);
      }
      context.restore();
    },
  };
}

/**
 * @param {Plot} plot
 * @param {import("./report_data.js").Report} report
 * @returns {import("chart.js").ChartDataset<"line">[]}
 */
function createDatasets(plot, report) {
  const getCenterS = (/** @type {number} */ index) =>
    (60 * index + Math.min(60 * (index + 1), report.duration_s)) / 2;
  return plot.series.map(({ label, getValue, dash }, seriesIndex) => {
    const values = report.minutes.map((minute) => getValue(minute) ?? NaN);
    return {
      label,
      data: values.map((y, index) => ({ x: getCenterS(index), y })),
      borderColor: SERIES_COLORS[seriesIndex],
      backgroundColor: SERIES_COLORS[seriesIndex],
      borderDash: dash,
      borderWidth: plot.isStacked ? 0 : 1.5,
      fill: plot.isStacked && (seriesIndex === 0 ? "origin" : "-1"),
      // A value between two gaps has no line segment, so it needs a point.
      pointRadius: values.map((_, index) =>
        isNaN(values[index - 1]) && isNaN(values[index + 1]) ? 2 : 0,
      ),
      clip: 4,
    };
  });
}

/**
 * @param {Plot} plot
 * @param {number} durationS
 * @param {(timeS: number) => void} handleClick
 * @returns {import("chart.js").ChartOptions<"line">}
 */
function createOptions(plot, durationS, handleClick) {
  const grid = { color: "#e8ecf0" };
  return {
    animation: false,
    maintainAspectRatio: false,
    interaction: { mode: "index", axis: "x", intersect: false },
    onClick: ({ x, y }, _, { chartArea, scales }) => {
      if (Number(y) <= chartArea.bottom) handleClick(Number(scales.x.getValueForPixel(Number(x))));
    },
    scales: {
      x: {
        type: "linear",
        min: 0,
        max: durationS,
        grid,
        ticks: {
          stepSize: TICK_STEPS_S.find((stepS) => durationS / stepS <= 7),
          maxRotation: 0,
          callback: (timeS) => formatClockTime(Number(timeS)),
        },
      },
      y: {
        beginAtZero: true,
        stacked: plot.isStacked,
        grid,
        ticks: { maxTicksLimit: 6 },
        ...plot.axis,
      },
    },
    plugins: {
      legend: { position: "bottom", labels: { boxWidth: 10, boxHeight: 10, padding: 8 } },
      tooltip: { callbacks: { title: ([item]) => formatClockTime(item.parsed.x) } },
    },
  };
}

/**
 * @param {ReportData} data
 * @param {(timeS: number) => void} handleClick
 */
export function showPlots(data, handleClick) {
  ChartLibrary.defaults.font.family = getComputedStyle(document.body).fontFamily;
  ChartLibrary.defaults.font.size = 11;
  ChartLibrary.defaults.color = "#566270";
  for (const plot of definePlots(data)) {
    const canvas = createElement("canvas", "");
    canvas.role = "img";
    canvas.ariaLabel = `${plot.title} over time`;
    const heading = createElement(
      "h3",
      "",
      plot.title,
      createElement("span", "muted", ` (${plot.unit})`),
    );
    const hasValues = plot.series.some(({ getValue }) =>
      data.report.minutes.some((minute) => getValue(minute) !== null),
    );
    const content = hasValues ? canvas : createElement("p", "muted", "No minute has a value.");
    getElement("plots").append(
      createElement("li", "card", heading, createElement("div", "plot", content)),
    );
    if (!hasValues) continue;
    new ChartLibrary(canvas, {
      type: "line",
      data: { datasets: createDatasets(plot, data.report) },
      options: createOptions(plot, data.report.duration_s, handleClick),
      plugins: [createFaultPlugin(data)],
    });
  }
}
