# `/health` was 200 for a radio that sent no report

- **Found by** a model, as a lead from reading the code.
- **Symptom:** In `TestMesh`, a radio without airtime for any frame stated no fault, while it was `unknown` on every other map.
- **Cause:** `find_visibility_fault` read the own track, which also holds reports that had no slot or airtime.
- **Fix:** It also requires a frame with a report in the last 60 s. Counting only uplinks and their echoes gave false
  alarms for anchors that leave in other frames.
- **Test:** `OwnReportTest.ARadioWithoutAirtimeForItsReportSaysSo`.
- **Cost:** After a restart, `/health` fails until the first report, even if the last one before it is still live.

A sent report can still be useless. In 1 of 12 process runs at the least accepted `budget.airtime`, 0.0011, a healthy radio stayed
`unknown` for 195 s. That run was not traced; a lost anchor with no airtime to repeat it would explain it.
