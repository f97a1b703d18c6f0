# Design journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and what failed.
An entry describes the code at the time of writing. The [manual](../README.md#documentation) describes today's product, and [bugs/](bugs/README.md) has one record for each bug.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [Prior work](prior-work.md)
- [Designs for a new dissemination layer](dissemination-designs.md)
- [Coded gossip: from the prototype to the product](coded-gossip.md)
- [One protocol](one-protocol.md)

## Reports and their dissemination

- [Predictor, error bound and the code of a report](predictor.md)
- [Report codewords](report-codewords.md)
- [A sector table for the bitmap, and a retuned trigger](sector-table.md)
- [The parity decoder](parity-decoder.md)
- [Overload without a cliff](overload.md)
- [Coded gossip among 2,000 radios](large-roster-gossip.md)
- [Draining the backlog of 2,000 spread radios](backlog-batches.md)
- [Toward 6,000 radios](six-thousand-radios.md)
- [Merges and long pauses among 2,000 radios](large-merges.md)
- [Coded gossip with a mostly absent roster](absent-radios.md)
- [The cost of restarts, merges and ridges](cheap-recovery.md)
- [Energy budget from the measured charge](energy-budget.md)
- [A radio that breaks its motion limits](limit-alerts.md)
- [Reports of a late or sparse receiver](sample-lag.md)
- [Time for a radio without a fix](mesh-time.md)

## Flags, orders and recovery

- [Ordering and delivering emergency flags without time](emergency-flags.md)
- [Order of emergency requests after storage has missed some](emergency-order.md)
- [Many emergency flags at once](mass-emergencies.md)
- [One reconciler for flags and last known positions](reconciler.md)
- [Margin for the reconciler](reconciler-margin.md)
- [Airtime shares for the unslotted frames](airtime-shares.md)
- [Catch-up after a restart, and a bound on the reconciler's traffic](track-fetcher.md)
- [Orders and the roll call](orders.md)
- [Orders and history under faults](orders-and-history-under-faults.md)
- [Acceptance runs of a deployment and of an evacuation](acceptance-runs.md)

## Storage, settings and keys

- [Storage that flash survives, and the processor's load](flash-log.md)
- [No call over 5 ms on a Cortex-M4](processor-slices.md)
- [Opening the state of the removed protocols](state-conversion.md)
- [Binding what gives a position its meaning](position-parameters.md)
- [Radios with one key and different settings](setting-mismatches.md)
- [Forty days and scheduled key changes](forty-days.md)
- [Provisioning](provisioning.md)

## The daemon and its pages

- [The radio as a process](radio-daemon.md)
- [Real receivers](real-receivers.md)
- [Truthful Cursor on Target](cursor-on-target.md)
- [A map that stays truthful without its radio](live-map.md)
- [Zones](zones.md)
- [Orders in the daemon and on the page](order-api.md)
- [The history](history.md)
- [Every observer's map in one 20 MB page](html-report.md)

## The channel model and the scenarios

- [Channel models that several hosts can evaluate independently](shadowing-and-loss.md)
- [Transceiver model](transceiver-model.md)
- [Terrain loss and range](terrain-loss.md)
- [An honest channel](honest-channel.md)
- [Hardware profiles](hardware-profiles.md)
- [Elevation grids through GDAL](elevation-grids.md)
- [Movement generator](movement-generator.md)
- [Storing, loading and importing tracks](track-input.md)
- [An incident from a perimeter, points and a crew table](incident-files.md)
- [Repeaters and their planning](repeater-planning.md)

## Simulation and scoring

- [Simulator speed](simulator-speed.md)
- [Checking every pair every second](scorer.md)
- [One verdict, from what people could see](verdict.md)
- [The cause of each gap at the command post](gap-causes.md)
- [The oracle benchmark](oracle.md)
- [Baselines](baselines.md)
- [The condition suite as built-in scenarios](condition-suite.md)
- [The real-time medium and its clocks](real-time-medium.md)
- [Scoring a run whose hosts fail](cluster-scoring.md)
- [Coded gossip on real processes](coded-gossip-real-processes.md)

## Testing and reviews

- [Testing the protocol core](core-testing.md)
- [Seeded fault search](fault-search.md)
- [Coded gossip under the fault search](coded-fault-search.md)
- [Independent check of the promises](independent-check.md)
- [Reviews of changed tests](test-review.md)

## Protocols that were replaced

- [Baseline](baseline.md)
- [Dissemination prototypes](protocol-prototypes.md)
- [Ablations](ablations.md)
- [Relay election](relay-election.md)
- [How reports travel between relays](digest-path.md)
- [Anchors, repair and catch-up](anchors-and-repair.md)
- [Requests and replies](requests-and-replies.md)
- [Gossip mode](gossip.md)
- [Reports and needs in gossip mode](gossip-reports.md)
- [Opportunistic forwarding, and a tree with backups](opportunistic-forwarding.md)
- [Token walks, and the slotted flood](slotted-flood.md)
- [Large rosters](large-rosters.md)
- [Evidence for last known positions, and views under slow storage](last-known-evidence.md)
- [Cluster runs of the protocol with elected relays](cluster-runs-with-relays.md)
