# Unfinished fixes for wrong answers

These commits are in the history, but none is in the tree. Apply them with `git cherry-pick`; a merge does
nothing. None has passed `.ci/run` or an independent check.

| commits | content | missing |
|---|---|---|
| `cffa22a` | `NodeStatus` and the transceiver parameters | `FieldsAre` in `scenario_test.cpp` needs the four new fields |
| `7bfc566`, `1a440cd`, `b7a0181`, `115b3e0` | A 32 KiB limit on HTTP requests, Cursor on Target timing, a verdict over everyone | Their own tests and lint pass. Sanitizers, cluster tests and the scorer's timing were not run |
| `0889745` | Receiver error bounds, device selection, pulse filter, clock corrections | It understates ages after a backward step until `MapView` calls `get_age_margin_us` and `MeshNode` calls `may_relay`. `/health`, docs and clock tests |
| `daa756c` | Carrier-sense delay, RSSI error, preamble lock | It fails 9 of 619 tests, among them both `LargeRosterTest` cases and `overlapping`. `compute_digest` omits defaults, so new physics defaults would rescore old cluster records |
| `8537873` | Views under slow or full storage, the definition of a connected neighbor, real-process assertions on `recovered` | It calls `get_age_margin_us` of `0889745`. A fix shown without a sync can be followed by an older last known position. The 20 IOPS case, sanitizers |
| `d6b4c68` | A failed experiment: neighbors answer queries in their uplinks | Do not apply. No `ordering` violation on 120 seeds of `overlapping.toml`, but about 1,900 vanished entries per seed |
| `a358bdd` | `own_status` in the view JSON | Only one field is filled, so the others are wrong |

## Causes found by reading, not yet tested

| fault | cause |
|---|---|
| An old request cancels an emergency | `handle_boot` reloads a provisional notice, and `stamp_own_notice` gives it the current time |
| A rapid raise is lost at a restart | A second request within a second stays only in `unstamped_emergency_` |
| An unsynced flag is shown as set | `MapView::get_view` reads flags from the table |
| A flag is never sent | Sending needs a verified clock, and a radio without time never listens |
| A Clear takes effect after its timeout | The request has no deadline that the node thread checks |
| A tap opens the wrong person | `#findRadio` takes the nearest center, not the topmost symbol |
| "Crew 12" finds other crews | `searchRoster` matches each word in any field, the radio number included |
| 10,137 m reads "11 km" | `formatDistance` rounds up, which only radii need |
