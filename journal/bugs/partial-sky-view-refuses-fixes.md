# Working receivers were refused for their sky view

Found by a model, as tester of the connectors, with gpsd's recorded logs.

**Symptom.** A receiver with 15 satellites stayed `unknown`, and `/health` said "it uses 2 satellites".

**Cause.** The last sky view counted as the whole. gpsd 3.22 sends one per band or constellation, marks no Galileo satellite of NMEA 4.10 as used,
and lists no satellites for the Zodiac protocol.

**Fix.** The count in the receiver's own sentences applies if it is larger. Sky views count only once one has listed a satellite.

| log | seconds with a 3D report | samples before | after |
|---|---|---|---|
| st-teseo-liv4f | 12 | 1 | 12 |
| quectel-eg25-g | 22 | 0 | 22 |
| zodiac | 21 | 1 | 21 |
| quectel | 34 | 28 | 34 |

**Test.** `GpsdDevicesTest.TheReceiversOwnCountOutweighsAPartialSkyView` and `EmptySkyViewsCountOnlyOnceTheReceiverHasListedASatellite`,
`test_partial_sky_view_does_not_refuse_a_fix_with_many_satellites`.

**Cost.** None measured.
