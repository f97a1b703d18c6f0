# Gossip mode

## Problem

86 of 10,000 fault search seeds failed, most of them in flood mode. I had tuned that mode for hours
without measuring the one number that mattered: the share of frames that neighbors with less than
10 dB of margin received. In the failing seeds it was 0.12 to 0.2 for open slots and 0.02 to 0.06 for
requests and replies. 80 frames per cycle delivered about as much as 10 without collisions would. Relays
contended within two hops, but interference reaches two to four times the range. Lost frames then looked
like gaps, and more radios volunteered.

## Steps

Each row adds to the one above. The count is of failing seeds among 10001 to 20000, on which I also
tuned. [Guarantees](../docs/guarantees.md#known-violations) has the count on other seeds.

| design | failing seeds |
|---|---|
| Flood mode | 86 |
| One owner per slot in the whole roster, any radio forwards, one mode for all radios, the emergency flag in tracks | 34 |
| Oldest shared report first, renewals, a common congestion level, needs answered from the requester's base | 22 |
| Gossip and wider bounds only once entries are late | 28 |

The last row is a deliberate loss. Before it, any dispute near a restarted radio started gossip, and any
backlog raised the level to 4. `pauses.toml` and even `broken-limits.toml` then had a foot radius p95 of
400 to 1,000 m instead of about 105 m. I could not find a signal that separates the two cases: the age of
the radio's own pending updates was no better than the age of its entries.

Later cores failed 11, 27, 45 and 37 seeds, each on a new range of 10,000. The first of these preceded the
fixes for the camp and the flag under [wrong guesses](#wrong-guesses). Withholding a last known position
that may not be the newest trades `ordering` failures for `vanished` ones.

With gossip always on and no election, an hour of the reference workload had a live share of 1.00000 at
170 B/radio/min, and a foot radius of 78 / 208 m. The planned sweeps so save only a quarter of the
bytes, but halve the radius.

## Effects alone

I drew all factors at random for each run, 800 to 2,400 runs per experiment, on about 90 seeds that had
failed before. The effect is on the share of those runs that fail `rebuild` or `recovery`, in points, with
a standard error of about 1.3.

| factor | effect | kept |
|---|---|---|
| Requests at full power also get replies in contention slots | -10 | Yes |
| Slots of 0.5 instead of 0.25 bytes per radio | -7 | Yes |
| Slack level 3 for all, instead of each radio's own level | -11 | As the common level |
| Renewals | -2, and -4 for `vanished` | Yes |
| Sparse radios own more slots | -5 in two experiments, none in two others | Yes |
| Few claims during a backlog | -4 | Yes |
| A silent need is answered with a renewal instead of an anchor | -3 | Yes |
| Subscriptions during a backlog | +4 | No |
| Steps coded per subject in runs, and repeating earlier confirmations | None once renewals existed | No |
| A needy owner gives its next slots to its neighbors | None | No |
| The mode in uplinks, or announced in short slots | None | No |
| Random claims in each frame | None | Yes: see below |

## Wrong guesses

- **Oldest first alone made the live share worse:** 0.77 instead of 0.98 on seed 15650, although
  violations fell from 27,379 to 1,676. Once a subject's turn comes less often than every 45 s, its steps
  have expired, every update is an anchor, and the turn comes later still. Renewals and the common level
  end that state.
- **I expected renewals to be cheaper than steps.** They take 8 to 11 bits against 3. Their gain is that
  they never need a repair.
- **One slot in 400 starves a bridge.** Its sparseness never arrived, because its reports were not
  echoed under the backlog, and each new chain resets the attributes. A canyon's cold start took 92 s at
  p99. Letting every radio with an overdue update use idle slots cut that to 41 to 55 s, but raised the
  failures from 22 to 31 of 105 hard seeds: hidden radios collided. Only a lone relay that hears half of
  the roster may do so now. Keeping the sparseness in a new chain's anchor was worse (+4).
- **Small rosters elected needless relays during gossip,** because a missing backbone hash counted as a
  gap. The churn made entries stale when the sweeps resumed.

- **The fault search hid a regression in bytes.** A one-hour camp rose from 137 to 292 B/radio/min,
  because gossip never ended: claims spread too poorly for a plan, and each return to the sweeps failed.
  On four 25-minute runs, random claims in each frame cut 236 B to 177, and more slots for relays to 135.
  Neither had shown a gain on the failing seeds. Dispersed squads stayed in gossip because their lists
  still held resigned relays; a limit of 32 during gossip cut 213 B to 175.
- **The flag in the track looked sufficient,** so I stopped attaching raised notices to anchors, stopped the
  subject's repeats, and trusted an echo after a boot. The independent check lost or revived a flag
  through each of the three. They are reverted, and are tests now.

## Costs

Eight 14-hour runs of `lumen-ridge.toml`, before the bridge rule and the later changes: 118.4 against 118.0 B/radio/min,
with a standard error of 0.3 for the difference. One-hour reference runs rise from 128 to 133, because
the first 70 to 230 s are gossip.

## What remains

This is the state before the work in [gossip-reports.md](gossip-reports.md).

Most failing seeds have over 250 radios, and one of two causes:

- An observer at the edge of a crowd, on links of 3 to 5 dB, needs 2 KB of anchors. Only its few
  neighbors' slots reach it, and requests in contention slots collide. Listing all its needs first cut
  the violations on five of six such seeds, but not to zero.
- Hundreds of radios drive at random with a range of 600 m. The area then needs spatial reuse, which one
  owner per slot rules out.
