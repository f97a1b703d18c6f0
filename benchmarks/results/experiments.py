"""Defines the runs behind the protocol comparisons of docs/results.md."""

from dataclasses import dataclass

from runner import Run, Workload

PROTOCOLS = ("ridgeline", "full-fix", "meshtastic", "dead-reckoning", "flood")
# No setting was tuned on this seed.
SEED = 101

# The settings with the best accuracy for each roster size; see journal/baselines.md.
MESHTASTIC_PERIOD_AND_HOP_LIMIT = {
    50: (10, 7), 100: (28, 7), 200: (58, 7), 400: (58, 5), 1000: (58, 2), 2000: (58, 1)}
FLOOD_PERIOD_S = {50: 10, 100: 28, 200: 28}
DEAD_RECKONING_SETTINGS = {
    50: {"period_s": 14, "threshold_m": 15},
    100: {"period_s": 28, "threshold_m": 40},
    200: {"threshold_m": 40},
    1000: {"period_s": 110, "threshold_m": 60},
    2000: {"period_s": 110, "threshold_m": 60},
}
# Pairs of cycle_s and shard_count, whose product is the round.
ROUND_SHAPES = {
    "ridgeline": ((5, 2), (4, 3), (5, 3), (6, 3), (5, 4), (5, 6)),
    "full-fix": ((5, 3), (5, 4), (4, 6), (5, 6)),
}


@dataclass(frozen=True)
class Series:
    """Runs of all protocols over the values of one parameter."""

    name: str
    parameter_label: str
    runs: dict[float, list[Run]]
    is_logarithmic: bool = False


def create_workload(radio_count: int, duration_s: int,
                    scenario_name: str = "lumen-ridge.toml") -> Workload:
    return Workload(scenario_name, radio_count, duration_s, SEED, departure_s=duration_s // 2)


def create_run(workload: Workload, protocol: str, *overrides: str, **settings: float) -> Run:
    assignments = (f"protocol.{name}={value}" for name, value in settings.items())
    return Run(workload, protocol, (*overrides, *assignments))


def create_tuned_run(workload: Workload, protocol: str, *overrides: str, **changes: float) -> Run:
    """Return a run with a baseline's best settings for the roster size, then `changes`."""
    settings: dict[str, float] = {}
    if protocol == "meshtastic":
        period_s, hop_limit = MESHTASTIC_PERIOD_AND_HOP_LIMIT[workload.radio_count]
        settings = {"period_s": period_s, "hop_limit": hop_limit, "threshold_m": 1_000_000,
                    "max_channel_use": 1}
    elif protocol == "flood":
        settings = {"period_s": FLOOD_PERIOD_S.get(workload.radio_count, 58)}
    elif protocol == "dead-reckoning":
        settings.update(DEAD_RECKONING_SETTINGS.get(workload.radio_count, {}))
    return create_run(workload, protocol, *overrides, **(settings | changes))


def create_tuned_runs(workload: Workload, *overrides: str) -> list[Run]:
    return [create_tuned_run(workload, protocol, *overrides) for protocol in PROTOCOLS]


REFERENCE_HOUR = create_workload(400, 3600)
TEN_MINUTES = create_workload(400, 600)
DEFAULT_RUNS = {protocol: Run(REFERENCE_HOUR, protocol) for protocol in PROTOCOLS}
TUNED_RUNS = dict(zip(PROTOCOLS, create_tuned_runs(REFERENCE_HOUR)))

# For each protocol, runs by reporting interval in seconds.
INTERVAL_RUNS = {
    protocol: {cycle_s * shard_count: create_run(
        REFERENCE_HOUR, protocol, cycle_s=cycle_s, shard_count=shard_count)
        for cycle_s, shard_count in shapes}
    for protocol, shapes in ROUND_SHAPES.items()
} | {
    protocol: {period_s: create_tuned_run(REFERENCE_HOUR, protocol, period_s=period_s)
               for period_s in (20, 30, 45, 58)}
    for protocol in PROTOCOLS[2:]
}

SERIES = (
    Series("radio-count", "Radios",
           {count: create_tuned_runs(create_workload(count, 600))
            for count in MESHTASTIC_PERIOD_AND_HOP_LIMIT}, is_logarithmic=True),
    Series("loss", "Loss (%)",
           {percent: create_tuned_runs(TEN_MINUTES, f"channel.loss={percent / 100}",
                                       "channel.max_scored_loss=1")
            for percent in range(0, 51, 10)}),
    Series("driving", "Driving (%)",
           {percent: create_tuned_runs(TEN_MINUTES, f"generator.driving_share={percent / 100}")
            for percent in range(0, 101, 25)}),
)

ABLATION_RUNS = {"nothing": Run(TEN_MINUTES, "ridgeline")} | {
    name: create_run(TEN_MINUTES, "ridgeline", **{name: 0}) for name in ("suppression", "deltas")}

SMALL_MESH = create_workload(50, 1800, "quick.toml")
FAILURE_RUNS = {
    condition: [Run(SMALL_MESH, protocol, overrides)
                for protocol in ("dead-reckoning", "ridgeline")]
    for condition, overrides in {
        "no loss": ("channel.loss=0",),
        "15% loss": (),
        "no loss, 5 radios die": ("channel.loss=0", 'fault=[{at_s=600,kind="crash",random=5}]'),
    }.items()}


def list_runs() -> list[Run]:
    groups = [
        DEFAULT_RUNS.values(), TUNED_RUNS.values(), ABLATION_RUNS.values(), *FAILURE_RUNS.values(),
        *(runs.values() for runs in INTERVAL_RUNS.values()),
        *(runs for series in SERIES for runs in series.runs.values())]
    return list(dict.fromkeys(run for group in groups for run in group))
