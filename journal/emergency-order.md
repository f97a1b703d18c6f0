# Order of emergency requests after storage has missed some

## Problem

With [the first design](emergency-flags.md), an older clear could undo an acknowledged raise in three ways. Each needs
storage that lacks a clear: write errors, a restored copy or an empty directory.

| fault | cause | fix |
|---|---|---|
| A stored provisional raise yielded to an older clear | The generation was stored + 1, so two boots from the same storage gave two raises the same lineage | Each boot draws its own series |
| A stored raise with a verified time yielded to an older clear | Each rapid request added 1 s, so 600 requests put the clear 10 minutes ahead | A sequence number orders requests within a second, and the time never leads |
| An echoed raise yielded to an undelivered clear from old storage | The echo that stated the time also acknowledged the provisional time | The final notice needs its own echo |

The first was found on real processes, and the others by reading. Each has a test in `emergency_request_test.cpp` that failed
before. `emergency_order_test.cpp` draws random histories: the first design fails at seed 49, and this one passes all 400.

## Options

None but the chosen ones was built.

| option | result |
|---|---|
| A random identifier per raise, without generations | An old stored raise returns after raise, clear, raise, clear in one boot with write errors |
| **A series per boot** | Exact within a boot, where the history cannot fork. Across boots an old raise can return, which is the safe side |
| Keep the 11-bit series | One in 2,047 such histories still loses the raise. With 27 bits, one in 134 million |
| A lineage for every raise, in place of the sequence number | Every clear grows by 32 bits, and old raises with a verified time can return too |

A flag frame grows from 28 to 32 bytes. The new fields use four spare bytes of stored format 1. A stored provisional raise of
fe364f0 has no lineage, and so supersedes every clear. A clear that an observer infers from a track has no lineage either.

## What cannot be fixed this way

In two cases a cleared emergency returns. In each, the radio sees the same storage and notice as in a history whose raise is newer.

| storage | other radios hold | the history with a newer raise |
|---|---|---|
| An old provisional raise | A clear made with empty storage | The clear came first, then a storage loss and the raise |
| A provisional clear made with empty storage | A raise with a later time | The storage is an old copy, and the raise came later |

Sending the lineage with every raise would settle the first, but cost 204 against 129 B/radio/min with 16 bits.
