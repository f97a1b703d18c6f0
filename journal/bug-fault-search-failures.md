# Late maps in the fault search

**Found by** `ridgeline fuzz --first-seed 30000001 --seed-count 10000` at 67e69d7, in which 19 seeds failed `rebuild`, `recovery` or `vanished`, and by three earlier seeds. **Most are not fixed.**

Each scenario was run once more, with the [backoff of slot reuse](bug-slot-reuse-collapse.md). Any protocol change redraws a run, so a marginal seed that passes is no evidence of a fix.
*Traced* means that the state of a late radio was followed cycle by cycle, or that a rule was switched off. The other causes are inferred from the faults and the channel's load.

| seed | radios | now | cause | attempt |
|---|---|---|---|---|
| 30009743 | 24 | 1 vanished | Traced: an empty radio has one neighbor on a weak link, at 30% to 60% loss. Its queries bring nothing, although that neighbor holds the track | Showing first tracks until the deadline: 4 of 20 seeds before and after |
| 30005401 | 129 | 300 `rebuild`, 1 vanished | All radios restart, and raise their flags 21 s later | None |
| 30000549 | 133 | 125 `rebuild`, 1 vanished | All flags are cleared during a restart, with three frames on air | No lending, no shared turns or uniform owners: equal or worse |
| 30006671 | 154 | 218 `rebuild`, unrecovered | 113 radios restart while all flags change | None |
| 20001493 | 159 | 403 `rebuild` | All radios restart at 50% corruption; see [the chain](bug-chain-waited-for-needs.md) | None |
| 30003230 | 160 | 108,122 `rebuild`, unrecovered | A sparse mesh with 86 relays at 50% corruption | No lending, no shared turns or uniform owners each repair the cold start, but the last two make 30000549 worse |
| 30002109 | 165 | 1 vanished | Traced: at 90% loss, reports without a base keep resetting the evidence. A newer track exists, so the stored one is withheld | None: late is the contract's choice |
| 30008229 | 169 | Passes | Traced: among 110 neighbors at 50% loss, a radio's query rarely wins a slot | See below |
| 30007602, 30006563, 30001074 | 176 to 299 | Pass | Restarts with kept storage at 50% loss | |
| 30005437 | 197 | 69,935 `rebuild`, unrecovered | All flags change during restarts and pauses, at 65% loss and corruption. The backoff made it worse | [No backoff among many notices](bug-slot-reuse-collapse.md) |
| 30001635 | 232 | 4.0 million `rebuild` | Traced: slot reuse, at a path loss exponent of 2.5 | The backoff: from 63% to 79% live, and it now recovers |
| 30001259 | 252 | 791,814 `rebuild`, unrecovered | Traced: all radios restart with new flags, and seven frames are on air | Any limit on reuse is worse: the backoff took it from 66% to 43% live |
| 30003828, 30004141 | 277, 325 | Recover | 65% loss and corruption | The backoff |
| 203913 | 285 | 730,188 `rebuild`, unrecovered | Traced: slot reuse | The backoff: from 288,263 to 50,202 unrecovered entries |
| 201039, 30007117 | 348, 349 | Pass | Traced: slot reuse | The backoff |
| 30007511 | 366 | 2,600 `rebuild` | Traced: slot reuse | The backoff, from 70,657 |
| 30002463 | 381 | Passes | One restarted radio at 57% loss and corruption | |
| 30005381 | 390 | 4,222 vanished | Traced: as 30008229. 223 radios are off, and the neighbors' queries state newer tracks, so they are no evidence | See below |

**Failed attempts** to get a late radio's query out, with the vanished entries of 30005381, 30008229 and 20001304 on 2, 4 and 6 seeds:

| rule | vanished |
|---|---|
| None | 44, 104, 56 |
| Overheard queries do not cancel a query for withheld tracks | 53, 100, 28 |
| Also, a query omits what a neighbor has just asked for | 241, 73, 38 |
| Also, every second query lists only withheld tracks | 268, 85, 123 |

**Tests.** `ExpectedFailureRebuildTest` and `ExpectedFailureVanishedTest`.

**Not examined.** The remote crew of `lookout-chain` is live 62% to 74% of the time as subjects, on seed 501, although no promise breaks. The backoff does not help `range-2000`: 99.76% live against 99.78%, on two hours at a 5 ms lead.

## The same 10,000 seeds at d1a4edc

28 seeds fail again, under a stricter scorer: ten of the earlier ones pass, and these ten are new. None of them is traced.

| seed | radios | failure | with the protocol of b9750ae and the stricter flag check |
|---|---|---|---|
| 30007789 | 39 | 38 entries show a cleared flag | Passes |
| 30004997 | 45 | 10 entries show a flag again after its clear | Passes |
| 30007649, 30007102 | 57, 135 | 5 and 30 entries show a flag again after its clear | 17 and 1,267 |
| 30007895 | 58 | 1 `ordering` | Passes, but with the former grace period |
| 30002771, 30001509 | 52, 308 | 2 and 1 vanished | Not run |
| 30006656, 30003807 | 197, 331 | 36 and 41 `rebuild` | Not run |
| 30000426 | 327 | 84 late flags, 30 unrecovered | Not run |
