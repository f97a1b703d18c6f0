# Coded gossip with a mostly absent roster

## The problem

`MostlyAbsentRosterTest.TwelveRadiosStayLiveOverFiveHops` requires a live share of 0.99. Coded gossip had 0.91 on a channel that was
nearly idle: the twelve radios sent 850 bytes per minute together, against 4,400 with the relay protocol. The same radios with a roster of 12 were always live.

There were two causes. The urgency's weights and waits were scaled by the provisioned roster, so each hop waited as if 700 radios
shared the channel. And a loss went unnoticed: with so few reports a digest lists them and has no bitmap, so only the subject's next
report revealed the gap. In a round of 28 s, the entry is then 56 s old before the repair starts.

## Changes

Radios stand at six sites, 1,700 m apart, with 15% loss. Each cell has the range of the live share over four seeds of 900 s, and
the mean bytes per minute of all radios together. These seeds were also used to choose the delay.

| protocol | 12 of 700 | 6 of 700 | 12 of 400 | 12 of 12 |
|---|---|---|---|---|
| Relays (e62bc52) | 1.000; 4,340 | 0.989 to 0.999; 3,640 | 0.997 to 1.000; 4,530 | 1.000; 3,480 |
| Coded gossip | 0.909 to 0.918; 840 | 0.741 to 0.814; 500 | 0.984 to 0.991; 1,520 | 1.000; 2,610 |
| Scaled by the radios that report | 0.983 to 0.992; 950 | 0.915 to 0.957; 620 | 0.999 to 1.000; 1,770 | |
| And a request after 10 s + 0.075 s per radio | 0.998 to 0.999; 960 | 0.970 to 0.993; 760 | 1.000; 1,850 | 1.000; 2,650 |
| Or after 6 s + 0.15 s per radio (chosen) | 0.998 to 0.999; 1,030 | 0.965 to 0.993; 800 | 1.000; 1,920 | 1.000; 2,640 |

The chosen delay exceeds a round of 15 s from 60 radios on, and one of 28 s from 147, so full rosters of that size are unchanged. With it,
16 radios over five hops were live within 60 s of a leap correction in all 32 phases, where two had failed.

With 400 of 2,000 radios running, the steady traffic rises from 19.3 to 22.6 bytes per provisioned radio and minute, and the 95th
percentile of the radius on foot falls from 593 to 418 m (one run of 600 s).

## Not done

- The count of *live* subjects would react faster, but it falls in a backlog, which would then lower the thresholds.
- A single chain of six is still less live than with relays, and the 95th percentile of the radius of 12 in 700 is about 530 m against 280.
  The lower byte count shows that there is room. A bitmap over only the subjects that report would give feedback without a request.
