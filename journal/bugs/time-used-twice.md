# A restart used one time twice

Found by a model, as tester (position 1 and 2; K15).

**Symptom.** Two radios shared a time 18 s ahead. One restarted with a corrected receiver, and reported the same
time again. It repeated a nonce, and its neighbor applied all later deltas to the first anchor: live, 268 m off,
with a radius of 101 m.

**Cause.** Storage held only other radios' report times, which lag the radio's own by up to a round.

**Fix.** `TimeReservation` syncs a bound before the times below it are used. A later boot sends only beacons and
flags until that bound, and then starts a new chain, because reports made during the wait could be a wrong base too.
Storage may be outdated, so the radio also waits until 20 s after its boot: no clock with a leap-second error was
further ahead. A step names its base by time, so one report per time leaves it only its own base.

**Test.** `TimeReuseTest.Restart*RepeatsNoTime`, with intact, empty and failing storage.

**Cost.** A sync at least every 4 s. A restart waits 20 s; a receiver's first fix usually takes longer.

**Rejected.** Waiting only with storage over 60 s old failed: a model, as tester, repeated the bug with a backup of
25 s. Ending the wait only at a sample made it last through a GNSS outage. Silence while syncs fail would hide a
person because of a full disk. A reservation by an unverified clock would let one cold receiver lock its radio out
for hours. Check bits for the base in each relayed step would multiply a step's 2.5 bits.

**Still open.** A shared error above 20 s together with lost storage: the radio then has no information that differs
from a first boot.
