# Late maps in the fault search

**Found by** `ridgeline fuzz --first-seed 30000001 --seed-count 10000`, in which 17 seeds fail `rebuild`, `recovery`, `vanished` or `outdated` at 6805f4c. **They are not fixed.**

Each cause below was traced at 6805f4c, by following the radios' state cycle by cycle, or by switching a fault or a rule off.
Counts are totals over three channel seeds per scenario, and most runs end soon after the first violation. Any protocol change redraws a run, so one seed that passes is no evidence of a fix.

## Notices displace positions

After most radios change their flags, each anchor carries its subject's notice, which is at least as long. Without their `emergency` faults, none of these eight scenarios violates `rebuild`.

| seed | radios | `rebuild` | with the best attempt | wrong flags, before and with it |
|---|---|---|---|---|
| 30000426 (two seeds) | 327 | 18 | 22 | 177, 251 |
| 30000549 | 133 | 157 | 0 | 0, 0 |
| 30001259 | 252 | 1,304,788 | 57,134 | 936, 873 |
| 30005401 | 129 | 794 | 1,089 | 0, 0 |
| 30005437 | 197 | 2,532 | 647 | 37, 129 |
| 30006324 | 293 | 2 | 0 | 0, 0 |
| 30006656 | 197 | 554 | 85 | 0, 0 |
| 30006671 | 154 | 220 | 0 | 0, 0 |

**Failed attempts.** The best one omits an anchor's notice during a backlog, unless it is queued or no frame has carried it for eight cycles. It makes flags later on two scenarios, and a flag matters more than a position.
Omitting every such notice took 30001259 from 38% to 99% live, but doubled its wrong flags. A limit of 12 notices changed little. Ten or 16 queued notices per frame instead of six
cut that scenario's wrong flags to 110 to 185, but left those of 30005437 at 87 to 128.

**Test.** `ExpectedFailureRebuildTest.EveryMapIsCompleteAfterAllFlagsChangeDuringARestart`.

## Reused slots collide

In 30001635 and 30007511, interference reaches far, and [the backoff](slot-reuse-collapse.md) converges too slowly. A radio of 30001635 still lacks 129 of 232 tracks after 105 s.
Its `outdated` entries are a final position in the same congestion.

**Failed attempt.** Without any reuse, `rebuild` falls from 4.5 to 1.0 million and from 5,728 to 5. But 30007511 then falls from 97.0% to 95.3% live, and [ridges need reuse](slot-reuse-feedback.md).

**Test.** `ExpectedFailureRebuildTest.EveryMapIsCompleteWhereInterferenceReachesFar`.

## Owned slots are too few

A radio reuses no slots among at most 189 radios, or after a storage loss. In 30003230 and 30003807 a partition heals, most radios then have a backlog, and the missing anchors need over a minute.

| seed | failed attempt | `rebuild`, before and with it | why it was not kept |
|---|---|---|---|
| 30003230 | Reuse during a backlog in a small roster too | 304,285, 168,378 | All seeds still fail. It repairs 30006671, but 30000549 gains a wrong flag |
| 30003807 | Reuse after a storage loss too | 233, 163 | All seeds still fail, and entries that are not live double |

**Test.** `ExpectedFailureRebuildTest.EveryMapIsCompleteInASparseSmallRosterAtHighLoss`.

## A neighbor gets the position seconds before the deadline

| seed | trace |
|---|---|
| 30002771 | The only holder is isolated. The track reaches the first neighbor 4 to 9 s before the deadline |
| 30005401 | The track crosses the congested mesh for 60 s, and reaches the neighbor 2 to 7 s before |
| 30009743 | The only neighbor gets it 6 to 11 s before, and their link is weak |

No protocol can deliver a position in no time, and `vanished` allows none. [Showing first tracks until the deadline](first-track-withheld-at-deadline.md) left 4 of 20 seeds of 30009743 failing, as before.
The `vanished` entries of 30000549 and 30001259 disappear with their flags, and those of 30003230 are last known positions that wait behind its backlog.

**Test.** `ExpectedFailureVanishedTest.HolderReceivesThePositionJustBeforeTheDeadline`.

## A stored position is withheld because a newer one exists

In 30001509, the evidence is complete until a report without a base arrives, about a second before the release. Its anchor takes 30 s.
In 30002109, at 90% loss, such reports keep resetting the evidence. In 30005381, the neighbors' queries state newer tracks, and the radio's own query rarely wins a slot among 110 neighbors at 50% loss.
Showing the stored position would violate `ordering` if the storage is a backup.

**Failed attempts** to get a late radio's query out, with the vanished entries of 30005381, 30008229 and 20001304 on 2, 4 and 6 seeds:

| rule | vanished |
|---|---|
| None | 44, 104, 56 |
| Overheard queries do not cancel a query for withheld tracks | 53, 100, 28 |
| Also, a query omits what a neighbor has just asked for | 241, 73, 38 |
| Also, every second query lists only withheld tracks | 268, 85, 123 |

**Test.** `ExpectedFailureVanishedTest.StoredPositionsAreShownInTimeUnderCongestion`.
