# An honest channel

## Problem

Loss depended on neither a frame's length nor its margin, all radios were equal, and the band belonged to the mesh.
Semtech states FSK sensitivity at 0.1% of bit errors, at which 88% of the longest frames fail; the model delivered them all.
Coded gossip sends longer frames than the layers before it, so tuning it on that model would have rewarded the wrong things.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| The bit error curve | The noncoherent curve, shifted through one datasheet point | An absolute curve needs a noise figure and a receiver bandwidth, and then contradicts `sensitivity_dbm` |
| LoRa's curve | A normal approximation, within 0.2 dB of the exact integral | The integral needs hundreds of Bessel functions per value, and each shard of the simulator builds its own channel |
| Reception below the sensitivity | None, as before | It would add links, and so ease the model |
| Interference during part of a frame | Its peak counts throughout | Integration by segment is exact, but costs the default path |
| The outcome of a bit error | `link_loss` | A new outcome changes the counters in cluster records |
| Carriers | Undecodable frames, cut at each whole second | A separate noise term would repeat the logic of interference and carrier sense |
| A second incident | The mesh's own frames, delayed and displaced, with wrong tags | Random traffic lacks the slot timing and the valid headers. Radios of the same roster under another key never share a slot. A second set of nodes would double the cost, and the processes of a cluster |
| A deaf radio in the scorer | Still a subject, over one one-way link | Dropping its links hides the case that matters, a person who is heard but on no map. Fully directed paths would require relaying by radios that cannot learn who hears them |
| The hourly duty cycle | The existing token bucket, with the lower rate and depth | Counting the last hour needs storage that survives a restart. The bucket is empty at boot, and costs 5% of the allowance |

A wrong guess: an aircraft is a radio on a tall mast. The gain of a mast is limited to the diffraction loss of level ground, so a radio
3,000 m up and 100 m away was 13.4 dB weaker than in free space. The test against free space found it. Airborne links now have their own rule.

## Cost of each effect

`suite/reference.toml`, 1,200 s, seed 1, `--protocol coded` at commit fcfcd1e. B is bytes per radio per minute. No run broke a promise.

| channel | B | foot radius p95 (m) | worst map's live share |
|---|---|---|---|
| Default | 134 | 101 | 1.0000 |
| `bit_error_rate = 0.001` | 135 | 101 | 1.0000 |
| `mid_frame_fades` | 136 | 101 | 1.0000 |
| `carrier_miss = 0.05` | 138 | 101 | 1.0000 |
| Spreads of 2 dB, `noise_rise_db = 4` | 156 | 102 | 0.9998 |
| All four | 162 | 104 | 0.9986 |
| All four, `hourly_airtime = 0.01` | 162 | 104 | 0.9999 |
| All four, and from 300 s: 20 deaf radios | 190 | 105 | 1.0000 |
| One stuck transmitter | 229 | 117 | 0.9981 |
| A 14 dBm carrier on the perimeter | 240 | 115 | 0.9888 |
| A 30 dBm carrier there, 10% of the time | 165 | 105 | 0.9999 |
| A second incident of 100 radios, 3 km north | 167 | 105 | 1.0000 |
| Two radios 300 m up | 159 | 102 | 1.0000 |

We expected the length of frames to matter most, and it costs 1 to 2 bytes. Unequal radios cost 22; they also lower the mean margin by 2 dB.
The default protocol of that commit goes from 134 to 224 bytes with all four.

With all effects off, the report of 1,200 s of `lumen-ridge.toml` is the same byte for byte. It takes 12.0 s before and 12.2 s after on one
thread (medians of five alternating runs on an idle machine; ranges 11.5 to 12.3 s and 11.4 to 12.5 s).
With 24 real processes under the LoRa profile and all five faults, `cluster` scored the same 33,659 entries as `simulate`, at 283 bytes against 295.

## What the fault search found

`coded` failed 27 of the 150 seeds from 1,000,000,000, against 18 of the 150 from 10,000,000. Only the first range has `rebuild` violations, in 11 seeds:

| seeds | cause, by removing faults and effects |
|---|---|
| 7 | A deaf or jammed receiver. The reduced case: a radio that hears nothing after its boot never verifies its clock, and so never reports |
| 1 (1,000,000,051) | Fades of 10 ms. A link with 15% `loss` is scored, but loses 87% of the longest frames |
| 2 (1,000,000,010 and 031) | The effects alone, with 30% and 100% of carriers missed |
| 1 (1,000,000,016) | 30% loss in 2 s bursts; it fails without the new effects too |
