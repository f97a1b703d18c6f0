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

## Review of the replaced tests

A model that did not write them compared every deleted or changed test with f511c51. Where a test had changed, it compiled one probe against both commits. The physics, the scorer's checks, the fault search,
the scenarios and `.ci` were not eased.

| tests | verdict |
|---|---|
| Fault scenarios and seeds, storage, flags, time, own reports, daemon | Same seeds and limits. Only the `slotted` copies went |
| `ConvergenceTest`, `HiddenPairsTest`, `ChainTest`, `RecentStorageTest`, `FinalPositionTest`, `ForgedMessageTest`, `TimeReuseTest` | As strict. Assertions on relays, plans and the absence of an anchor went with the old layers |
| `LastKnownEvidenceTest` | As strict, together with `ReleasePolicyTest` |
| `SettingMismatchTest` | As strict. A mismatch names only its first differing setting, so `full_fix` cannot stand in for `protocol` among several groups |
| Unit tests of the backbone, schedule, old codecs and flood | Gone with their code. One property had no successor, and has one now: a notice with a future time is not repeated |
| `ExchangeFrameTest` | Was weaker. Restored: three roster sizes, truncation, another key or roster, values out of range |
| `LargeRosterRepairTest`, the lossy radio, the power that a frame states, the delay until only summaries are sent | Were weaker. Restored: the frame filter, all observers, the equality, 30 s |
| `BlackoutTest` | Was weaker. It now bounds the minute after the blackout, at less than the old protocol needed |
| `ComparisonTrafficTest` over ridges | Same limit as the old default's, 850 bytes |
| Four-hop repair | As strict at 45% and 60% loss of all frames, with the old means as limits. The loss of all forwarded frames is not survived |
| Anchor after an outage | As strict without loss and at 50% loss. The loss of all frames in the own slot is not survived |
| Crew line traffic | **Weaker, because the protocol is worse**: the test allows 4.2% of the channel. The busiest radio keeps the old figure |

| measure | old default | coded gossip at b53ec83 |
|---|---|---|
| 25 radios in a line without loss: share of the channel | 2.35% | **3.5 to 3.7%** |
| The busiest of them | 0.38% | 0.29 to 0.36% |
| Age at four hops there, mean and maximum | 8 s, 15 s | **11 s, 30 s** |
| Five radios, four hops, 45% of all frames lost: live seconds of 500, eight seeds | 459 to 498 | 498 to 500 |
| The same at 60% | 302 to 494 | 282 to 493; 52 to 232 when the review began |
| The same at 70% | 106 to 385 | **45 to 297** |
| The same with all forwarded frames lost | 415 to 500, by requests | **0** |
| Two radios after an outage: live again, without loss | within 19 s | within 15 s |
| The same at 50% loss: runs of 60 that take over 25 s | 33 | 14 |
| The same if all frames in the own slot are lost | within 19 s | **27 to 44 s if walking, over 200 s if standing** |
| Blackout of 30 s: bytes per radio in the minute before, of, and the two after it | 119, 96, 776, 220 | 109, 110, 370, 108 |

No test that passed became an expected failure. But four expected failures of `slotted` or `coded` came to apply to the default, and the old default kept every promise in their scenarios:

| scenario | violations at b53ec83 |
|---|---|
| 400 flags before the first fix | None; 134,001 `rebuild` when the review began |
| Six radios with `gnss.first_fix_s = 104.5` | 5 `rebuild` on each of ten seeds |
| Search seed 20002199 | `vanished` on three of six channel seeds |
| Search seed 31000225 | 106 `emergency`, 65 `rebuild`, 52 `vanished` |

Ten mutations of the receiver, demand scanner, contention and notice forwarder each fail at least one of the new or restored tests. Two survived the first version of `FrameReceiverTest`, which was then extended.
The shortcut for equal entries counts no repeated request for a report that the radio lacks, unlike the general rule. Only radios with a low battery read that flag.

## Wrong guesses

- A unit test of the old catch-up suggested that an equal track from old storage never releases a last known position. As a black box, the old protocol showed it at the deadline too.
- `node_fuzzer` looked slow because of its inputs. They had at most 4 bytes after 1,500 runs: the time went into idle seconds of large rosters.
  With shorter runs, 10,000 inputs take 122 s in place of about 420 s. Inputs of up to 256 bytes from the start raise that to 166 s, and the covered edges from 4,327 to 5,133.
