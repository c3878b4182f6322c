# Sharing a turn among a host's VMs

A checkpoint cost the hosts up to 1 ms, and an instruction about 80 µs. The plan was to let all of a host's VMs share each step: one write to each peer, one post to the store, one sync and one wake-up.
**It gave about 3% of the time of the daemon's core, wire and store, where a quarter was hoped for.** Most of a checkpoint's cost is not in the steps that can be shared.

All figures are from three hosts with 27 small VMs and the data in RAM, on eleven virtual processors of a machine that was also compiling. No run at full size finished, so none of this shows a p99.

## How it was measured
Neighbouring runs of one build differed by more than any change did, and so did two clusters run side by side. So each change got a switch in shared memory, which a script set anew every 260 ms within one run of 20 s.
It summed each thread's time and wake-ups for each setting, leaving out the first 60 ms. Differences of a few percent then show, but each table is a single run. The switches were not kept.

A cheaper daemon cuts more checkpoints, since it gathers for less long. So time is given beside the checkpoints for an instruction.

## Where the time goes
Runs at 8,000 and 14,000 instructions a second fit 850 µs for a checkpoint and 65 for an instruction, in the core, the wire and the store together. Of the 850, the core has 330, the wire 190, the store 200 and the log's threads 150.

| % of the thread's time, for numbered requests | |
|---|---|
| Core: an epoch, from the ring to the log. LZ4 is 6 of that | 35 |
| Core: admitting a request | 17 |
| Core: what a commit releases, and the rest of the primary's turn | 16 |
| Core: appends and answers, as a replica | 8 |
| Core: waking other threads and runners | 7 |
| Core: the tick | 6 |
| Wire: sending and receiving in the kernel; TLS; unpacking and checking; waiting | 25; 25; 11; 9 |
| Store: applying to the index; appending and acknowledging | 53; 30 |

No function of Keel's own has 1% of the core. A lookup in a map of three followers shows in the profile, which suggests cold caches, but the machine has no counters to show that.

| Bytes for an instruction | Checkpoints | The guest's changes | The journal's events | Its rewrites | Tables | All, as sent |
|---|---|---|---|---|---|---|
| Numbered requests and swaps | 0.5 | 3,500 | 1,900 | 340 | 150 | 3,400 |
| The gateway and calls | 0.9 | 15,000 | 3,700 | 700 | 580 | 10,800 |

So on the ordinary route the guest's own changes are three quarters of what is packed, sent, stored and applied.

## What was kept
1. **The convoy goes on under load.** The spare backup was released after 3 ms or 32 KiB, which most commits of a loaded host pass. Now the wait is twice the usual passage, from 3 to 10 ms, and the bytes are what its path carries in 2 ms, up to 256 KiB.
   A passage is counted from its own sending. The time of the whole commit would include the wait for the spare, and one slow disk would then drive the wait to its limit.
2. **An answer that commits nothing does not advance the primary**, unless it reports applied bytes or much is uncommitted. Advancing once at the end of a turn would save less, since a VM's three answers seldom share a turn.
3. **A replica hears once of a run of applies**, up to 128 KiB.
4. **The store's worker that slept least gets the next job.**

| The gateway, 3,000 a second | Checkpoints | Spares released early | Advances | Core; wire; store; log, µs | All four | Mean commit, ms |
|---|---|---|---|---|---|---|
| Before | 0.78 | 54% | 4.1 | 596; 377; 301; 161 | 1,435 | 8.1 |
| With all four | 0.76 | 15% | 2.7 | 580; 373; 292; 144 | 1,389 | 9.4 |

| Numbered requests, 8,000 a second, short of processors | Checkpoints | Spares released early | Advances | All four threads for a checkpoint, µs | Mean commit, ms |
|---|---|---|---|---|---|
| Before | 0.154 | 76% | 4.7 | 1,710 | 18.1 |
| With 1 | 0.165 | 39% | 4.6 | 1,650 | 15.9 |
| With all four | 0.168 | 34% | 3.2 | 1,600 | 16.2 |

The second run fell behind its load. Its threads were as busy with each setting, within 3%, so what shows there is more checkpoints for the same time, and not less time.
Changes 2 to 4 were timed only together. The counts show that 2 does what it should, while 3 and 4 have no gain of their own on record.

**What 1 costs.** A commit that waits for one backup gives up the faster of two, and the gateway's mean commit was 1.3 ms longer. A backup that dies holds up one checkpoint of a loaded host for up to 10 ms, in place of 3.
A host whose commits take under 1.5 ms waits as before.

## Tried, and not kept

| | Result |
|---|---|
| A core that would sleep takes its next turn only 1 ms after the last began, and wakes others at a turn's end | 486 µs became 455, with a quarter fewer wake-ups, and all the hosts' time fell by 4%. But each commit took 0.9 ms longer, and a busy key must get round in 12. A wake-up is thus worth about 50 µs. Not judged on a quiet machine |
| Waking others after 1 ms of a turn, in place of 0.2 | 1% less, with 2% fewer checkpoints and commits 0.3 ms longer |
| The same pause for the clients' loops | They took a tenth more, since most pauses ended in a sleep |
| No polling | No change |
| Always holding 256 KiB for the spare | No gain. Its bursts sent more connections out to bulk threads |
| A connection goes out to a bulk thread only at 50 MB/s, or for 1 MiB | About a tenth less for the wire on the gateway's route. But one thread then does it all, and writers of blocks were not tried |
| Huge pages for the heap, and for the daemon's code too | Within the noise |

## Wrong guesses
- That wake-ups were most of a checkpoint's cost. At five or six of them, they are about a quarter.
- That batching would give much more with a longer convoy. A loaded loop already takes all that has arrived in one turn, and its writes share a frame.

## What stands in the way
Fewer checkpoints, and fewer bytes in each, save far more than sharing does. Beyond that the profile is flat, which calls for profile-guided builds, or for a backup that stores from the thread that reads its socket.
