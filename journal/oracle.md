# The oracle benchmark

## Problem

The protocol spends 131 B on flat ground and over 400 B at six hops or over ridges. To tell the cost of a
geometry from the cost of the design, the repository needs a scheduler that knows every link.

## Options

The first oracle was a scratch model with its own report generation and its own scorer of 50 observers.
`benchmarks/oracle.cpp` keeps its greedy rules, shares report generation with `report_coding`, and has no
scorer, so it does not say whether it kept every entry live. That matters once the cycle is full, as with 5,000 radios.
It reproduces the five published totals of the scratch model on seed 1 (80, 109, 96, 166 and 157 B).

## Measurements

Bytes per radio per minute, one hour, seed 1, with the physics of commit fe364f0. The last column is that commit's protocol.

| case | uplink | gather | spread | anchor | total | protocol |
|---|---|---|---|---|---|---|
| `reference` | 45.5 | 9.2 | 25.5 | 0.0 | 80.1 | 131 |
| `range-2000` | 45.5 | 14.4 | 32.4 | 0.0 | 92.3 | 310 |
| `range-1500` | 45.5 | 20.8 | 43.0 | 0.0 | 109.4 | 486 |
| `burst-loss` | 45.5 | 14.5 | 36.0 | 0.3 | 96.3 | 362 |
| `ridges-a` | 45.5 | 21.6 | 59.2 | 39.8 | 166.1 | 525 |
| `ridges-b` | 45.5 | 12.8 | 42.4 | 24.8 | 125.6 | 410 |
| `ridges-c` | 45.5 | 23.1 | 62.6 | 25.8 | 157.0 | 572 |
| `lookout-chain` | 44.6 | 14.5 | 20.9 | 0.0 | 80.0 | 141 |
| `evacuation` | 45.9 | 9.4 | 27.3 | 0.0 | 82.5 | 171 |
| `payload-64` | 45.5 | 9.2 | 25.5 | 0.0 | 80.1 | 365 |
| `bitrate-10k` | 37.9 | 7.5 | 21.5 | 0.0 | 66.9 | 173 |
| `roster-100` | 45.8 | 24.6 | 36.2 | 0.0 | 106.5 | 345 |
| `roster-600` | 45.3 | 8.0 | 22.8 | 0.0 | 76.1 | 259 |
| `roster-1000` | 24.4 | 4.8 | 15.9 | 0.0 | 45.1 | 66 |
| `roster-2000` | 24.3 | 3.8 | 15.1 | 0.6 | 43.7 | 66 |
| `evacuation-2000` | 24.6 | 4.0 | 16.8 | 1.3 | 46.7 | 81 |

## What follows for a new design

- Uplinks cost 45.5 B at a 15 s round in every geometry, and 44 B of that is frame overhead and tag. A goal of
  100 B leaves 54 B for relaying, 1.6 times the oracle's 35 B.
- Anchors cost 25 to 40 B over ridges even with perfect knowledge, and almost nothing on flat ground. There, bulk
  transfer of anchors is steady traffic and not an exception.
