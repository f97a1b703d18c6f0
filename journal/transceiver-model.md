# Transceiver model

## Problem

The channel sensed a carrier at once, measured signal strength exactly, and captured a stronger frame whenever it
started. The protocol relied on all three.

## Model

A frame above the sensitivity locks every receiver that listens from its start, even one that was busy with another frame
then. A real receiver would miss that frame and be free for the next, so chains of overlapping frames are pessimistic here.

With a delay, the closed form of non-persistent CSMA has two parameters: the carrier appears after the turnaround plus
`carrier_sense_us`, and ends after the turnaround alone.

## Protocol changes

| failure | cause | change |
|---|---|---|
| Deputies collided with their relay. | A turn was shorter than the detection. | `turn_ms` includes `carrier_sense_us`. |
| A team sent two frames in one slot. | A member sensed only in its own turn, after a short frame had ended. | Without listen-before-talk, it senses in each earlier turn. |
| First anchors of a large roster were lost. | A centered uplink overlapped both neighbors, and the earlier one locked the receiver. | Slots form pairs, so a frame overlaps at most one other. |
| Restarted radios refilled their maps too slowly. | A starved request ignored the carrier, so its peer was locked. | It takes the first turn of an idle slot. |

## Options tried

The workload of `LargeRosterTest.TwoThousandRadiosKeepEveryPromiseThroughHundredRestarts`, one run per seed. Runs
diverge, so only patterns over several seeds count.

| variant | `rebuild` violations of seeds 1, 2, 4 and 5 | kept |
|---|---|---|
| Ideal transceiver | 0, 0, 0, not run | |
| Default transceiver, longer turns only | 1,809; 2,708,960; 10,585; not run | |
| Sensing in each turn, and pairs | 1,132; 48,249; 21,876; 412 | Yes |
| The same with `late_capture` | 10,603; 18,265; 0; not run | |
| The same without the RSSI noise | 17,513; 11,551; 14,011; not run | |
| The same without the RSSI bias | 29,465; 7,282; 1,929; not run | |
| Margins less one standard deviation of the RSSI error | 17,171; 10,315; 0; not run | No: about three more relays |
| Starved requests only in every fifth slot | 900; 95,085; 120,497; 34,201 | No |
| Replies too | 2,256; 291,252; 1,468,989; 742 | No |
| All bulk requests in the first turn | 4,866; not run; not run; 5,209 | No |
| **Starved requests in the first turn of an idle slot** | 0; 62,043; 107,220; 0 | Yes |

## Remaining gap

A cold start of 2,000 radios fills the channel, and each of the three effects takes some capacity. The lock alone loses
about 15% of the strong frames in the contention slots, 4% of the strong uplinks and 1% of the strong sweep frames. The test's
seed passes, but two of four seeds break `rebuild`, which the ideal transceiver kept. Seeds 1 and 5 were used to choose the last change.

## Cluster records

Scoring recomputes the links, and the deployment digest covers only the stated keys. A digest over all resolved values
would refuse old records whenever a key is added. So the record version identifies the defaults, `former_defaults` lists
the old ones, and a test pins those of the current version.
