# One protocol

## Problem

Commit f511c51, the last with the old layers, had three ways to spread reports: elected relays with gather and spread sweeps (`ridgeline`), the slotted flood (`slotted`) and
[coded gossip](coded-gossip.md) (`coded`). Each implemented reporting, recovery and flags again. The shared code carried the union of their state: six send queues per subject, four slot
kinds, 25 settings, and branches on the protocol in the frame link. The firmware linked all three, and CI ran most behavior tests three times.

## Decision

Coded gossip is the only protocol. It needs the fewest bytes and keeps the radii at six hops; [its entry](coded-gossip.md) has the comparison. Keeping the sweeps as a fallback for 2,000 radios
was the alternative. That would have kept all of the shared state, and two wire formats that a roster change switches between.

| | f511c51 | after the deletion |
|---|---|---|
| Lines in `src/protocol` | 34,455 | 18,409 |
| Settings | 25 | 9 |
| Flash on the Cortex-M4 | 368,000 bytes | 205,088 |
| RAM for one radio of 400 | 191,000 bytes | 181,716 |

Deleted: the top level of `src/protocol` except its five public headers, the flood's components and node, both digest codecs, the flag, table and correction exchanges that the
[reconciler](reconciler.md) replaces, the digest cache, the queues and step logs of `SubjectTable`, the sweep schedule, and the `sparseness` attribute. `RadioNode` is no longer a base class: it owns a
`SlotSender` and the `Reconciler`. `full-fix` stays, as a keyframe in every round. The adaptive step code moved to `benchmarks/step_model.hpp`, because the oracle is its only user.

## How it was checked

- Before `sparseness` went, two simulations (`quick.toml`, and `faults/emergency.toml` with a lead of 5 ms) and the oracle on `quick.toml` printed the same results as before the deletion.
- The drift period, the error bound and the velocity gain, to which stored tracks are bound, are the same for 9,828 combinations of bit rate, time error, lead and roster size.
- The round is shorter in 1,036 of them, all small rosters on slow channels: the old rule asked whether the sweeps fit. In four such cases with four seeds each, all entries were live before and after.

## Tests

Tests of deleted internals went with them. Their scenarios run as black-box tests: `CrewLineTest`, `RepairTest`, `ConvergenceTest`, `ChainTest`, `RecentStorageTest`, `LastKnownEvidenceTest`,
`ForgedMessageTest` and `sole_holder_test.cpp`. The expected failures that coded gossip does not have became ordinary tests.

Four old assertions have no equal counterpart:

| old assertion | now |
|---|---|
| One frame per team and sweep: 270 in 150 s among 25 radios in a line | About 660 forwarded frames, 3.2% of the channel; the test allows 4% |
| Reports cross four hops if all relay frames are lost, by requests | There is no second path. They cross if 60% are lost |
| A listener that loses all of its neighbor's uplinks gets an anchor | Two idle radios send nothing else. It gets the anchor within 25 s after an outage |
| The relay count does not double in the minute after a blackout | 176 of 400 radios then send repairs, 499 bytes each. Traffic is level during the blackout, and again one minute later |

## Wrong guesses

- A unit test of the old catch-up suggested that an equal track from old storage never releases a last known position. As a black box, the old protocol showed it at the deadline too.
- `node_fuzzer` looked slow because of its inputs. They had at most 4 bytes after 1,500 runs: the time went into idle seconds of large rosters.
  With shorter runs, 10,000 inputs take 122 s in place of about 420 s. Inputs of up to 256 bytes from the start raise that to 166 s, and the covered edges from 4,327 to 5,133.
