# Storing, loading and importing tracks

## Storage

A 14-hour shift has 20 million rows at 400 radios and 100 million at 2,000. The simulator reads every
radio every second, and the whole run must fit in 4 GiB.

| option | bytes per row | 2,000 radios | verdict |
|---|---|---|---|
| Three doubles and a flag | 32 | 3.2 GB (calculated) | Too large |
| Floats, or integers for every row | 12 to 16 | 1.2 to 1.6 GB (calculated) | Lossy: rounding turns a track exactly at a limit into one beyond it, and short segments get wrong velocities |
| Integers with implicit time where that is exact, doubles from the first row where it is not | 8 | 0.96 GB peak (measured) | Chosen |

Only the last was built. It is lossless, so a fault search reproduction replays bit for bit.

Shrinking each track's vector after loading was meant to save memory and did the opposite: the peak
was 1,492 MB with it and 961 MB without at 2,000 radios, and 305 against 240 MB at 400. The unused
capacity is mostly never touched, whereas the copies are.

## Loading

One CSV reader serves tracks and rosters. The file streams in 1 MiB blocks through a pipeline: read in
order, parse in parallel, validate in order. A parse error is deferred to the ordered stage, so the
first error in the file is the one reported. No exception leaves a stage: LeakSanitizer showed that
oneTBB then leaks the blocks in flight. 20 million rows take 1.7 s and 7.3 s of CPU on a loaded
machine. The profile is flat, with number parsing at about 30%, so I stopped there.

Only UTF-8 is read. A Windows-1252 name cannot be told from another code page's, so the error names
the line and the fix. Variants of a tracks file, a roster, a scenario, a grid and three GPX files, as
spreadsheets and editors save them, produced no silent misreading; each rejection names its line.

## GPX import

Recordings break the motion limits, so something has to give. Raising the limits to fit would widen
every radius in the scenario, so the import keeps the limits, displaces the track and reports by how
much.

Checked on the recorded hikes and drives, converted to GPX:

- Nine hikes, 34 hours: 35 s were inferred to be aboard, all while catching up with one lasting
  jump of about 500 m.
- Four drives: aboard for 77% to 100% of their duration. The largest displacement was 107 m.
- Two drives are more than 200 km across and are refused by the coordinate limit.

Wrong guess: 8 of 15 seconds above the foot speed seemed to be enough for a vehicle, but it put a
runner aboard for 60 s. A trip must now also gain 100 m on the foot speed; the runner stays on foot
and is displaced by at most 6 m.

## Text encodings

CSV input was first UTF-8 only, with an error that named the fix. But Excel's plain "CSV" is
Windows-1252 on Western systems, so one accent in a name refused a whole roster. The byte order mark
now selects UTF-16, and a first megabyte that is not UTF-8 selects Windows-1252; `iconv` converts.
The cost: another code page garbles names instead of being refused. Numbers are ASCII in all of them.

That cost was a silently wrong result, so the fallback is gone again. Windows-1250's `Łukasz` became
`£ukasz`, and one Windows-1252 byte in a title row turned a UTF-8 file's `José` into `JosÃ©`. Only the
cells in use must be UTF-8, so ASCII data under an accented title still loads. UTF-16 stays, since its
byte order mark states the encoding.

## Import speed

40 GPX files of 50,400 points took 11.7, 11.5 and 12.9 s. The profile was flat: about 42% geodesics and
21% stream parsing of times. Running each file on its own thread, at most 8, gave 2.1, 2.3 and 2.3 s
with identical output, and raised the peak memory from 175 to 372 MB.

## Joining tracks

The first rule joined a track to the first earlier one that a vehicle could have reached it from. After
an hour's pause that is 126 km, so two teams 2.6 km apart exchanged their second halves.

| option | result |
|---|---|
| The nearest predecessor | Right for that file, and for unnamed tracks; wrong when teams exchange locations |
| Names only where some tracks overlap in time | Not built: it merges a day team with the night team that relieves it |
| The same name, then the nearest | Chosen. One device's `Tag 1`, `Tag 2` become two radios, so the output names `--ignore-track-names` |

Nothing in a file tells `Tag 2` from `Team 2`. A surplus radio is visible in the output; a merged person is not.

## Wrong times

Sorting by time moved a point with a wrong time to the end, and stretched the recording by the error,
up to a year. A tighter bound around the median cannot tell that from a multi-day track. The longest
increasing subsequence, considered but not built, is ambiguous next to the ends and cannot tell a wrong time from a
misplaced point. Positions can: the import compares the detour that the point causes in file order with
the one in time order. Tested with an error at each of 12 indices, and with all 66 exchanges of two points.

At the ends only a single point is replaced. Two points that agree with each other are an old segment, which
may be the intended data, so the user selects with `--since` or `--until`.

The test in both file orders found an older fault: in a newest-first file, missing times at the ends were
extrapolated into the recording. Such a file is now reversed before any repair.

## Stray quotes

Refusing text after a closing quote is not enough: two ditto marks in a crew column are valid RFC 4180 that
merges two rows. Refusing all line breaks in cells would refuse spreadsheets with a notes column. A record is
refused if two of its lines would each be a data row.

## TOML depth

toml++ limits nested values to 256 but recurses without a limit over dotted keys. A limit of dots per line
needs no lexer, but arrays span lines, so the depth would still be 128 times that limit. A scanner
that skips strings and comments limits each key to 16 parts, and the depth to about 4,096.
