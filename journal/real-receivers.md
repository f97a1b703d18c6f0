# Real receivers

## Error bound

gpsd's error estimate is no bound: a parked consumer receiver exceeded it in 32% of its seconds. The
factor of 2 on it is a margin, not a measurement, so a fixed least bound carries the promise.

The first default, 45 m, came from that receiver's largest distance to its own median (41.5 m), which
tests the bound on the data that chose it. No trace has a surveyed reference. `benchmarks/receiver_error.py`
gives two figures that do not use the tested sample as its own reference:

| test | parked-01 from 366 s | other traces |
|---|---|---|
| Half of the distance that the speed limit cannot explain: holds for any true position | 34.4 m | 15 of 17 at most 9.9 m; hike-05 256 m; hike-08 109 m |
| Distance to the median of another fifth of the log | 46.7 m | |

So 45 m failed, and the default is 47 m. It has the same GNSS level, which covers 49.95 m: enough if the
true position is within 8.5 m of the median. The medians of the fifths are up to 5.5 m from it. hike-05
(a cold start) and hike-08 (a phone or watch) would need radii of hundreds of meters at all times. They
stay a documented limit. The traces have no error estimates, so it is unknown whether gpsd's covers them.

## A wide GNSS bound on the wire

| option | slack on foot | result |
|---|---|---|
| A larger `gnss.accuracy_m` | 57 m | Rejected: all radios must share it, and it cannot follow gpsd's estimate. |
| The slack level, as released | 90 m | It multiplies the prediction bound too. |
| The slack level, with a new fix in every report | 54 m | No suppression: 181 B on `reference`, 434 B on `roster-100`. |
| A GNSS level of its own | 54 m, 60 m after a confirmation | Chosen: 130 B and 386 B. |

The bytes are for one hour with seed 1, with every simulated sample stating 47 m; the third row ran with
`suppression = 0`. With 5 m, the release sent 131 B and 345 B. The median radius on foot is 105 m in both
rows, against 60 m. The simulated error stayed at 5 m, so a receiver that wanders more will send more.

At level 0, the new flag has no measurable cost: `bitrate-10k` for 900 s on 20 seeds sent 189 B with it and
187 B without (standard deviation 33 B). Seed 1 alone had suggested a loss, with 220 B against 138 B.

The level took four bits that stored records had as 0, so old records keep their meaning.

## Time corrections

A step once had to end 60 s after every used time, and needed 20 s without a frame. Nonces need only
1 s. The table gives the last second after a correction by all radios at which any entry was not live:
16 radios over five hops, 15% loss, the worst of eight phases of the round.

| design | 3 s ahead | 18 s ahead | 3 s behind |
|---|---|---|---|
| Relay nothing until the old tracks are stale | over 60, by construction | over 60 | |
| Withhold only the old tracks, and ignore the neighbors' frames for any step up to 20 s | 63 | 73 | 54 |
| The same for backward steps only, which also keep the chain, the relay role and the verified clock | never | 55 | 62 |
| No step resets the relay role | never | 55 | never |

With the last design, 400 radios took 47, 64 and 57 s (one phase), and a chain of seven single links
took 0, 64 and 59 s. With the reset of the relay role, that chain took up to 300 s after a forward step.

An 18 s correction cost 24 s without reports, 5 s of them because the radios kept using the old time
until the fifth sample. They now stop at the second. The last second with an entry that was not live,
for 400 radios in a line of 10.5 km with 15% loss:

| frames stop at | phases tried | range | phases over 60 s | entries not live at 60 s, of 159,600 |
|---|---|---|---|---|
| The fifth sample | 6 | 55 to 68 | 5 | up to 392 |
| The first sample | 6 | 0 to 59 | 0 | 0 |
| The second sample | 15 | 0 to 72 | 4 | up to 74 |

The first sample was rejected, because one wrong sample or a frozen time would then cut a radio off.
What remains is the time that repairs take after all radios have missed a report.

Ignoring the neighbors for forward steps was wrong: one receiver that jumps ahead left the mesh, and its
map showed estimates for the wrong second. Receivers lack leap seconds but never have too many, so only
backward steps are shared in practice. Any other step ends the neighbors' veto with one frame that is
authentic under the new time.

Not built: keeping the mesh's time and relabelling the samples. It would keep a corrected radio visible
among uncorrected ones, but a mesh would stay on the wrong time after all receivers had corrected
themselves, and no restarted radio could join it.

## A shared error above 20 s

Radios that shared a time E seconds ahead cannot be live within 60 s of its correction. For E seconds
the true time repeats times that are in their nonces, in recorded frames and in stored tracks.

| option | why not |
|---|---|
| Step at once, with a random salt in each nonce | Recorded frames become authentic again, and tracks merge by time, so the old ones would win for E seconds. |
| An epoch in the nonce and in each track | All radios must agree on it, including those that never had the error or lost their storage. A fix's time would still decrease, which the `ordering` promise forbids. |
| Keep the mesh's time | See above: it never ends. |

So the lockout stays, and ends 1 s after the last used time. With E = 300 s, all maps were live after
333 to 360 s with 16 radios, and after 355 to 379 s with 400 (six phases each, 15% loss). Testing its
edges found four faults:

- A contradicted radio still sent its emergency notice in slots. Each such frame postponed the step of
  its sender and its receivers. It now sends flag frames only.
- The check against the stored time applied only to a boot's first accepted sample. A radio that booted
  with the wrong time and corrected it before it was verified stepped into the earlier boot's nonces.
- A restart forgot the step, and understated the ages of stored tracks by it. The radio's own record now holds it.
- A forwarded track from before the step had too small an age at radios that did not make the step. Such
  tracks are now withheld. Shifting their time instead is unsafe: a later renewal would apply to the
  shifted fix, and give another estimate than the subject's. An age offset in the anchor would deliver
  them, at the cost of a wire format change.
