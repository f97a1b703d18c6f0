# A notice stopped spreading before every radio had it

**Found by** models working as testers: load 1; flags F1, F2, F4, F7, F10; map 5; K6, K19 and K28's flags.

**How it showed.** An observer that was away lacked a dead radio's emergency after 20 minutes, beside neighbors that showed it.
A raise from a crew without GNSS had not crossed its only link after 300 s. A missed clear stayed raised.

**Cause.** Repetition ended on a timer, an echo or a suppression count, and nothing compared state afterwards.

**Fix.** `NoticeReconciler` compares and repairs all notices for as long as a radio runs. It replaces
forwards, repeats after an echo, orphaned notices and the relays' repetition of old notices. The scorer now finds late clears,
changes that no request explains, and neighbors that disagree for 120 s.

**Tests.** `notice_reconciliation_test.cpp`, whose cases for these bugs fail on 81be83c; `flag_convergence_test.cpp`; `flag_checker_test.cpp`.

## Attempts

Every version delivered ten flags. The difficulty was hundreds, because table frames collide with slotted ones. Below, 317 of 400 radios raise
their flags before the first fix (480 s, a transmit lead of 5 ms). Single numbers are seed 1. Gossip changed between the rows too.

| version | `rebuild` violations: default; `slotted` |
|---|---|
| 81be83c | 0; 45 |
| Only notices deliver flags, and a repair frame postpones others by 10 airtimes | 6.2 million; 10.2 million |
| Separate repairs at low and full power | 5.6 million; 10.7 million |
| Tracks state a first raise, and near senders postpone by 300 airtimes | 1; 1.8 million |
| Relays also answer in their slots (dropped) | 330; 1.7 million |
| Other flags are repaired before other versions | 0; 30,000 |
| Notices accompany anchors again, which late clears needed | 53,000; 680,000 |
| **But not first raises** (seeds 1 to 3) | 0; 2,000 to 1.4 million |

The first guess, that postponing by heard frames bounds the load, was wrong: long frames from afar are mostly destroyed, and so postpone nothing.
Sending `first_raise_notice` in place of long notices did not help.

A model, as tester, found that summaries used all the allowed energy in a 16.6-hour shift, so a raise waited 3 minutes. Repairs now have a burst of their own; see `LongShiftTest`.

## Cost, and what is open

That case takes 590 to 680 B/radio/min instead of 286, and with `slotted` it breaks `rebuild` far more than before. One holder cannot
pass on hundreds of flags in 120 s. `ExpectedFailureMassFlagTest` shows both. A single flag added about 1 B/radio/min of control traffic.
