# Getting a burst through the runner

The problem: a guest rewrites 614 MiB at random while requests keep coming. Each output waits behind all the bytes cut
before it. These figures are for the runner alone (`vm_bench burst`, three alternating runs on a busy machine); a link
and disks add to every latency in proportion to the size of an epoch.

| Way | Epoch | Burst | p99 of requests |
|---|---|---|---|
| Stop and copy every 25 ms (0965ea1) | 9 to 13 MiB | 1.2 to 1.6 s | 34 to 40 ms |
| Hold the guest at a cap, with a signal for each page | 256 KiB | 1.4 to 2.0 s | 5 to 10 ms |
| Hold it at a cap, and scan the page tables | 1 MiB | 0.96 to 1.2 s | 6 to 9 ms |
| The same | 4 MiB | 1.1 to 1.3 s | 14 to 20 ms |
| The same | 16 MiB | 1.1 to 1.3 s | 25 to 32 ms |

Small epochs with scanning won. On a less busy machine it once took 0.81 s. Copy-on-write was not built: it shortens the
guest's pause, but not the queue ahead of an output.

## The size of the window

In a cluster the guest's own thread is the limit. Of its 1.3 s, scanning 2 GiB of page tables took 32% to 40% (1.6 ms for
each epoch, whatever its size), the guest 25%, and copying and summing 17%. So larger epochs shorten the burst, and every
output waits behind them. burst.toml on a disk, one run each:

| Window | Burst, s | Its p99, ms |
|---|---|---|
| Up to 12 MiB, while it adds under 9 ms | 1.70 | 29.6 |
| Up to 10 MiB, while it adds under 5 ms to three small writes | 1.63 | 29.5 |
| Up to 7 MiB, the same | 1.87 | 22.7 |
| Up to 12 MiB, while it adds under 3 ms to three small writes (in use) | 1.50 | 21.5 |

Latency is the number that matters, so the target of 1 s gave way. Prefetching the next page to be copied gained nothing.

The window had two faults. It kept its size from the last burst, so the first on a link that had become slow waited 240 ms;
it now starts each burst small. And it shrank for any delay, also that of a busy disk or processor, which a smaller window
does not cure. The time of the host's own small writes now excuses that. Other VMs' commit times were considered for the
purpose and not used: on a slow link they rise with the window itself.

That excuse had a fault of its own. On a disk that the burst itself saturates, small writes slow down with the window, and so
excuse a larger one. It now counts for at most 5 ms once the window is past 1 MiB. burst.toml on such a disk, alternately:

| Excuse | Its p99, ms | Neighbours' p99, ms | Longest burst, s |
|---|---|---|---|
| Unlimited (deb6f25) | 79, 2,247, 882 | 35, 1,545, 731 | 5.2, 7.7, 7.7 |
| At most 5 ms (in use) | 75, 148, 128 | 57, 87, 85 | 6.6, 7.8, 6.1 |

## When applying is the limit

On a fast disk the burst reaches 700 MB/s, which is about what one thread can apply to an image. The brake on a lagging replica
then let the guest on only as each batch of 4 MiB was applied, and a slow batch held output for 35 to 90 ms. The brake now has
8 MiB in reserve, paid out over 40 ms. These were run in this order, not alternately:

| | Its p99, ms | Longest burst, s |
|---|---|---|
| No reserve | 35, 60, 23 | 1.35, 1.34, 1.20 |
| The reserve (in use) | 21, 22 | 1.17, 1.39 |
| The reserve, and a window that grows after any full epoch | 28, 30 | 1.31, 1.22 |

The last was meant to shorten the first 0.2 s, in which the guest runs at a third of its later speed. The window did grow
sooner, but the time goes to changing trackers, so it was dropped.

Not built: shipping pages from a second thread while the guest runs, as parts of a checkpoint that commits later. It would
need a scan only for each output, and so might meet both targets, but a takeover would have to drop unfinished parts.

