# What a service waits for

## The problem
Go made 27 to 29% of its native payments a second, against a goal of 35. Python, Node and Java made 43 to 51%, against 55. Java's first payment came after 5 s, against 3.
**No goal is shown to be met.** All figures here are from a busy machine, where the same code's time moved by a factor of two, so they only show the way.

| Share of the runner's processor time, before | Go | Python | Node | Java, half warm |
|---|---|---|---|---|
| The program | 29% | 59% | 62% | 35% |
| The guest's kernel | 14% | 6% | 4% | 8% |
| Comparing pages | 22% | 17% | 15% | 24% |
| The rest of the runner | 17% | 9% | 9% | 17% |
| Linux | 17% | 9% | 10% | 16% |
| Asleep, as a share of the time that passed | 31% | 13% | 2% | 29% |

Samples of every thread during Python's sleeps showed what it waited for. A backup heard of one commit with the next checkpoint, and applied the old one for 2 ms on its core thread.
The new one had been on its disk for 1.4 ms before it said so.

## What each change gained by itself
The first three were switched on and off in a running cluster. Figures are medians of four short runs, for Go.

| Change | Off | On |
|---|---|---|
| Backups hear at once of a large output's commit | A commit takes 1.60 ms | 1.27 ms |
| Ranges are merged a vector at a time (c1a23979, since removed as a precaution after a Go guest failed soon after a move) | 1.41 ms, and 1.70 with both off | 1.27 ms |
| A service is cut once half of its inputs are answered (ce3cbd69, since removed) | 2,388 a second; asleep for 127 µs of a payment | 2,585; 19 µs, for twice as many cuts |
| File calls ask the runner less | Python calls it 580 times for a payment | 475 |
| A root is hashed while it is unpacked | The hash took 0.15 s | Not timed |

Python's gains were within the noise. One run of the whole comparison, with the fingerprints below, gave Go 29%, Python 55% and Node 52%. Java was not warm, and gave 25%.

Two tests that make thousands of swaps from one Go request failed once each with all of these, under heavy load: the program exited with code 2.
Its console was not read, later runs did not show it again, and the cause is not known.

## What failed
- **Fingerprints in place of reading twins** (dee93f12, removed by 4aadfcdd). A keyed universal hash of each 256 bytes took 230 ns a page in a bare loop, and comparing took 395.
  Real cuts were only 5 to 8% shorter; a later move of the fingerprints out of the twins was not timed. But a checkpoint would be right only with a probability.
  At 4,000 VMs and a million changed parts a second each, one chance in 2^64 comes up in about 150 years.
- Letting Linux note writes, and scanning: a fault took 1.5 µs, as much as three comparisons.
- Closing idle pages sooner, other prefetch hints, epochs of 50 ms, and waking the daemon during a cut gained nothing that could be told from the noise.

## Why the goals stay out of reach
Each payment needs two commits, and Python's four threads let only four payments share one. Its cut compares 2,700 pages, of which 800 have changed. The cut and the sleep are then 30% of its time.
The signals of system calls are about 6% of Go's processor time, and removing them means rewriting code without proof of where its instructions begin.
A second comparing thread would use a core that the native program does not get. Neither was built.

Java's start is a row of stages. In a trace of 9.4 s, on a very busy machine, packing the 195 MiB took 0.8 s, sending and passing them on 1.0, hashing and unpacking 0.6, storing 0.4, copying to two backups 1.2, and the guest 5.4.
The guest used 3.0 s of processor time, was stopped in cuts for 0.75 s, and waited 1.35 s for 1,635 reads. At the default of 400 MiB a second the copies cannot take under 0.98 s.
That limit protects other VMs, so it stays. To reach 3 s, the stages would have to overlap.

## The wait of other guests
Six `keel/guest.h` guests on four hosts, with stores in RAM, for 8 s. The two versions took turns. Each entry is a run's median and p99, in ms.

| | 0.4.0 | With these changes and the fingerprints |
|---|---|---|
| Quiet | 3.59, 5.47; 3.29, 5.65; 4.05, 8.17 | 1.34, 2.02; 1.32, 2.31; 2.42, 7.33 |
| With background writes | 3.79, 7.27; 3.72, 7.18; 4.36, 9.99 | 1.50, 2.45; 1.53, 2.66; 2.60, 8.26 |
