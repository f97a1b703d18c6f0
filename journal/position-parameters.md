# Binding what gives a position its meaning

## Problem

A frame holds lattice cells relative to an origin that the core never saw. Radios whose origins differed by 0.01
degrees accepted each other and showed a person live 1,110 m off. `boarding_s` was missing from the frame key too.
Stored records were bound only to the key and the incident's start, and the baselines used the raw key.

## Choice

One list, in `position_parameters.cpp`, feeds the frame key, the record checksums, the baselines' key and the state
file. Stored tracks also depend on the round length, the error bound and `velocity_delay`. The other settings only affect
frames, so a change of them keeps the stored map.

| option for the state file | result |
|---|---|
| Only change the record checksums | A mistyped origin would silently discard the stored map and the radio's own emergency flag |
| Header version 2 | The upgrade rewrites the header, and a torn write there discards the whole file |
| A second checksummed block in the header page | Chosen. The header's bytes never change, a torn block counts as absent, and the error names the key |

## Left open

A state of an earlier release does not say which origin it had. It adopts the values of its first start after the upgrade.
Its records keep their old checksum until they are rewritten, so on a host without the daemon's header they stay unbound.

## What the fixtures found

The reader claimed to accept version 2 cluster records, and its test built one by changing the version byte of a new
record. Real ones failed: `MediumCounters` stores one number per `TransportDrop`, and version 3 had added one. A new
enumerator in `TransportDrop`, `Outcome` or `Refusal` changes the record layout.
