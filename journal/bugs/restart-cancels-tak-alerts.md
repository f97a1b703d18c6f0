# A restarted TAK sender cancelled active alerts, or never cancelled a cleared one

- **Found by** a model, as tester (clients 7, K11 b).
- **Symptom:** After 3 of 30 restarts with empty storage, an active alert was cancelled for 4 to 24 s. The clear of a
  person without a position was never sent.
- **Cause:** `CotEncoder` took a position without a flag as evidence of a clear, and nothing else.
- **Fix:** Only an entry with the version of a clear cancels, with or without a position. A clear that is already in the
  first view may come from old storage, and counts only after 120 s of contact with other radios. The baselines use
  their fix time as the version.
- **Test:** `OnlyAReceivedClearCancelsTheAlertsFromBeforeARestart` and
  `AClearWithoutItsRaiseCancelsOnlyAfterTwoMinutesWithANeighbor` in tests/daemon/cot_test.cpp. The first replaces a test that
  required the wrong cancellation.
- **Cost:** If a sender dies between storing a clear and sending it, the alert stays 120 s longer.

Another model broke that rule twice: a received clear can be outdated too, and the first view can come long after the
boot. Now every clear waits for the 120 s, unless any view since the boot, sent or not, had the raise.

An older clear still cancelled an alert whose raise every radio had lost. `CotHistoryStore` now records the version of each
raise that was sent, and only a later clear cancels it. The file holds its own inode number and birth time, so the sender
recognizes a restored copy, and does not repeat that copy's cancellations. `CotRestartTest` covers both. The cost is one
synced write per period while an alert moves.

**Still open** (`ExpectedFailureCotTest`), with no fix possible: the file is lost too, or the backup is from before the older
clear. "Raise, clear" and "raise, clear, lost raise" then give the sender the same files and views. The first needs the
cancellation (K11 b), and the second must not get it.
