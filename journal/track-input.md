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
