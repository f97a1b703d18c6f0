/**
 * The keys are `gap_cause_names` of src/scoring/command_post_tally.hpp.
 * @type {Record<string, {color: string, explanation: string}>}
 */
export const GAP_CAUSES = {
  terrain: {
    color: "#a85400",
    explanation: "ridges or distance leave no usable path; a repeater can add one",
  },
  range: {
    color: "#a85400",
    explanation: "distance leaves no usable path; a repeater can add one",
  },
  congestion: {
    color: "#e3b000",
    explanation: "a path existed, but reports were lost or delayed on the shared channel",
  },
  battery: {
    color: "#6d3aa8",
    explanation: "a battery was empty, or too low to forward for others",
  },
  crash: { color: "#c8102e", explanation: "a radio had crashed" },
  pause: { color: "#ef8fa0", explanation: "a radio was paused" },
  no_gnss: { color: "#0a7a55", explanation: "a radio had no GNSS fix" },
  partition: {
    color: "#16202b",
    explanation: "a partition fault blocked the path",
  },
  loss: {
    color: "#66707c",
    explanation: "the configured frame loss made the path unusable",
  },
  limit_fault: {
    color: "#00a3b4",
    explanation: "a fault broke the motion or GNSS limits",
  },
  hop_count: {
    color: "#8a9a1b",
    explanation: "the shortest path had more than 10 links",
  },
};
