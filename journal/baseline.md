# Baseline

Every later version is measured against commit **d20fe9f**, which runs the 14-hour reference
workload and the built-in scenario with zero violations, at least 99% live and at most 250 bytes.

```sh
generate.py workload --duration-s 50400 --seed SEED
build/ridgeline simulate workload/scenario.toml
build/ridgeline simulate scenarios/lumen-ridge.toml
```

| workload | B/radio/min | violations | worst minute live |
|---|---|---|---|
| Reference, seed 101 | 123.98 | 0 | 0.971 |
| Reference, seed 102 | 127.25 | 0 | 0.902 |
| Reference, seed 103 | 121.96 | 0 | 0.970 |
| Reference, seed 104 | 123.45 | 0 | 0.992 |
| Reference, seed 105 | 125.64 | 0 | 0.851 |
| `lumen-ridge.toml` | 120.51 | 0 | |

The live share was 0.99929 to 0.99997 on the reference and 0.99999 on the built-in scenario. Peak memory
was about 430 MB. The earlier relay layer of commit 3cdbe33 spent 164 bytes.

## Against the baseline

| version | B/radio/min on seeds 101 to 105 | worst minute live |
|---|---|---|
| Baseline | 124.5 (122.0 to 127.3) | 0.851 |
| [Requests and replies](requests-and-replies.md), and the [retuned election](relay-election.md#retuning-after-requests-and-replies) | 118.5 (116.8 to 120.2) | 0.999 |

I saw those five results before the last changes for overload, so the
[headline](../docs/results.md#the-whole-shift) uses seeds 111 to 115, which ran once.
