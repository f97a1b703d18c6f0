# Hardware profiles

## Problem

The default radio, 1 W at 20 kbit/s on one narrow channel, is not allowed in the 902 to 928 MHz band without hopping, and no SX1262 reaches that power.
LoRa could be described only by a bit rate and an overhead, although its airtime rises in steps of 3.5 bytes or more.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| LoRa airtime | The exact steps in `get_airtime_us`, with `get_payload_capacity` as the only inverse | A line through the mean lets a frame overrun its slot. A line above all steps counts 18 bytes of overhead instead of 16 |
| A key that contradicts a profile | It replaces the profile's value, except for the modulation | Allowing any key: a generated scenario states all defaults, so a profile would change almost nothing in it, silently |
| GFSK's region | `eu-869` | `us-915` needs hopping below 500 kHz, which the protocol does not do |
| The margin of `plan` | It includes the weaker direction of unequal radios: 13.2 dB under a profile | The earlier 9.6 dB covers shadowing only |
| The narrowband sensitivity | Converted from 1% to 0.1% of bit errors, which is 2 dB | See below |

The narrowband maker states its sensitivity at 1% of bit errors. Taken as it is, a link with the 3 dB that the scorer requires loses 35% of the
longest frames to bit errors, and the protocol reads its signal strength as 2 dB better than on the other radios. `coded` then had 229 bytes and
19,910 `rebuild` violations in 900 s. With the same curve stated at 0.1%, it had 193 bytes and 1,067. The scored share was 86.7% in both.

The SX1262's own co-channel rejection for LoRa is stated for a tone, not for another LoRa frame, so `capture_db = 6` is an assumption.
No datasheet was available for the power and the timing of a narrowband handheld.

## Results

`suite/reference.toml`, 900 s, seed 1, at commit 0476bf7 with the profiles. Bytes per radio per minute:

| profile | `ridgeline` | `coded` | of which, for `coded` |
|---|---|---|---|
| `sx1262-lora` | 266 | 213 | 82 of frame overhead, 20 of tags |
| `sx1262-gfsk` | 649 | 284 | 126 of reports and 69 of control, at a range of 1,477 m |
| `narrowband-9600`, at 1% of bit errors | 429 | 229 | 72 of control; both protocols break `rebuild` |

On LoRa, a frame costs 20 bytes before its first report, so the way to 160 bytes is fewer frames.
