# Energy budget from the measured charge

## Problem

The guard computed `pro rata + lead - (1 - charge)`, and stopped listening and reporting when that was
negative. A radio that started at 98% was therefore silent for 26 minutes, and at 80% for 8 hours, also
in an emergency. The simulator could not show it: every battery started full, and an empty one kept working.

## Options

| option | result |
|---|---|
| Grant the 1% lead anew at each boot | Rejected by calculation. A relay may draw 220 mW above listening and only 41 mW is spare, so a crash loop exceeds the budget |
| Grant no lead at a boot | Rejected by calculation. A radio saves 2.6e-6 of its battery per second, so after a restart nothing is relayed for 150 s, and nobody is fit to be a relay for 38 minutes |
| Store the starting charge | Rejected. It needs a new record, and one of the rules above when storage is lost |
| A low radio never relays | Rejected. If all radios start at 80%, none forwards a position or a flag |
| Count from the provisioned `initial_charge`, and start a new budget if the first reading is below what the guard could have left | Chosen. It has no state, and a crash loop gains nothing |

Two questions were one number before, and are now separate. *How fast* a radio may spend is the pro rata
budget. *Whether it should* is the charge that listening alone would leave at the end of the shift. Only the
first refuses frames. The second makes the radio unfit in the election, which already hands the role to
a neighbor if there is one.

Duty-cycled listening is gone. It only ever ran under budgets in which the map could not work, and those are now
refused with their numbers.

## Measurements

Reference workload, seed 1, with the same `budget.initial_charge` in all 400 radios, before the carrier-sense delay was modeled:

| initial charge | duration | B/radio/min | live share | lowest battery | violations |
|---|---|---|---|---|---|
| 1.0 | 1 h | 131.3 | 1.0000 | 0.946 | 0 |
| 0.9 | 1 h | 131.3 | 1.0000 | 0.846 | 0 |
| 0.8, all low | 1 h | 130.8 | 1.0000 | 0.748 | 0 |
| 0.3, all low | 1 h | 130.8 | 1.0000 | 0.248 | 0 |
| 1.0 | 14 h | 117.2 | 1.0000 | 0.304 | 0 |
| 0.8, all low | 14 h | 118.5 | 1.0000 | 0.110 | 0 |

I expected a mesh of only low radios to churn through its relays. It does not on this workload. The condition suite on
seed 1 gave the same table as before the change.

## Left open

A radio whose battery never had the provisioned charge gets a new lead at each boot. It is then limited by the
airtime budget, by its unfitness once it is low, and by the last 1% that it keeps for itself.

## Other settings that cannot work

`quick.toml` was run with extreme values of one key at a time.

| setting | result before | now |
|---|---|---|
| `bitrate_bps` 100 to 800, `time_error_us` 100,000, `cycle_s` 100, `shard_count` 32, `first_fix_s` 106 or more | 833 to 1,178,450 `rebuild` violations | Refused: the first fix and one round exceed 120 s |
| `airtime` 0.0001 and 0.0005 | 1,178,450 and 188,597 | Refused: the token bucket cannot hold a flag frame |
| `airtime` 0.0011 and 0.003 | 106,765 and 5,845 | Run: what relays need depends on the topology |
| `bitrate_bps` 1,200, `cycle_s` 30 | No violation, 65% live | Run: a round above 60 s misses the accuracy contract, but need not break a promise |
