# One verdict, from what people could see

## The problem

The verdict existed only in the HTML page, in JavaScript. It rested on the promises and on shares over the whole run. The promises cover
running, connected radios, so they hold best when nothing is connected, and a share of an hour hides two minutes. A model, as tester,
found these with 50 radios for an hour at commit e62bc52.

| run | before | now |
|---|---|---|
| All radios dead for the last 110 s | Green | Red: all radios were dead for the last 1 min 50 s |
| The post cut off from 90 s on | Amber, 49 people named as cut off | Red: the post lost everyone for 58 min 35 s; only the post is named |
| The post cut off for 110 s during a raise | Green | Amber: that person's emergency took 1 min 54 s to reach the post |
| The post cut off three times for 140 s | Green | Amber, with the three intervals |
| All radios, or the post, crash at 130 s | Amber | Red |
| An emergency reaches the post after 20 minutes | Amber, "1 other map" | Red, naming the post |
| Ten people cut off for the last 160 s | Green | Amber, naming the ten |

## Decisions

**Intervals, not tighter shares.** The three 140 s outages leave the post about 92% live, and the dead end leaves everyone about 97% live.
A share limit that catches them would also flag ordinary terrain, and could not say what happened. `BlackoutTracker` records intervals instead.

**Count from the last contact.** A person stays live for 60 s, so a 160 s partition showed as about 100 s of "cut off", under the 120 s limit. The post's blackouts
now start at its newest position of the missing people, and a person is named after 60 s stale. A run's end cuts an interval short,
so a person who is stale at the end is named too, but only without a scored path: at the contract's 99.5%, some two of 400 people may be stale in any second.

**"Nobody" is not enough.** A post that is cut off with one aide still sees someone. So there is a second kind of blackout, for fewer than half.

**Who is to blame.** `cut_off_people` takes the post as the reference, and programs may rely on that. It is unchanged: in three of the runs above, every
earlier JSON key has the value that e62bc52 gives. The verdict names `separated_people`, which stops trusting the post while it lacks most people.
A plain majority vote was rejected, because a large island would outvote the post.

**The limits** are judgments, not measurements. 15 s is the target for a flag, and 120 s the time after which a missing flag breaks a promise. Five minutes for a blackout
lies between the tester's expected warning (140 s) and failure (57 minutes).

**A pure function of the report.** `build_verdict` returns sentences with levels. The terminal, the JSON and `plan` call it, and the page prints the JSON.

## The sender's notice

An echo proves only that one neighbor holds the flag. Checking that the post and most radios are live is not enough: they stay live for 60 s after a partition, which is when
a sender is most likely to look. The page turns green only once it has confirmations that are later than the raise. The cost is a yellow "Waiting to hear from"
in a healthy mesh, until the next reports arrive. It shows a path from the post, not to it; only a receipt from the post could show that.

## Smaller choices

- **Exports** are written by the page, although the radio has the same formats. Caching the radio's files would export old ages, and lose what the page kept across a restart. A test compares the two.
- **A restarted radio's port** is held by a bound socket of the launcher. Without it, one of the launcher's own connections could take the port, and the radio would exit.
  At most 256 are held, to stay below the usual limit of 1,024 descriptors.
- **TAK, unread events.** The tester's script timed out because the first sender now opens a further connection, which the script took for the restarted sender's. Reading all
  connections, it finds 30 late events, 5 of them alerts. They are in the server's receive buffer, so no sender can recall them: that stays a known issue.
  tests/daemon/test_cot_server.py checks what a sender can do: they are older than the cancellation, which is repeated after them.
