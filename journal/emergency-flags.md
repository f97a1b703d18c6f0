# Ordering and delivering emergency flags without time

## Problem

Four faults, all reproduced on real processes at fe364f0:

| fault | cause |
|---|---|
| An old stored request undid a later one on every map | A request made before the clock was verified was reloaded at boot and given the current time |
| A third request within a second was lost at a restart | Notices could not lead the clock, so it waited in memory |
| A flag was shown although neither stored nor sent | The own entry read the table |
| A radio without valid GNSS time never sent its flag | Every frame needed a slot and a verified clock |

## Order

The hard case is a request that was stored without a time, and loaded in a later boot. Two histories give the same
storage, "raise, time 1", and the same mesh, "clear, time 200":

- A: the radio lost its storage, the user raised the flag out of range, and the radio restarted. The raise is newer.
- B: the storage is an old copy from before the clear. The clear is newer.

| option | result |
|---|---|
| Give it the current time (fe364f0) | Fails B |
| Never change a stored time | Fails A, which loses an emergency |
| A stored raise always wins, a stored clear never | Fails B for raises |
| Acknowledge only requests with a verified time | Meets the contract's words, but still loses A, and shows a synced flag as pending without end |
| **Later clears name the raise that they follow** (lineage) | Passes both |

No rule is exact if a radio alternates between unrelated state directories and never has the time. There a raise wins.
For the same reason a stored provisional clear never supersedes anything.

The first version sent the 16-bit lineage with every notice. The fault search found the cost on seed 7437, where 317 radios
raise their flags before their first fix: notices accompany anchors, and grew about threefold. On that scenario:

| version | control B/radio/min | `rebuild` violations |
|---|---|---|
| fe364f0 | 112 | 0 on 8 seeds |
| Lineage in every notice | 204 | 28 to 524 on 4 seeds |
| The same with the load limit below | 224 | 2 to 225 on 8 seeds |
| Lineage in clears only, with the load limit | 129 | 0 on 8 seeds |

The first guess, that the flag frames caused these violations, was wrong. Lineage in clears without the limit was not run.

Rapid requests got times that led the clock, at 0.1 bit per notice, [until a sequence number replaced that](emergency-order.md). Reusing a time that had not been
transmitted was rejected on paper: a crash can leave one flag under that time in storage and the other on air.

## Frames without time

| option | result |
|---|---|
| Take the time from neighbors' frames | A frame's time is in its nonce, not in its bytes. A recording could set a past time, and so repeat nonces |
| Challenge and response before a flag counts | Fails on a one-way link |
| A stored nonce counter | Needs storage |
| **A random 64-bit nonce, and the notice's order as replay protection** | A replay changes nothing where a later notice is held. Only the echo needs a challenge |

Each request is also announced at once by a radio that has slots. That makes "sent" and "echoed" independent of the
relays, which never echo the flag of a sole relay, and it is faster. `scenarios/faults/emergency.toml`, seeds 11 to 13:

| | latency p50 / p99 / worst (s) |
|---|---|
| fe364f0 | 5 / 16 / 17, 5 / 8 / 13, 5 / 9 / 9 |
| With flag frames | 3 / 6 / 9, 3 / 7 / 11, 2 / 6 / 6 |

Two changes limit the traffic:

| change | case | frames of that size before | after |
|---|---|---|---|
| An echoed flag is repeated without asking for echoes | 8 of 400 radios without GNSS, per 30 s | 40 to 67 | 7 to 19 |
| A leaky bucket over all heard flag frames | Seed 7437, worst 10 s | 1,321 | 472, of which 317 are first announcements |

Eight flags without GNSS still cost 11 to 26 B/radio/min over a 600 s run with the flags up for half of it. Their subjects
have no current track to state the flag, so the relays repeat the notices in every cycle.
