# Orders and the roll call

A command post must reach 400 radios over six hops within 15 s, and have their receipts within 60 s, while a mass departure fills the channel.
Orders must survive restarts, old storage and partitions, in bounded memory. A run without orders must stay bit-identical, because the fault tests depend on every frame length.

## The table

| option | why not |
|---|---|
| The 16 newest orders of all posts | It is a join, but ended orders evict an active older one. Refreshing that one's rank lets a partitioned post revive an order whose tombstone is gone |
| Shared slots, the last writer wins | Two partitioned posts choose the same free slot, and one evacuation vanishes silently |
| Expiry times | They free slots without a message, but end an evacuation silently, and need a clock on every radio |
| **Six slots for each of four posts** | Chosen. Each slot has one writer, and its key only rises. Any post can still end any order, since that is one monotone bit |

The addressees and the receipts are one array of two bits per radio, merged by the maximum, in blocks of 64. Any part of it is a valid entry, so a set of any size fits any frame of 48 bytes.
Sending a division's or a zone's name was rejected: radios hold different rosters, and a radio's own position is not what the post saw.

An emergency acknowledgment has a hash of the notice. The notice's version alone repeats after a loss of storage without GNSS time.

## No bits without orders

A flag after the digest's last field would change the range coder's final bytes. The escapes are values that no encoder produced: a bitmap truncated by a depth of 0 (about 7 bits), and a query for time errors.
The reports of `overlapping.toml` and `emergency.toml` are byte-identical to those before.

## What receipts cost

400 radios, a range of 1,500 m, all units depart at 300 s, and the order follows at 360 s. People acknowledge within 3 to 60 s. Bytes are per radio, in the two minutes after the order. One seed per row; other seeds differ by about 40 bytes.

| variant | seed | bytes | last receipt (s) |
|---|---|---|---|
| No order | 1 | 294, 507 | |
| Blocks wait 1.5 s, and summaries are stated at any time | 1 | 680, 631 | 28 |
| Summaries wait for 10 s without a change | 1 | 626, 611 | 28 |
| Blocks wait 3 s | 1 | 571, 634 | 39 |
| No flood of blocks, only comparisons | 1 | 334, 574, then 820 and 899 | 270 |
| No order | 2 | 318, 506 | |
| Blocks wait 3 s, and cause an extra frame 3 s later | 2 | 608, 629 | 33 |
| **The same, 8 s later** | 2 | 496, 588 | 43 |
| One copy instead of two | 2 | 453, 582 | 43 |
| Demand ends below a quarter of the sites' weight | 2 | 480, 586 | 41 |
| Both | 2 | 445, 594 | 54 |
| Blocks wait 6 s | 2 | 463, 616 | 55 |
| The same, all blocks at once | 2 | 486, 605 | 39 |

The variants with fewer copies left more to the comparisons, and gained less than the noise. I first took the later peaks of some runs for comparisons of orders. A count by kind showed none: they were a backlog of reports.
Not tried: sending receipts only toward the post. All other replicas would then differ until a comparison, which is the most expensive row.

Among 2,000 radios, the post needed 21 s for its first extra frame during a departure. An order now contends with the priority of an old request.
With the times of 400 radios, comparisons carried more bytes than the digests there, since the table looked quiet between two blocks. Those times now scale with the roster.

| 2,000 radios without a departure, seed 1 | peak bytes | receipts, p50 / p99 (s) | accuracy limits missed |
|---|---|---|---|
| No order | 97 | | 0 |
| The times of 400 radios, scaled by the round | 170 | 86 / 282 | 4 |
| **Scaled by the roster** | 136 | 120 / 299 | 0 |
| The same, with half the waits | 157 | 89 / 282 | 1 |
| Scaled by the roster, and an overdue own receipt gains priority | 138 | 117 / 293 | 0 |

The first two rows predate a change of the load control. No wait moves the tail. It is probably the own receipts: most own slots are too short for a digest, and few radios win an extra frame.
During a departure of all 2,000, only the unscaled times were run: 65% of the entries were live, and the run had no control without an order.

## What the fault search found

| seed | cause | fix |
|---|---|---|
| 900000173, 900000391 | After a change or a merge, only a sample of each neighborhood stated the summary, and the sample missed the one radio with a link to the other side | Every radio states it after its own change, and after a frame from a radio that was silent |
| 900000330 | A radio rejoined while receipts spread, and each change dropped its comparison | The sender of a summary decides whether the table is quiet, and receivers always compare |
| 900000504 | A crash tore an order's first sync. The header survived without some blocks, so all radios agreed on fewer addressees | The header states their number. A post ignores an incomplete order of its own at a boot, and never shows one as saved |

No seed had a false receipt, a false acknowledgment or a revived order.

## Memory

Orders take 9.0 KB among 400 radios on the Cortex-M4: 2.7 KB of blocks, 2.4 KB of acknowledgments, and the rest in headers, demand and sets.
A nested variant in each of an exchange message's 63 entries cost 1.4 KB more, on the heap and the stack, so those hold the packed words.
