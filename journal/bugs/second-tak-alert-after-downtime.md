# An emergency has a second TAK alert after a long downtime of its sender

- **Found by** a model, as tester (K11 d).
- **Symptom:** After over a minute's downtime, or with a lost state directory, clients hold the earlier alert and a placeholder
  until the sender has the person's position.
- **Cause:** The sender does not know what its clients hold.
- **Fix:** None is possible. The restarted sender has the same files and views whether a client holds no alert (it is new, or the raise came
  during the downtime) or one at a point that the sender lacks (from before the loss, or from another sender). Every CoT event has a point, and
  each choice fails one of the two clients:

  | the sender | result |
  |---|---|
  | Sends no alert | The first client misses an emergency, for good if the person has no position. |
  | Uses the `uid` of the located alert | The second client's alert moves to an older point. An earlier fix did this, and moved one by 393 m. |
  | Cancels the located alert | The second client loses the only located alert, and announces the end of a running emergency. |
  | Sends a placeholder | The second client has two alerts, of which one says `POSITION UNKNOWN`. |

  Only the last loses nothing.
- **Test:** `ExpectedFailureCotTest.ASenderThatHasLostItsHistoryAddsNoSecondAlert` and `ASenderThatWasDownForAMinuteAddsNoSecondAlert`.
