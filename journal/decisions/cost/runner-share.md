# The runner's share of an instruction

The runners used a quarter of steady.toml's CPU, and 0.38 ms passed from a request to its epoch. The guesses were too many epochs without output, and too many
comparisons. Counters in the runners, on a short form of that workload and a loaded machine, showed that **neither is worth much**:

| | |
|---|---|
| Epochs without output | 2% to 3% of all |
| Open pages at a cut; changed; newly opened | 60; 17; 5 |
| Comparing them and writing their patches | 60 µs, or 1 µs each |
| From taking the input until the cut | 85 to 96 µs, with the guest's work and faults |
| From delivering the input until the runner takes it | 350 to 490 µs at that load |

| The runners' 1.17 cores | |
|---|---|
| Sleeping and waking. Two thirds of the wake-ups are the guests' own timers | 0.29 |
| Faults, and changing protections | 0.28 |
| Comparing pages | 0.15 |
| The guests | 0.14 |
| The doorbell, and the timer | 0.06 |

A fault, with its two changes of protection, costs as much as about 20 comparisons, and a page is closed after about 16 idle cuts. So closing sooner would not pay.
Prefetching the next pages saved at most 7% of the comparisons' time, measured on alternate cuts of one run, and was dropped. Comparing sums instead of twins would halve
the bytes read, but a client could then choose data whose change goes unseen. Nothing was changed.

## Polling

`keel_poll` had gone from 70 ns to 120, because the gate now saves segments, flags and the x87 status, and each call looks up its buffer in the page table.
A poll that follows a vain one, with no trap or word from the daemon between, is now answered in the gate's first instructions, which save nothing.

| A guest built with the released header, ns at best | Released | Before | Now |
|---|---|---|---|
| `keel_poll` | 70 | 120 | 2.2 |
| `keel_now` | 92 | 116 | 103 |
| `keel_disk_blocks` | 70 | 93 | 79 |

The last two differ from run to run by about as much as they gained. They stay some 10 ns slower than released, which is the price of state that a move used to lose.
