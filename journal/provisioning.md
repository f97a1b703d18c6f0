# Provisioning

## Problem

An incident took one command line per radio, and six values in them had to agree. A changed crew table renumbered 359 of 360 radios,
because the simulator draws the numbers at random, and every stored state was then refused. Two devices with one number raised no alarm.

## Who has a number

Names are not sent on air, so a radio with an old roster cannot learn that a number has changed hands.

| option | result |
|---|---|
| Reuse a released number after a waiting time | Last known positions and flags never expire, and a roster can be any age. Some map shows the old name on the new person. |
| A generation counter per number, on air | Sound, but it changes the wire format, the storage and the TAK uids for a rare event. |
| **Never reuse a number** | Sound for every reader without any change to them. It costs spares. |

- A replacement gets a new number too, since a "broken" radio can come back on.
- Spare numbers have no bundle. With one, a spare can be handed out unrecorded and then be issued to the next crew.
- A smaller head count does not say who left. Releasing the last member would hide the silence of someone on the line, so the command asks.
- Wrong guess: the first version gave names that were added later to the radios in list order. A model that tested it sorted the names in a spreadsheet
  and got four wrong ones. It also found that `--rename` hit a namesake in another crew. A renaming now applies only where the new table lists the new name instead of the old.
- The mirror case, a table without its `Members` column, released everyone and used up the spares. It is refused too.
- The key under which points match (`dp 1` is `DP-1`) would let `Engine 12` inherit the numbers of `Engine 1-2`. Plain ASCII case folding was too strict:
  NFD and a curly apostrophe made a new person. The key is now utf8proc's NFKC case folding, with its mapping of typographic punctuation.

Of 63 saved forms of a crew table, 33 gave the clean result, 13 changed a text on purpose, 12 were refused with the cell and the cause, 2 warned of an unknown kind,
and 3 kept the user's spelling of a name. Of 28 forms of the incident file, 21 gave the clean result and 7 were refused with the line.

## Reload

| option | result |
|---|---|
| SIGHUP | It has a documented default action, and reports no error to the user. |
| An HTTP request | A read from a hanging disk would block the thread that takes emergencies. |
| **Poll the files on a detached thread** | Copying the file is the whole step. It took 1.3 s with 3,001 numbers. |

A half-copied CSV file can turn `Crew #12` into `Crew #1`, and nothing binds it to an incident. So only the authenticated formats reload, and `--roster` does not.
A revision number alone would accept revision 3 from a second laptop, so each record lists the digests of its ancestors.

## Numbering and spares

One run each: 400 people, 20 minutes, seed 7101, a transmit lead of 5 ms, at commit 24122c8. Each cell has the radius on foot, p50 / p95, and the bytes per person per minute.

| numbering | `reference` | `range-1500` | `ridges-a` |
|---|---|---|---|
| Random, no spares | 60 / 102 m, 123 | 72 / 121 m, 221 | 80 / 320 m, 442 |
| By crew, no spares | 65 / 108 m, 132 | 75 / 123 m, 207 | 84 / 208 m, 328 |
| By crew, 100 spares at the end | 65 / 110 m, 122 | 75 / 130 m, 195 | 89 / 295 m, 315 |
| **By crew, 200 spares at the end** | 67 / 111 m, 121 | 77 / 130 m, 192 | 87 / 297 m, 308 |
| Random, 200 spares at the end | 67 / 110 m, 124 | 77 / 128 m, 214 | 86 / 245 m, 407 |
| By crew, every third number spare | 67 / 117 m, 152 | 82 / 167 m, 243 | 97 / 1,079 m, 418, and `rebuild` violated |
| By crew, 400 spares at the end | 118 / 383 m, 85 | 133 / 527 m, 120 | 166 / 879 m, 201 |

Consecutive numbers are easy to hand out, and cost 5 m without spares and nothing with them. The guess that spares should be spread over the round was wrong.
The last row is the step to the round of a large roster at 616 numbers: 600 people have 67 / 112 m, and 122 / 422 m with 150 spares. So the default stays below that step.
1,000 people have 123 / 437 m, and 152 / 733 m with 500 spares.

## Duplicate numbers

The alarm is the protocol's existing exclusion of a subject after two conflicts within four rounds. One conflict is no evidence, since a clock error can cause it.
It needs no new frame. In the test mesh at 15% loss, with 7 and 30 radios, 10 and 300 m apart, at rest and walking, all radios had the alarm within 19 to 71 s in 24 of 24 runs.
With one other radio it came in 6 of 12: the two frames collide, and nobody holds both variants.
An instrumented build recorded no conflict at all in 250 seeds of the fault search, from 71000000 on.

## Changing the key

The first version let `--key-file` replace a bundle's key. Each later bundle then still had the stolen key. Now the directory holds `previous.key`, and its roster file may be under either key,
so an interrupted change needs no recovery step.

## On real processes

The example's 76 radios, on day 5 of the incident, had complete maps 53 s after their start, which includes 30 s to the first fix. 21 more joined, and were on all 97 maps after 53 s too.
The first attempt failed: the medium drains batteries from the incident's start on, so every radio was dead. Its scenario now has inexhaustible ones.

## Speed

| run | time |
|---|---|
| 76 radios | 0.19 s |
| 2,000 named people with terrain: first run, preview, and applying a new crew | 0.5 to 0.7 s, 0.4 s, 0.8 to 1.1 s |

The record is compressed and digested once, and each bundle adds only a header. The rest is writing and syncing 200 MB.
