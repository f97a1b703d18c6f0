# Orders in the daemon and on the page

## Who may act as command

The HTTP port has no login, and crews' phones use it. An evacuation order from any of them would be worse than a false emergency.

| option | why not, or why |
|---|---|
| Accept orders only from loopback | Any local user, and everyone behind a reverse proxy, would pass. The commander could not use a tablet. |
| Derive the secret from the incident key | Every bundle has the key. |
| Create a secret in the state directory | A full, read-only or wiped disk would lock command out or change the secret, just when the radio must keep working. |
| A random secret for each command radio, in its bundle and in a file for the operator | Chosen. The radio reads it with the key, and writes nothing. |

The secret has 80 bits, because someone may type it on a phone, and the only attack is guessing online. It travels in a header, so no form and no cross-site request can carry it, and no cookie exists.

A command radio's zones need the secret too: otherwise a phone could move a zone, and so choose whom the next order addresses. Other radios' zones select nobody, and stay open.

## Retries

| option | result |
|---|---|
| A client's request ID, remembered by the daemon | Needs a second durable store, atomic with the protocol's. After a crash between the two, a retry duplicates the order or loses it. |
| Return an identical active order | A late retry after a cancellation brings the old order back as a new one. A zone's addressees also differ between attempts. |
| Compare and swap on a revision of the radio's own orders | Chosen. The revision is the sum of their IDs, so it is exactly as durable as the orders, and the daemon keeps no state. |

The cost is that two operators of one radio can refuse each other once, with a message, and that a script needs two requests.

## What the page may state

- "Not delivered" can be false, since the receipt may be what is missing. The list is called "No receipt yet".
- The protocol drops a superseded order, so only its absence shows that it has ended. If every absence counted, a radio that restarts without storage would
  withdraw an evacuation. So an absence counts only within one boot, and the browser stores the boot with the order.
- If a replacement were addressed like a new order, "All clear" to the evacuated zone would reach only those who have not left, and withdraw the order of all others.
  So a replacement keeps the addressees by default.
- A new order can appear under a finger. The buttons are disabled for 0.8 s after the rows have changed, so that nobody acknowledges an order unseen.

## Where the time goes

In the demo, with 40 real radios on a machine under a load of 40 on 32 cores, all 11 running addressees had the order within 3 s, and the post had their receipts within 12 s.
Acknowledgments reached it 0 to 9 s after they were made. That is one run, sampled every 3 s. Among 2,000 numbers the API takes 1 to 2 ms per request,
so the channel and the page's poll, once a second, account for the delay.

Zone status took up to 92 ms on the HTTP thread, during which no order or emergency request was served. It now runs on the zone monitor's thread.
