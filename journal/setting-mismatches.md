# Radios with one key and different settings

## The problem

The frame key depends on the settings, so a radio with a wrong one refuses every frame of the others. A crew with one wrong value still hears itself.
On e62bc52, three crews of four among 48 real processes differed in the protocol, `gnss.time_error_us` and the start. They were on no other map,
and each `/health` said 200. The crew whose start was an hour off saw its emergency as `echoed`, and the command post never got it.

The aims were: both sides name the radios and the setting, flags cross, a recording or another key raises nothing, and radios that agree send no extra byte.

## Options

Those without figures were rejected on paper.

| question | option | result |
|---|---|---|
| When to compare | A periodic frame with a hash of the settings | Costs bytes in every incident, and changes every seeded result |
| | Trial decryption under likely wrong settings | Cannot cover a continuous value, such as the origin |
| | **After an excess of refused frames** | No bytes while radios agree. Another key and a wrong GNSS time look the same, and cost a few frames |
| How flags cross | Flag frames under a key without the start | A recording from another incident raises a flag, and times are relative to different starts |
| | A second codec for each learned start | A cipher allocates at construction, and the layout is tied to the wire version |
| | **Notices in Unix time, in the comparison's own frames** | Merged into the table, they are stored and spread like any other |
| Freshness | GNSS time alone | A crew without GNSS could not deliver a raise |
| | A challenge alone | One round trip for each receiver |
| | **A clock that is GNSS time or else random, and is repeated by the peer** | One rule for both cases |
| What is stated | The whole profile | About 50 values for each group at each radio that relays it |
| | **"These radios have this value for setting i"** | Any receiver compares it with its own, so one record serves the other side, third groups and relays. One-byte hashes find i |
| When a request is `echoed` | Receipts for each subject and group | State for each subject, and a second flood |
| | **Each group states a hash of its raised flags** | 2 bytes, which the relays carry anyway |

## What failed

- **One threshold for refusals.** The model delivers 1% of the *lost* frames corrupted, so at 90% loss about 9% of the delivered ones are refused.
  In `faults/loss-90.toml` radios asked for 1,143 announcements. With higher limits while a radio receives under half its usual rate, they ask for none.
  `coded` sends more under loss, which hides that drop: it asks for 2 there, and for 181 in `faults/overlapping.toml` (204 before).
- **Resetting the evidence after an announcement.** Two lone radios need a minute for four refusals, so one lost answer left them unaware at 150 s, in 1 of 24 seeds. The scores now stay.
- **Answering at most every 15 s.** After a lost answer, the sender's repetitions at 5 and 10 s got none, and `echoed` took over 60 s. A repeated notice now gets one.
- **Only lowering `echoed`.** A single wrong radio has no neighbor that echoes, so it showed `sent` while every map had its flag.

## Results

In the tests' mesh with `coded` at 15% loss, four radios have a start an hour off. Each row is three seeds. Bytes are payload bytes of the whole mesh.

| radios | first alarm | alarm on all | profile bytes per minute | raise at the far end | `echoed` | all alarms end after the fix |
|---|---|---|---|---|---|---|
| 400 within 1.6 km | 8 s | 19 to 21 s | 1,305 to 1,699 | 5 s | 6 to 8 s | 32 to 57 s |
| 100 along 13 km | 10 to 13 s | 30 to 32 s | 1,665 to 1,691 | 5 to 8 s | 5 to 8 s | 39 to 47 s |
| 100 within 1.6 km, the crew restarted at 100 s | 6 to 8 s | 13 to 18 s | 1,344 to 1,397 | 5 to 6 s | 6 to 8 s | 37 to 39 s |

No radio lost its alarm in the five minutes of each run that were checked. The bytes take about 1% of the channel, whatever the roster.
`echoed` can precede the far end: it means that the other group holds the flag.

In the case with 48 real processes, the four radios that were queried, one of each group, fail `/health` with the setting and the radios, and each has all three emergencies.

With the default protocol, no radio asks for an announcement in the 15 scenarios of `scenarios/faults`, nor in the first 400 s of seven of `scenarios/suite`.
The exchange then draws no random number, so those results are unchanged.

## Open

A radio without GNSS time since its boot refuses all slotted frames, also when it agrees. Counting those would cost bytes in every outage, so they count only while its own raise is unconfirmed.
