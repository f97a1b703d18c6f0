# Scoring a run whose hosts fail

## Problem

A view can be checked only against the subject's own log and the true state of all radios. Both are on
other hosts, which may be paused, cut off or gone when they are needed.

## Options

| option | why not, or result |
|---|---|
| Each host scores its own radios live | During a partition it does not know which radios of the other side run. Its results also die with it. Not built. |
| Send all views to one scorer | A central host, which the faults must then spare. Not built. |
| Record, replicate, score afterwards (chosen) | Any surviving host writes the full report, and a run can be scored again. |

Record files are append-only and synced each second. Only synced bytes are served to peers, so every
copy is a prefix of the original even after a power loss. A restarted launcher opens a new file.

A radio's own log was the hard part. A host that loses power loses its last second of records, while
other hosts show fixes from that second: a false `authenticity` violation. Excusing such fixes would
have been a check that cannot fail. Instead each log entry is sent to all hosts before its frame, and
is compared with the deterministic GNSS model where the host's own record of that second is missing.

Outages are inferred from the records, not declared by whoever injects them. In the first test on four
machines, a pause of 15 s, a power loss, a partition of 20 s and a kill were all found, with lengths
within 1 s where the plan fixed them. An outage never covers a second with a served view.

## Size of the records

400 views of 400 entries are 8 MB a second. For 300 s of the reference workload:

| layout, then deflate at level 1 | size | per entry |
|---|---|---|
| One column per field, each as its difference from the previous observer | 117 to 143 MB | 2.4 to 3.0 B |
| Grouped by subject, with the time of the view removed from the age (chosen; a run over four hosts) | 75 MB | 1.6 B |

I expected 0.3 B from the first layout. But neighbors often hold different confirmations, and each such
entry then costs bytes in eight columns. Grouped by subject, it is one match.

## Scoring on each host

Every host stored every host's views: 3.7 GiB each for 2,000 radios in seven minutes, however many hosts there were. Two things stand in the
way of scoring locally. Which pairs are scored depends on outages, which are known only afterwards. And several checks compare observers: a restarted
radio's map with its neighbors', flags, final positions, and who is cut off.

| option | why not, or result |
|---|---|
| Each host runs a whole scorer, and the tallies are added | Not built. It loses the checks between observers, since neighbors are on other hosts, and a lost host takes its violations with it. |
| The same during the run, with provisional results | Not built. Under a partition a host lacks reports and would report false violations, which nobody could withdraw after its loss. |
| Shard by subject | Not built. The checks between observers become local, but every view still travels, and a lost host takes entries of all maps with it. |
| Hosts verify entries, and send summaries (chosen) | Below. |

The checks of an entry's numbers need no history, and they are monotonic: an entry that passes with some of a subject's reports passes with all of them. So a host
never reports a violation. It drops the numbers of entries that pass, and sends the others whole, and the one scorer judges those with all records. Everything else needs
only each entry's status and fix time, and the ages of flagged subjects. Only the histograms of accuracy need both the numbers and the scored pairs. Each host
measures them after the run, by minute, with a digest of the scored pairs; a result with another digest is not used.

A summary lists each subject's distinct states, and one bit per observer for each bit of the index. It is not a difference from the second before, so that a torn or
late second affects no other. Its size still grows with the square of the roster where observers disagree, but at a fraction of a bit per entry.

| 2,000 radios | before, 8 hosts, 420 s | 8 hosts, 720 s | 16 hosts, 720 s |
|---|---|---|---|
| Views on each host | 3.7 GiB with all records | 776 MB | 366 MB |
| Summaries of all hosts | | 55 MB, 0.16 bits per entry | 62 MB |
| Results | | 20 MB | 35 MB |
| Frames, reports and seconds, as recorded by all hosts | | 60 MB | 118 MB |

The first column is from the protocol with relays. With 400 radios on four hosts, of which one was paused, one restarted and one lost, the merged report was byte-identical to that from
the surviving hosts' views in one directory. The lost host's views would have raised the percentiles by up to 4.5%. Scenarios with zones still send whole views, since that check needs each entry's
circle. A host could verify those claims too, against the tracks; that is not built.
