# A restarted radio shows a position although a neighbor has stated a newer one

**Found by** a model, in traces of fault search scenarios 310781 and 135249. **It is not fixed.**

**Cause.** A neighbor's query states the time of its track. During the catch-up, a newer time is ignored.

**Failed attempt.** If storage may be lost, a newer time voided earlier answers and half of the unanswered queries. 135249 fell from 4 `ordering` violations to 1 on three seeds, and 310781 did not improve.
`overlapping.toml`, which has no `ordering` violation, then had vanished entries on 3 of 11 seeds instead of about 1 of 24: the withheld tracks were superseded, but the radio's own query rarely won a slot.
Protecting that query from cancellation by overheard ones left 2 of 10.

**Test.** `ExpectedFailureOrderingTest.NoPositionMovesBackAfterAMassRestartOnAnOverloadedChannel`.

## What remains of `ordering`

On two seeds of 310781, the 492 violations divide as follows. Overload is not their main cause: the radios disperse at speed.

| the holder | violations | why no rule helps |
|---|---|---|
| Was out of range at the release, and got the position less than 20 s before | 296 | It got the position as it left, or afterwards |
| Was out of range, and got it earlier | 126 | It was a neighbor for 60 s, but got the position at an unknown point of its departure; not traced further |
| Was in range, and got it less than 20 s before | 19 | 57% of the frames are lost |
| Was in range, and held it for longer | 51 | One could: the traced ones had no steady neighbor, or a match from equally old storage |

**Failed attempts.** With loss bursts of 60 s, 25 of 200 seeds violate `ordering`. The last column counts ordinary fault search seeds of up to 30 radios that newly fail with vanished entries.

| rule | seeds of 200 | newly failing |
|---|---|---|
| Without a steady neighbor, withhold tracks that are known to be superseded | 24; on 310781, 317 violations instead of 322 | 1 of 2,549 |
| Until an echo, any neighbor of the last three rounds counts as steady | 18 | 2 more |
| Until an echo, any neighbor since the boot counts as steady | 15 | 3 more |
| Never release for lack of a steady neighbor | 0 | 4 of 385, for up to 600 s |

The last rule would be right for a radio that knows that its storage is a backup. `Platform::has_original_storage` does not tell that: it is also false after a power loss, an upgrade or a copy of intact state.
The simulator does not implement it, because the protocol must not rely on telling a backup from current storage.

**Under a collapse,** a track from another radio's old storage counts as the newer one, while the subjects' new anchors have yet to arrive. Seed 42000181 shows it: 274 radios restart with old storage after a mass clear.
Withholding during each backlog changed its `ordering` violations on two seeds from 2,160 to 2,436, and doing so only while entries still become live to 1,796. Both rules doubled the vanished entries.
