# Opening the state of the removed protocols

## Problem

The header of `state.bin` names the protocol and four *track parameters*: the two factors of the drift period, the error bound and the velocity delay.
A radio refused any difference, and the records' checksums are seeded with the same four. `slotted` had other defaults from about 460 radios on (1,000 radios: a
30 s round and 26.85 m, against 28 s and 28 m), and users could set all four under `[protocol.slotted]`. So accepting the old name alone would have opened such a file
with every record invalid: no flags, no last known positions and no reserved time.

## Options

| option | result |
|---|---|
| Accept the name, and have users repeat the old defaults as settings | Not built. The values were derived, so nobody knows them, and all radios would keep a round that suits a deleted protocol |
| Run with the parameters that the header states | Not built. They are part of the frame key, so a radio with an empty directory could not join the others |
| Store the parameters per record | Not built. Tracks travel as anchors, so the wire format would need them too |
| Convert at the start, like a key change | Chosen. That path is already atomic, and works on a full disk |

## The conversion

A stored track bounds the true position at its last report: within the slack of the prediction for that time. The conversion keeps the fix and both times,
rescales the drift to the new period, and takes the lowest slack level that covers the old slack plus the distance between the two predictions.
It reads no other state, so radios that held the same track still hold the same one, and the reconciler sees no difference.
If even level 15 is too small, the track goes back to its fix, whose slack depends on no track parameter.

The round is not in the header, and the delayed prediction depends on it. At a report it is the same for every divisor of the time since the fix, so the conversion uses one of those.

Old report times do not fall on the new slots. A digest cannot carry such an anchor, because it counts times in rounds; exchange frames state them in seconds, and do.
Nonces need no conversion: the reserved time is in seconds and covers any slot layout, and the wire version is part of the frame key.

## Checks

- Over 255 tracks for each of four changes of the settings, the converted radius is from 1 to 1.5 times the earlier one. Only tracks from slack level 11 on went back to their fix.
- Five real processes of commit f511c51 were upgraded one by one, after one of them had raised its flag and died: with `slotted` and a roster of 1,000,
  `coded` and 400, and `ridgeline` and 40. The flag showed at once, and the last known position 116 s after the start, also on a radio with an empty directory.
  While the versions were mixed, both sides raised the alarm about differing settings, and raises and clears crossed in both directions.
