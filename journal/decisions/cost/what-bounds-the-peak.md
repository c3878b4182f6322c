# What bounds steady, peak and national

The goals are a p99 of 3, 10 and 25 ms. **All three are missed.** Figures are from 32 virtual processors that ran nothing else, with HTTP/2, the data in RAM, nearly empty VMs and runs of 5 to 7 s.
Runs in which other tenants took more than two and a half processors are left out.

| | p99, ms | µs for an instruction: daemons; runners; bank; generator | Checkpoints; thread switches | Processors |
|---|---|---|---|---|
| steady | 5.5, 6.2 | 1,640; 530; 165; 155 | 1.6; 28 | 8 |
| peak | 23, 23, 25 | 317; 68; 39; 78 | 0.31; 3.4 | 26 |
| national | 5,000, 4,700 | 155; 34; 19; 47 | 0.11; 1.6 | 26 |
| A skeleton with the same steps and no bookkeeping, at 25,000 a second | 0.7 | 82; 32; 20; 18 | | |

Later runs of peak, with three other seeds and a later build (3e7b81ea), had 171, 478 and 215 ms at the same cost, since the busiest VMs fell behind as they do in national.
With the pacing of payers and the journal's change below they had 71, 304 and 217. Whether the seeds, the build or other tenants made that difference was not found.

## peak: the machine, not one thread
It takes as many processors as national does at twice the rate. All spare time goes into smaller batches, and an instruction then costs over three times the skeleton's.
Threads wait for a processor at each step. Of the mean wait of 10 ms, 4 pass before the cut, 3.5 in the commit, and 2.5 outside the primary.

The core's profile is flat:

| % of the core's thread | |
|---|---|
| An epoch, from the ring to the log. LZ4 is 5 of that, and the journal 7 | 34 |
| Appends, acknowledgements and what a commit releases | 22 |
| Waking other loops and runners, and waiting for events | 16 |
| Admitting a request | 13 |
| The tick | 3 |

Unpacking checkpoints is under 2% of all processor time, and copying requests' bodies 1% of the core's. The tick is too short to matter at these waits. So none of the three was changed.

## national: one key
The busiest VM gets 15,000 instructions a second, and its commonest key 80 of them. Each must wait for the outcome of the one before. So the way from an outcome through the guest, a commit and the bank
back to the next outcome must take under 12 ms, or that key's queue grows without end. The generator sends nothing beyond 1,024 requests after the oldest open one, so the whole VM then falls behind.

At that load the way takes over 20 ms: 12 until the cut, 8 in the commit, and the bank's own delay. So the seconds pass in the generator, while the busiest core thread is 0.7 busy and five processors are idle.
A second core thread would not cure that. The cost of an instruction must fall until steps no longer wait for processors.

## Tried, and not taken
One run each, unless two are given.

| p99, ms | steady | peak | national |
|---|---|---|---|
| As it is | 5.1 to 6.2 | 23 to 25 | 4,700 to 5,000 |
| Guests are woken together after a fixed 0.3 ms; 0.7 ms | 6.0 | | 3,600 |
| ... 1 ms; 1.5 ms | | 51, 48 | 4,600 |
| ... 2 ms; 3 ms | | 277 | 4,900 |
| An outcome waits for the next request, up to 2 ms; up to 4, with 1 ms for requests | 4.9 | 53 | |
| Runners at the daemon's priority, with 1 ms; with 2 ms | | 205 | 4,600 |
| Loops leave the core's thread at a load of 0.35, which costs a fifth more | 5.8 | | |

Those runs also had [the pacing of payers](../replication/writers-that-pay.md). Earlier batching had gained on eight processors, and it did not here: the core is busy enough that the present rule already waits for about 2 ms.

A busy VM rewrites its journal after about every 750 instructions. Putting that off by up to 3 MiB while requests are open sent a tenth fewer bytes. But the p99 did not clearly change,
and in one pair of runs the median failover took 258 ms against 232.

A woken guest's turn was also counted from its waking, and not from its last cut, so that all gathered inputs would share an epoch. That made no fewer checkpoints: 0.34 against 0.33.

Not tried: PGO, which gave 5 to 10% in a prototype; frames written without a hand-off; a pause between the turns of the clients' loops, which would save up to a sixth of the switches.
