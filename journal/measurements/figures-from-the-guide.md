# Figures from the users' pages

The manual's guide and operations pages each had figures of their own, from earlier commits and shared machines. They were not measured again, so
they are kept here. [Performance](../../docs/performance.md) has the current ones.

## HTTP services

`PYTHONPATH=lab:python /usr/bin/python3 -m harness.services --seconds 5` runs the Go example on three hosts that share 12 cores of an AMD EPYC
virtual machine and one disk, with sync and TLS on. The machine's other 20 cores were busy, so the runs vary. Natively the example has one
core, and calls the same bank. The figures are from release 0.3.0. Each cell has three runs, and a wait lasts until the bank's decision is durable.

| | In a VM | Beside it | Target |
|---|---|---|---|
| Wait at 500 a second, p99 in ms | 7.9, 7.7, 9.0 | The settle guest: 3.5, 3.0, 3.4 | Twice that: missed |
| The same, p50 | 3.1, 2.7, 3.4 | 2.1, 1.9, 2.2 | |
| Instructions a second, with 32 in flight and a synced journal | 1,587; 1,283; 1,275 | Natively: 3,590; 2,683; 2,651 | Twice that: missed |
| Worst wait in ms, while 32 MiB of live objects are collected each second | 23, 17, 32 | Natively: 8, 8, 20 | No stall |
| The same, p99 | 12, 11, 17 | Natively: 4.1, 4.1, 7.6 | |
| Go computing, in seconds | 3.26, 3.31, 2.99 | Natively: 2.73, 3.09, 3.25 | Within 10%: met in two runs |
| Python computing, in seconds | 2.39, 2.50, 2.90 | Natively: 2.73, 2.79, 3.33 | Met |
| An idle VM's share of a core, on all three hosts (two runs) | Go 0.35%, 0.32%; Python 0.37%, 0.30% | | Under 0.5%: met |

One VM is bound by its one virtual CPU, over half of which goes to finding the pages that Go's allocator has changed. For more instructions a second, use
more VMs, or `keel/guest.h`.

## The Python client

`python3 python/speed.py VM FOLDER` times a `settle` guest. These are the ranges of three runs against `keel dev up`, on a
shared 32-core machine with every disk in memory. A journal on a real disk adds one sync to each request's wait.
The commands were run in a loop, and pay for a process and a TLS handshake each time.

| Sender | Requests a second | With a journal | From the primary's freeze to the next reply |
|---|---|---|---|
| Python, 1 in flight | 723 to 763 | 618 to 713 | 0.94 to 0.97 s |
| Python, 64 in flight | 6,486 to 7,629 | 5,263 to 7,166 | |
| Python, 256 in flight | 3,968 to 6,086 | 3,834 to 4,202 | |
| `keel vm send` | 51 to 59 | | 0.98 to 1.03 s |
| The `send` above | 34 to 38 | | 0.97 to 0.99 s |

The last column is the failover's own time. One client uses at most one core, so more than 64 in flight helps only if
replies are slow. For more, run more processes.

## keel-bank

`keel-bank load --rate 10000 --swaps 30000`: 1,000-byte values, one swap a request, over loopback with TLS and
sync, on a shared 32-core Xeon virtual machine with ext4. The ranges are of three runs.

| From | p50 | p99 |
|---|---|---|
| Send to answer | 0.26 to 0.27 ms | 0.42 to 0.46 ms |
| Decision to durable | 0.14 ms | 0.28 to 0.29 ms |

The bank uses about a core at that rate. Up to three threads carry its connections, beside the one that decides.
Other heavy writers on its disk raise the p99 to several milliseconds.

## keel-bank's growth

The log is the audit record that the checks read, so it is never compacted, and no file of it may be deleted. That
suits tests and trials. For a service that runs for years, use etcd or your own.

| What | Grows with | Measured, with the log in memory |
|---|---|---|
| The log | Every swap | Its key and value, and about 100 bytes |
| The time to start, during which swaps wait | The log | 0.4 to 0.5 s for 490,000 swaps in 530 MiB |
| Memory | Keys and streams, not swaps. None is ever removed | 140 bytes for a short key and value; a stream also keeps up to 16,384 unsettled outcomes |

So a day at 100 swaps of 1,000 bytes a second adds 9 GiB, and 8 s to a start, or as long as the disk takes to read that.
When its disk is full the bank exits, having answered only what is durable.

## Drains, moves and repair

From one run of `python3 -m pytest -s tests/test_drain.py tests/test_moves.py tests/test_repair.py`, with 16 MiB VMs
unless stated and data in RAM, on a 32-core EPYC virtual machine that was shared with other work.

| What | Figure |
|---|---|
| Draining 20 busy primaries, from the command's start to the last resume | 0.12 s |
| Rolling restart of four hosts with eight busy VMs, each request sent once | None failed; the longest wait was 0.03 s |
| The controller's host destroyed, with `repair.after_s` = 2, until 12 VMs are on three racks again | 8.3 s |
| A replica of a 128 MiB VM missed 1.13 MiB of pages | It received 1.14 MiB from the log, or 1.17 MiB by comparing pages |
| The source, destination, controller or lease leader killed or frozen at each of five steps of a move (40 cases, 4 ms added to each link) | One copy ran; the longest wait for a reply was 1.30 s |

## Exports and images

2 GiB of incompressible memory exported in about 5 s and imported in 14 to 21 s, on a `keel dev` cluster in tmpfs, on 14 busy cores of an AMD EPYC.
For an image with 376 MiB of files, `keel vm create` needed 1.6 GB of memory.
