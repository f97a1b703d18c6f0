# Time for a radio without a fix

## Problem

Slots, nonces and ages all rest on GNSS time. A command post indoors had none, so it could open no frame, and its map was empty.

## Options

| option | result |
|---|---|
| The host's wall clock | Without a network it is seconds off, and slots need a millisecond. Nothing bounds its error, so ages could be understated. Not built. |
| Search for the time at which received frames are authentic | Needs no traffic, but a recording would set the clock to its own time, and old positions would be live. Not built. |
| A time beacon | The same fault, and every radio pays for it. Not built. |
| **Request and reply** | Chosen. |

## Design

The reply has the request's 64 random bits as its nonce, so it is fresh. That alone bounds its delay only by the wait for it, which is seconds. So the reply also states how long after
the request's start it began. The requester knows both instants on its own clock, which bounds the offset from both sides, as in NTP. The difference goes into the clock's error bound, and so into every age.
`GnssClock` then takes the reading like a sample, so the rules for steps, verification and used times apply unchanged.

Only a radio with a recent GNSS sample and a verified clock replies. A wrong time that one radio has alone so never reaches the post, whose frames would otherwise verify it.
For the same reason a time from the mesh is not passed on. The cost is that a post with only one other radio gets no time.

A refresh every 30 s keeps the bound under 1 ms at 20 ppm, so the post can send in slots and request the anchors that it lacks. It costs a request of 20 bytes and a reply of 32 on air, and more replies where
neighbors do not hear each other. Without a reply, the interval grows from 4 s to 32 to 48 s.

`Provisioning::uses_mesh_time` is on for every radio on gpsd or with a surveyed position. Other simulated radios leave it off, so a GNSS outage in a scenario still tests radios without any time.
Turning it on for the scenario's `command_post` failed: that key only selects what is reported, and must change no result.

Among 14 real radios, the one without a fix showed 13 people as live with the default protocol and with `coded`, and none at e62bc52.

A surveyed position is in the roster and never on air. As a report it would be a fix that no receiver made, and would stay live after the radio had been moved.
