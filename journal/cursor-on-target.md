# Truthful Cursor on Target

Problem: a TAK client shows a marker unchanged from one event until its `stale` time. Our radius
grows by at least 5 m every second, so an event cannot be copied from the map.

| option for `ce` | with a 54 m radius, on foot | verdict |
|---|---|---|
| One sigma of the expected error | a few meters | What the schema means, but we have no distribution, only a bound. |
| The current radius | 54 m | No longer a bound a moment later. |
| The radius at the age of 60 s, valid until then | over 1 km, since the person may board a vehicle | True and useless. |
| The radius at `stale`, with a short validity (chosen) | 109 m at a 5 s period, 69 m at 1 s | True throughout. |

The validity is two periods and 1 s, so that one lost datagram does not grey a marker. The default
period of 5 s gives 80 events a second at 400 radios; 1 s would give 400.

An emergency alert is a separate event with its own validity. As a detail of the position event it
would have gone stale exactly when a person in trouble fell silent.

The output is off by default because it is cleartext, while everything on the air is encrypted.

`@tak-ps/node-cot` 12.23 accepted the events at the first attempt. Its type table names `m-p`
"passed" and "propagated", where we use it in the base schema's sense of a prediction; no client has
been checked for how it displays either.

## Client behavior differs from the schema

ATAK's `MarkerImporter` ignores absolute times: a marker is fresh for 1.5 x (`stale` - `start`) from
receipt. With `start` at the last confirmation, each resend of a stale entry gave it 90 s more. Now
`start` is `time`. Keeping `stale` at 11 s would have needed a `ce` for 16.5 s, so `stale` is 7.3 s.
The cost: a client that follows the schema greys a marker for 2.7 s after one lost datagram.

Withholding an alert without a position would lose an emergency, so it is sent, labelled, at the
origin. The TAK Server source that was read (`DistributedRepeaterManager.addMessage`) replaces a
repeated alert by uid; a separate uid for the placeholder also suits a server that keeps the first one.

A normal `close` leaves the send queue to the kernel, which delivered old positions after the next
connection's. `SO_LINGER` 0 discards it, and `SIOCOUTQ` limits it to one view.

## A stalled reader

Resetting after three periods without progress still reordered events: a server that stalled for 40 s
read 133 old events from the first connection's receive buffer after newer ones from the second. No
sender can discard that buffer, so the connection now stays open while the peer's host responds.
`TCP_USER_TIMEOUT` also expires on a zero window. Never resetting would leave a network outage to the
retransmission backoff, which delays an alert by up to 120 s. So `TCP_INFO` decides. The cost: a
server that never reads again, and never closes, gets no second connection.

## A restart of the sender

A restarted radio holds its flags at once, but withholds stored positions. The placeholder then
overwrote the alert's true position for 40 s, or about 120 s for a dead radio.

| option | verdict |
|---|---|
| Delay the placeholder after a boot | Delays an emergency that really has no position. |
| Store the sent alerts | Does nothing for empty storage, and restored storage moves an alert back. |
| A separate uid for the placeholder (chosen) | Needs no state. A client shows two alerts until the first position. |

Alerts that were cleared during the restart were cancelled only for live entries, within 60 periods:
four remained after 230 to 370 s. Notices accompany anchors, so any position without a flag now
cancels at once. Cancelling `unknown` entries too would remove every active alert after a storage loss.
