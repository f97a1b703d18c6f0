# An anchor that exceeded its uplink silenced the radio

Found by a model, as tester (position 4 and 8, and a later find with a slow receiver).

**Symptom.** Far from the origin, a gpsd radio never reported again under `slotted`, or with under 1% charge under
the default protocol.

**Cause.** The slotted flood made no report that did not fit. The default protocol's retry was subject to the energy
budget, and the longest anchors exceeded its short slot too. The slot guard omitted the drift during
`gnss.latency_ms`, which cost a byte.

**Fix.** The slotted flood hands the anchor over in a peer frame, and the default protocol in a long slot if needed.
Both are exempt from the energy budget. The guard includes the latency.

**Test.** `OwnReportTest.AnchorsThatExceedTheUplink*`, at 95 km.

**Rejected.** Uplinks for the longest anchor would shorten every other phase.
