# Orders and history under faults

A model that had written none of this code tested it from the docs, with real processes and the pages in headless Chromium. It read the code to choose the faults.
Each run had five to seven provisioned radios, two with the command role, and a round of 4 s. No person and no phone took part.

## False statements, and their fixes

| steps | what was stated | fix |
|---|---|---|
| Close a crew's page. Replace its evacuation with All clear. Restart its radio, and open the page. | "The radio restarted and lost this order. It may still be in force", with the alarm | `/api/orders` has `last_ended_ids`. The page used to infer an end from the boot's ID. |
| Cancel an order while a radio is off, and start that without storage. | The same, for good: an ended order travels without its body | The same. |
| Restart the post with older storage, or after a run on a read-only disk. | A replaced evacuation as active, and then "This radio holds no orders", for over 10 s | Pages state that the radio is catching up. |
| Restart the post without storage in a partition, give two orders, and merge. | Two of five earlier evacuations became "Withdrawn" on all radios | The post refuses orders until three rounds after it first hears a radio. |
| Two clients read one revision, and send the same text to `radios=2` and `radios=4`. | Both got success, and radio 4 got no order | A retry must have the same addressees where the label is ambiguous, and its superseded order must have ended. |
| Add a person to a crew that has an order. | "2 of 2 acknowledged", to a crew of three | The roll call warns, as it did for zones. |
| Acknowledge the raise of a radio without a time, which then raises again or gets a time. | The replay kept "acknowledged", unlike the live map. This was found in the code, and reproduced in a unit test | The event `emergency_unacknowledged`. |

The isolated post had three options. Keeping its order and drawing a slot at the merge would change the ID that a client holds. More slots only lower the odds.
Refusing costs an operator up to three rounds after a merge, for an order that nobody could have received before it. One case [stays open](../docs/known-issues.md#orders).

A first version showed the notice only after a start with new or restored storage. A run on a read-only disk disproved that: the file was the original one, and lacked a replacement.
Any radio that was off can have missed a cancellation, so every start now shows it.

## What held

| subject | tried |
|---|---|
| Roll call | A paused, a partitioned and a killed addressee; the post with kept, old and empty storage; a replacement by the second command radio; a renaming. Nobody was shown as delivered or acknowledged who was not. |
| Emergency | A clear and a new raise at once after an acknowledgment, with and without GNSS. Neither live map kept the acknowledgment. |
| Secret | A wrong secret gave no order, and the page named the cause. |
| Disks | A file size limit of 0 on the post and an addressee, and a read-only state directory. Orders spread as not saved, `/health` failed, and the history had every event once the limit was lifted. A replay fails with status 500 meanwhile. |
| Replay and exports | The replay every 8 s agreed with the event log. Trails broke at the post's restart and at a silence of 96 s. Markup and a leading `=` in a name stayed text. |
| Queries | 24 malformed or empty queries of orders and history got an error with the cause, or an empty result. |
| Migration | A state of commit f511c51, 16 times: with and without a key change, after up to six kills at random times, and under file size limits. Each kept its flags. One uninterrupted copy ran until its positions showed, and they were unchanged. The old program refuses the new state. |
| Scheduled key change | A replacement in the last second before it, with a paused radio, a killed one, one with only the roster file, and a retired one. Orders, receipts and acknowledgments stayed. The late radio was warned, and was back within 45 s of getting its bundle. |

One statement erred on the safe side, and was [corrected later](acceptance-runs.md#what-was-wrong). A radio that has missed a key change says that its emergency "has reached nobody so far", although another such radio shows it: an echo counts only once each group with other settings has it.

Of ten variants of a secret's file, as editors save it, nine gave the same secret, and the empty one was refused with its cause.
Before these fixes, 110 tests of orders, history, zones and the state file passed under the sanitizers.