## Changing trackers in mid-flight
The mode belongs to a userfaultfd, so memory has to move from one descriptor to another. Doing 2 GiB at once took 37 ms
each way, more than the whole latency target. It moves 128 MiB after each cut instead, and 32 MiB on the way
back. While scanning, nothing stops the
guest at the cap, so a timer looks at the thread's count of page faults.

The first version could not get out again. A guest that went from a burst to computing on hot pages still filled each
epoch with whole pages, which looked like more burst, and a test of ten million such writes timed out. Scanned pages now
count as evidence only if they were not written lately.

## A burst over memory that is not loaded
Just after a resume, a uniform burst touches every 64 KiB chunk, so the whole 2 GiB is read, checked and copied. The aim
was well under a second, and it is missed.

| Loading | Burst | p99 of requests |
|---|---|---|
| On the guest's thread | 2.4 to 2.7 s | 9 to 10 ms |
| With three more threads, once the guest races (removed by 3398c72) | 1.8 to 2.0 s | 31 to 42 ms |

The threads were expected to hide nearly all of it. But with several processors in one address space, each change of
protection needs interrupts to the others, which are slow under a hypervisor. Latency is the number that matters, and the
threads also widened the sandbox, so they went. A private mapping of the image would load faster, but it cannot be
write-protected in the signalling mode, and it bypasses the sums.

## LZ4 in a burst
Compressing a page takes longer than sending it over a fast link, and far less than over a slow one. Instead of guessing
the link, the runner compresses only with time that the guest has spent held back, and backs off on pages that do not shrink.

## Where a burst's time goes, and why pages are not shipped from another thread

With the segment store and its data in RAM, a burst took 1.36 s at a p99 of 18 ms. Counters in the runner gave, for each burst:

| | ms |
|---|---|
| The guest's own work and its page faults | 650 |
| 350 cuts: walking the page tables, 0.75 ms each | 260 |
| ... protecting, summing and copying each page | 295 |
| Changing trackers | 100 |
| Held for the replicas | 54 |

The plan was to ship pages from a second thread, so that only an output needs a scan. But 250 of the 350 cuts hold an output already, so that would
save 100 scans, or 75 ms. A second thread could take over the summing and copying, but every page that it protects again costs an interrupt to the guest's
processor, which is what defeated the loading threads above. **So it was not built, and the target of 1 s is missed.** On one shared disk the three copies
alone are 1.84 GB, for which three bare writers needed 1.6 s.

Fewer cuts were tried directly, by letting a scanning guest fill larger epochs and run longer after each cut. Three runs in turn on a machine of their own, in RAM:

| Epochs; the guest's turn | Its p99, ms | Neighbours' p99, ms | Longest burst, s |
|---|---|---|---|
| A quarter of the window; as long as the cut, up to 2 ms (in use) | 38, 25, 22 | 9.5, 10, 7.0 | 6.1, 4.2, 1.6 |
| Half of it; twice as long, up to 5 ms | 39, 31, 34 | 8.8, 7.6, 7.6 | 1.9, 1.8, 1.8 |
| All of it; three times as long, up to 8 ms | 59, 61, 54 | 6.5, 8.0, 6.9 | 2.8, 3.4, 2.7 |

The first row ran first in each round. Its first two runs were probably the first to touch that much of the virtual machine's memory; that was not checked.
Larger epochs overlap less on their way to the disks, so the guest is held more, and they lose on both counts.

No scanning at all was tried too, since a signal for each page needs no change of trackers and allows tiny epochs. In `vm_bench` it took 1.2 to 1.3 s
at a p99 of 2.3 to 3.0 ms, against 0.93 to 0.97 s at 14 to 19 ms. In a cluster in RAM it took 2.0 s at 15 ms (one run). Scanning stays, for a guest that nothing else holds back.

## Trackers that changed back and forth

