# Real receivers

**Error bound.** A parked consumer receiver (2.7 h) was up to 41.5 m from its median position (p95
15.1 m). The median is not a surveyed position. The default bound is 45 m per radio. The factor of 2
on gpsd's estimate is a margin, not a measurement. A larger `gnss.accuracy_m` was rejected, because all
radios must share it. A separate GNSS level would change the wire and storage formats. Instead a wide
bound sends a new fix in every report: 54 m of slack instead of 90 m. Its byte cost is unmeasured.

**Clock steps.** A step had to end 60 s after every used time, which made recovery within 60 s
impossible. Nonces need only 1 s. Ages now include the step, and the radio relays nothing until the old
tracks are stale. Three radios that all corrected 3 s stayed live on each other's maps. Radios several
hops apart still wait for 60 s plus the step.
