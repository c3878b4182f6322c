# How fast an ordinary service runs

## The problem
The aim was a Go service at twice its native rate with a synced journal, and within twice the settle guest's p99. It reaches under half the native
rate, and 2.3 to 2.6 times that p99. docs/guide/services.md has the figures. **Both are open.**

## Why the first aim is out of reach
It assumed that the native service waits for its disk. With 32 in flight its syncs overlap, and it is bound by its one core: 2,100 to 3,800 a second
on the disk, and 4,700 to 8,400 with its journal and the bank in RAM. A VM runs the same code on one core too, so only a much slower disk could give it a lead.

## Where the time goes
`perf` on a saturated runner, at 1,306 instructions a second, or 760 µs each:

| Share | Part |
|---|---|
| 20% | The Go program |
| 6% | The guest's kernel: sockets, HTTP and threads |
| 49% | The runner, nearly all of it comparing, encoding and copying open pages at each cut |
| 24% | Linux: 8 page faults and 15 other signals for each instruction |

Go's allocator walks through its heap, 4 MiB at the least, and writes each page for a cut or two on each round. Such a page is either compared at
every cut or faults on every round.

## What was tried
None was kept. These are instructions a second with a journal, in two alternated runs with the data in RAM.

| Change, for epochs that have output | Runs |
|---|---|
| None | 1,636; 1,716 |
| Close a page after 3 unchanged cuts | 810; 891 |
| Keep a faulted page open for 2 cuts, call it hot only if it faults again within 14, and close it after 16 | 1,427; 1,496 |
| That, and run four times as long between cuts | 1,812; 1,650 |

Running four times as long with no other change gave 941, 1,490 and 1,566 against 975, 968 and 1,391, on the disk. The native runs between them moved
as much, so that shows nothing.

My guess was that comparing cost more than faulting, since it leads the profile. Closing pages early halved the rate, so the present policy is
already on the right side. Not tried: scanning the page table for these guests, as is done in a burst, which needs no signal and no twin; and comparing on
another thread.

## Idle VMs
The first measurement, on a machine with a load of 80, gave 0.40 to 0.63% of a core for each of ten VMs. It charged them with what hosts spend on
watching each other as soon as they share any VM. The benchmark now starts from three idle VMs.

## Other programs
Node.js 20 served requests, wrote files and made swaps through `keel run` with no change. Redis needed nothing either. CPython's asyncio tests needed
datagram sockets and socket files, which were added.