A burst counted as over when pages came more slowly than one in 25 µs, and that included the time for which the guest was held. So behind a slow disk, memory
kept changing trackers, in steps of up to 10 ms that requests waited behind. Now time held does not count, memory goes over to scanning only while the guest is
hardly held, and every step is 32 MiB. On an overloaded machine, the runner's time in and after its cuts fell from 2.6 s for each burst to 1.1 s (one run each).

## On one disk, with all of the above

Two runs of this version with one of 62c6144 between them, on 12 cores of a machine whose load average was 30 to 100. Three bare writers got 1,200 to 1,500 MB/s. Each workload was cut to 9 s with
two bursts: burst.toml with one large VM, and burst-several.toml with VMs of 256 MiB that rewrite as many bytes.

| | Bursting VMs' p99, ms | Neighbours' p99, ms | Longest burst, s |
|---|---|---|---|
| burst | 23, 27 | 14, 13 | 3.3, 3.3 |
| ... with 62c6144 | 37 | 19 | 3.3 |
| burst-several | 74, 58 | 16, 13 | 2.7, 1.8 |
| ... with 62c6144 | 91 | 41 | 2.9 |

Only the 23 ms meets its target. In slower runs, a commit took about 6.5 ms plus its load at 530 MB/s, while the window aimed at 10 ms. So it stayed at 1.5 to 3 MiB, and
the disk was far from full. Why a small commit took so long was not traced; the processors were overloaded. Not tried: aiming at the delay that the window itself adds.

## A burst that never got to scanning

On a loaded AMD EPYC machine a signal for each page cost about 18 µs, and a burst took 3.5 s. Profiles showed that half of memory never changed trackers.
A step of 3 ms counted as the guest's own time, so the next epoch looked slow, and the count of fast pages began again. Now only the guest's time counts,
and a slow epoch halves the count. Memory that goes over is also protected by a scan, which reads only the page tables, at 40 ns a page.

| burst.toml, one run each | Burst, s | Its p99, ms |
|---|---|---|
| One large VM, on twelve cores of a shared machine: before | 3.5, 3.5, 3.7 | 17, 16, 16 |
| ... after | 2.9 | 17 |
| Two bursts, on 32 cores of a fresh machine: before | 1.99 | 17 |
| ... after, with the store's changes | 1.91 | 14 |
| ... with steps of 64 MiB, and scanning from smaller epochs on | 2.03 | 14 |
| ... with epochs of 3 MiB or more | 1.61 | 19 |

**Both targets are still missed.** The scan is now half of the runner's time. By itself it takes 0.9 ms for 2 GiB with no page written, and 1.1 ms with 500.
Between a guest's turns it takes about 2 ms, probably because the 4 MiB of tables have left the cache. Linux cannot say which tables have changed,
and most cuts hold an output, so neither scanning less nor cutting less is open to us.

Not built: letting the daemon's threads scan a quarter each while the runner sleeps. They do not share its address space, so they would interrupt no processor
when they protect a page, which is what defeated the runner's own threads.

## What still bounds it
burst.toml should commit in 1 s with a p99 of 10 ms, and mixed-day.toml's burst in 2 s with tellers at 5 ms. **Neither has been shown to.** At 848b1446 they took 2.0 s and 4 to 8 s.

The runner's one thread bounds the first. This profile is of a prototype on 848b1446, on ten cores of a shared machine, whose burst took 1.2 to 1.3 s.

| The runner's work | Seconds |
|---|---|
| The guest's own code, and one fault for each page | 0.51 |
| Scanning 2 GiB of page tables at each cut | 0.47 |
| Changing protections | 0.18 |
| Copying and sums | 0.17 |
| The rest | 0.12 |

The first row is the roofline while each page costs a fault. Other threads could share the scan and the copy, for an estimated 0.8 to 0.9 s. That was not built.
mixed-day.toml has not been profiled. Its burst shares paths and stores with ledgers that write at the full rate, so the runner may not be its limit.
