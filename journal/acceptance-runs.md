# Acceptance runs of a deployment and of an evacuation

A model that had written none of this code followed the manual with the Debian package, which `dpkg` had installed under a private root. It used real `radio` and `medium` processes on loopback, and the pages in headless Chromium at
1280 x 800, 375 x 553 and 320 x 568. It read the code to choose faults. No person, phone or radio hardware took part.

The first pass ran commit 6108c66c with 33 radios. The same model then made the fixes below, and repeated both paths with 82 radios, except for the immediate key change and the device that changes hands. So nobody else has tested the fixes.

## What was wrong

| steps | result | fix |
|---|---|---|
| Start bundles with and without `--gpsd`. | Equal fingerprints, but a `gnss.latency_ms` of 1,000 against 0, which no later run of `provision` can change. Seen in the log. | A bundle's limits always allow for gpsd. |
| Give a running radio a bundle with a scheduled key change. | Its open pages reloaded, although the alarm needs a tap after each load. | The page identifies the incident by its first key. |
| Raise an emergency while the post is indoors. | "The command post seems out of reach", for good: a post without a fix is never live. | "It may not have reached the command post". |
| Raise on a radio that missed a key change. | "Has reached nobody", while its neighbor showed the emergency. A lost echo or a restart gives the same. | "May have reached nobody". |
| Retire a number, and give its crew an order. | "This order does not address 1 person in the crew now", about the retired number. | One rule tells who counts toward a crew. |
| Open a roll call or a zone. | "7 of 9" for a crew of eight, and "2 of 40" for two late radios. | The same. |
| Replay an order. | "Not yet delivered", which the post cannot know. | "Without a receipt", as on the live page. |
| Two members of one crew raise an emergency. | On a desktop, both were "Manzanita Hot…". | A card is as wide as its name. |
| Open a roll call or the history on a phone, with four emergencies and a zone alert. | No row was in view. | The panel keeps 200 pixels, and the emergencies scroll. |
| Open the history on that phone. This was found in the second pass. | The replay zoomed out to a scale of 30 km. | A low map has less padding. It has no test. |
| `cycle_s = 5.5` | It ran as 5. | An error. A stored bundle gets the value that was in effect, and its state is converted. |

A browser test also hung once under load. My first reproduction, with 84 trails after a restart, refuted the suspected cause: none began within 10 s of the recording's start.
With `keyframe_rounds = 1`, 30 of 60 began in its first second, which the test's `>` excluded.

## A post that loses its storage in a partition

Among radios that lack its orders, such a post cannot tell its situation from the first day. So no wait helps, and its new order can take the slot of an active one.

| option | why not |
|---|---|
| Refuse orders without a majority | The people beside the post would get no evacuation. |
| Give the new order a low key, and repeat it if it loses | The first day's orders would have low keys too, and addressees would see "Withdrawn" in between. |
| Let a holder of the displaced order give it a greater key | The new key has also erased any cancellation, so an old order could return. |
| Borrow an unused command index | It can collide with a second post that has its storage, which is safe today. |
| **Prefer three slots with a quorum, and the other three without** | Chosen. It changes no format, and refuses nothing. |

Only the options' logic was compared. With three orders on each side, 19 of 20 draws used to lose one; now none does. If the earlier order lacked a quorum too, the odds of a collision double, to one in three for each pair.
On real processes, two evacuations survived the loss of the storage of the post and its six neighbors, three new orders, and the merge.
The simulator passes no quorum, so the fault search does not cover this rule.

## What held

| subject | tried |
|---|---|
| Files | 159 variants of the crew table, the scenario, the points and the perimeter. None was misread silently. 34 later tables and options gave the right difference or an error with its cause. |
| People | A late crew with an open page, a retired radio, a device that changed hands with its flag raised, and crews off shift and released. No name was wrong. |
| Keys | A scheduled change that three radios missed, one of them with only the roster file. They were warned before it, and their emergency and orders passed within 30 s of their bundles. An immediate change kept all flags and orders. |
| Settings | Three crews with another `cycle_s`, `gnss.time_error_us` or start. All sides named the radios and the setting, and the post had all three emergencies. |
| Receivers | Every fifth fix late, a fix every 2 or 3 s, an indoor post, and the three kinds. A passenger of a helicopter was outside the radius for 1 s. A receiver that drifts by 1 m/s still puts its person outside the radius, as [listed](../docs/known-issues.md#positions-and-ages). |
| Evacuation | A drawn and a loaded zone, orders to a zone, a crew, a division and everyone, replacements, acknowledged emergencies, trails and exports. Radios were paused, killed, emptied and partitioned, and so was the post, except for a pause. |
| Simulations | 14 days with seed 5: no violation, and the last four days had 0.98 times the bytes of the first four. `scenarios/orders.toml` with seed 7733: a p99 of 3 s to the radios, and 36 s for the receipts. |

Two devices with one number were not run: one medium refuses the second. The verdict of the 14 days is red, because the simulator counts people off shift as lost.

## Time at 2,000 and 6,000 people

Single runs on a machine with a load of 50 to 260 on 32 cores, so these are upper bounds. Four radios of each roster ran, and the page got a synthetic view of all, with three danger zones and three orders.

| step | 2,000 | 6,000 |
|---|---|---|
| `provision`: first run / difference / `--force` | 1.3 / 0.3 / 2.3 s | 1.5 / 1.0 / 7.8 s, of which 1.6 s on the processor |
| Start of a radio | 0.1 s | 0.15 s |
| From a new roster file to the page | 2.4 s | 3.1 s |
| HTTP: zone status / order to a zone / roll call | 11 / 5 / 2 ms | 13 / 7 / 6 ms |
| Page: load / open a roll call / open the history | 2.0 / 0.3 / 0.4 s | 3.1 / 0.2 / 0.3 s |
| Page: open a zone, two runs | 0.1 and 0.2 s | 0.2 and 2.7 s |
| Page: processor while idle | 10 to 16% | 20 to 25% |
| History of two days, cold: a crew's trail / a replay / the events | | 94 / 103 / 550 ms |
| The view that each page requests every second | 651 kB | 1,929 kB |
| The same, deflated at level 1 | 102 kB in 3 ms | 302 kB in 10 ms |
| At level 6 | 77 kB in 11 ms | 226 kB in 33 ms |

The worst gap was the view: 15 Mbit/s for each phone on the post's wireless network, which loopback hides. Level 1 is used, because one thread also serves the emergency button. The last three rows are from a synthetic view in the API's format.
