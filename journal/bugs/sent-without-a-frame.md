# A request was shown as sent while no frame had left

- **Found by** a model, as tester (a lead of the load report).
- **Symptom:** With the medium stopped, `emergency_delivery` became `sent` for 65 requests.
- **Cause:** The core counts an unconditional frame as sent when it queues it, but a radio process queues it in a UDP
  socket.
- **Fix:** The medium answers each frame that it accepts with a `TransmitReceipt`. `NodeHost` shows `pending` until a
  frame with the request has a receipt or a positive `TransmitResult`.
- **Test:** `test_request_is_pending_until_the_medium_confirms_a_frame` in tests/daemon/test_http.py.
- **Cost:** One more datagram from the medium per unconditional frame; no bytes on air.
