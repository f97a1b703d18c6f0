# A radio that was away never got a missing person's final position

**Found by** a model as tester, on real processes, with both protocols and without any storage loss.

**Symptom.** An observer was cut off or paused while a person walked on, raised their flag and died. After its return it showed the emergency at the earlier position, or without
one, although its neighbors held the final one. With `slotted`, the same happened to a radio that restarted within a crew that was cut off. The scorer [had no check](scorer-missed-outdated-positions.md) for it.

**Cause.** Queries for last known positions skipped each subject that had reported since the observer's boot, and other requests reach back only three rounds. With `slotted`, a radio
that ran since the incident's start never queried, and four witnesses that had answered kept their places for good.

**Fix.** Any subject that has been silent for 60 s can be queried. `SilenceTracker` triggers that when another subject reports again, which shows that contact has been regained. `slotted` has no relay
comparison, so it also asks when a subject falls silent. Both wait for the end of a backlog, and one round, in which the living subjects of a healed partition resume.

**Test.** `FinalPositionTest`. In the tester's simulations the position arrives 6 to 52 s after the return.

**Cost.** No query is sent while no subject is silent. With `slotted`, all 400 radios at first queried when 40 restarted, and one of six seeds of each restart scenario
then missed `rebuild`. About eight radios per neighborhood now do. Bytes per radio per minute with `slotted`, on seeds 9001 to 9006:

| scenario | before | all query | eight query |
|---|---|---|---|
| `restart-kept` | 199 | 239 | 200 |
| `restart-old` | 200 | 266 | 254 |
| `restart-empty` | 201 | 262 | 258 |

The first column also precedes other fixes. The remaining increase and the following one [were fixed later](comparisons-filled-the-channel.md).

Over ridges, where many subjects are out of reach, the default protocol pays most. On seed 502 at a 5 ms lead, the hour of `ridges-c` went from 497 B at e92e69d
to 925 B at 866fe83, and its median foot radius from 228 to 394 m. That range has this fix and three others. At d232639, `ridges-a`, `-b` and `-c` cost 828, 674 and 866 B,
against 503, 413 and 497 B at 013f003, with median radii of 1,007, 90 and 972 m against 492, 75 and 228 m. No promise is broken in these runs.
