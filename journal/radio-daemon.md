# The radio as a process

Problem: host the core in real time with under 16 MiB and 1% of a core per radio, 400 radios to a
machine, each view fetched once a second. Figures are from a shared 32-core virtual machine under
other load, so CPU times are on the high side.

## Threads

One thread runs the node. `fdatasync` runs on a second, because a slow disk would otherwise delay a
slot. HTTP threads copy the view under a mutex and render it outside. The clock is read under that
mutex, so a view is as of the request and carries its exact time. A view cached once a second was
the other option; it would have made every age up to 1 s too small unless each client corrected it.

## HTTP keep-alive

The obvious guess was that keep-alive is cheaper than a connection per request. It is 18 times
dearer: cpp-httplib 0.11 polls an idle connection. A server with one 15 kB response a second, three
runs of 20 s each:

| | CPU per second |
|---|---|
| keep-alive | 10.6, 10.6, 11.0 ms: more than the whole budget |
| one request per connection | 0.58, 0.59, 0.64 ms |

So the server closes each connection. The binary view is there for the same budget: 15.6 kB for
400 radios, with no projection or number formatting.

Three library defaults were wrong for us. `SO_REUSEPORT` lets two radios answer on one port, each
with its own view. The listen backlog is 5. Compression and range responses cannot be switched off.

## Memory

An idle radio had 13.2 MiB resident, of which 11.6 MiB are file pages shared between radios.
libcrypto alone is 3.1 MiB: Debian's cpp-httplib initializes OpenSSL, which we never use.

| 400 radios, 117 of them live; radio 0 after 20 requests for each resource | peak resident | anonymous |
|---|---|---|
| default malloc | 17.3 MiB | 4.7 MiB |
| one arena (chosen) | 14.6 MiB | 2.1 MiB |

Each of the ten HTTP threads had kept the peak of its largest response. The cluster's own polling
never showed this, since the binary view is small; only a run that fetched what a user fetches did.

With all 400 entries live under the real core, the same requests took radio 0 from 14.3 to 15.5 MiB,
at 0.38% of a core; the mean of all radios was 0.20%. Each JSON view cost it 1.3 ms and each binary
view 0.45 ms. Terrain was over the limit, at 19.0 MiB while its JSON was built.

Two more changes, measured on a lone radio with a roster of 400 after 20 requests for each resource:

| peak resident | no terrain | grid of 400 by 423 cells |
|---|---|---|
| before | 14.4 MiB | 18.8 MiB |
| OpenSSL not initialized | 12.6 MiB | 18.0 MiB |
| and the terrain written as text, without a JSON tree | not affected | 14.0 MiB |

cpp-httplib calls `OPENSSL_init_ssl` from a static constructor, before `main`, so no option can stop
it. The executable defines that symbol itself. libcrypto's share fell from 3.1 to 1.4 MiB; the rest is
touched by relocation. The price is that TLS can never be used without removing that definition.

Considered and not built: libevent's HTTP server, which would not unload OpenSSL because the cluster
code in the same executable uses cpp-httplib too; and `madvise` on start-up code, which lowers the
figure without freeing any memory.

## Storage

The core makes one small write per changed subject before each sync. They go to a copy in memory, and a sync
writes each run of dirty 4 KiB pages with one call. Pages stay dirty until `fdatasync` succeeds,
because Linux drops its own dirty mark after a failed writeback and a second `fdatasync` would then
succeed without the data. The file is synced once at start-up: after SIGKILL the page cache holds
writes that the core would read as durable and a power loss could still take back.

State of another radio or incident is refused and not erased, since the likely cause is a typing
error. A corrupt header only costs the stored state, because a radio must come up unattended.

## Time from gpsd

The first version assumed that a sample arrives at its second, as in the simulator. It passed
against a mock gpsd that answered after 10 ms. Replaying three real receivers' logs with 100 ms of
latency, the core was live for 0 of 316 fixes: the first uplink slot is 60 ms after the second, so
the sample always came too late. The mock had hidden it.

`gnss.latency_ms` now shifts the whole cycle, and a radio with gpsd defaults to 1,000. With it, 281
of the 316 were live. On 900 s of the reference workload with the untuned core, 1,000 ms raised the
median foot radius from 60 to 65 m, which is one second at the foot limit. The alternative, handing
the core the previous second's sample under a newer time, would understate ages.

Without a pulse per second, a report's arrival places its sample only within about 1 s. I expected
the core to refuse a time error of 0.6 s. It accepted it and scaled its cycle to eight minutes, so
the daemon refuses that combination itself. The arrival is bounded by the last time that the socket
was empty, not by the time of the read, or a report queued during SIGSTOP would look fresh.

gpsd moved the 2007 log to 2026 by adding 1,024 weeks. The core refused all 67 samples, correctly,
but `/health` counted them as usable. It now names the date and the window.

## A radio that ended during a pause

Once in CI a radio was gone after SIGCONT, with no log and no segmentation fault. 400 repeats passed.
My guesses were all wrong: `EINTR` in `accept`, a pause during the creation of the HTTP threads, and an
uninitialized buffer in libgps. 1,559 starts with the test's sequence on two contended cores gave no
failure. I also dismissed SIGHUP from an orphaned process group, because POSIX sends it to the whole
group and the other tests had survived.

A driver that paused radios at random instants from `exec` on then lost one of about 3,600 processes in
376,918 pauses, to SIGHUP, in the second in which the shell that had started the driver exited. A
probe without Ridgeline showed that the test machine's kernel signals only the *stopped* members of a newly
orphaned group. The failed test had run in the first seconds of its CI run, and CTest resets the
disposition that `nohup` sets.

| CTest runs that test in the background, and its shell exits after 1.3 s | result |
|---|---|
| Radio in the test run's process group | 3 of 3 fail as in CI, with SIGHUP |
| Radio in its own group, with a parent-death signal (chosen) | 3 of 3 pass |

`cluster` already starts its children that way. Ignoring SIGHUP in the radio would also have passed, but
would leave it running after its terminal has closed. Under ASan and UBSan, 762 processes of all
five protocols then survived 146,845 pauses, with GNSS from the medium and from a mock of gpsd.

## Two radios with one number

Started by hand, a second radio with the same `--id` took the first one's GNSS samples and frames, and
no log said so. The medium could tell the two apart by their boot times, but only at the older one's
next status, up to 1 s later, and not at all while it is paused. A radio and its medium are always on
one host, so the radio instead binds an abstract Unix socket that is named after the key, the medium's
port and its number. That refuses the second process before it has state or sends anything, and needs
no change to the datagrams.
