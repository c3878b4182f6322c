# One thread while a host is quiet

steady.toml took 7.3 cores for 2,000 instructions a second, against a goal of 4 cores and a p99 of 3 ms. This replaces the helping of [the team of loops](team-of-loops.md).

All figures here only showed the way. They are from twelve processors of a virtual machine whose other twenty were compiling, with the data in RAM and
small VMs. The same run cost twice as much in one quarter of an hour as in another, so only neighbouring runs compare.

## The bottleneck
No function had more than 4%. The cluster switched threads 66,000 times a second, and used about 130 µs for each switch. A small program showed why:

| On that machine | µs |
|---|---|
| A system call | 0.25 |
| Setting a timer that is the next to expire | 13 |
| Waking a thread on another processor: for the caller; until it runs | 11 to 17; 37 to 59 |
| Reading and writing 1,000 scattered cache lines: at once; after sleeping 0.3 ms; after sleeping 2 ms | 12; 34; **298** |
| The last, in huge pages | 229 |

So a processor that has slept for 2 ms has lost its caches, and each line then costs 0.3 µs. Helping saved wake-ups, but it had the core's, the store's and
the wire's state visited by ten threads in turn, each of which had slept long. The six `keel-log` threads were the coldest, and ran the acknowledgements.

## The roofline
An instruction is two checkpoints. It needs 14 events on the primary and one backup: the request, and the bank's answer; twice each the runner, its epoch, the
backup's socket, two disks and the acknowledgement. At about 30 µs for a sleep and a wake-up, that is 0.4 ms, or 0.8 cores at 2,000 a second. The guests' own 17,000
dirty pages a second and their cuts took 1.7 cores, and etcd with its gates 0.45, whatever the load. So on that machine about 3 of the 4 cores are gone
before the daemons decide anything.

## Options
The whole workload without its spike, one run each:

| | Cores | Of them, the four loops and `keel-log` | Their switches a second | p50; p99, ms |
|---|---|---|---|---|
| Helping (last in 36a20a3) | 8.1 | 5.65 | 36,600 | 4.6; 14 |
| The core's thread runs the other loops until it is 75% busy | 7.4 | 4.67 | 24,000 | 6.1; 22 |
| It always does | 6.7 | 4.46 | 14,500 | 5.2; 25 |

Those runs filled the twelve processors, so their waits rank nothing. Half of it (three hosts, 1,000 a second) does not. Two rounds, in turn:

| | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Helping | 4.6, 4.6 | 3.0, 3.0 | 7.9, 8.2 |
| Four threads, no helping | 4.4, 4.7 | 3.1, 3.4 | 8.8, 10.1 |
| One thread | 3.8, 3.9 | 3.2, 3.1 | 8.5, 28 |
| One thread that polls for 2 ms | 4.8, 4.7 | 2.3, 1.8 | 8.0, 6.4 |
| One thread, pinned; with its processor to itself (one run each) | 3.5; 3.6 | 2.5; 2.8 | 7.5; 9.0 |

In the polling runs the bank and the generator polled too, so some of that gain is theirs: the mean wait inside the hosts fell from 2.2 and 2.8 ms to 1.6 and 1.3.

## Choice
One thread saves a sixth of the processor time at the same median. Its tail was no better and may be worse, since the thread was 60% busy on that machine.
So a busy leader sends loops back to their own threads, one at a time. A further loop now costs a quiet host only a place in a `poll`, which
let [the API have three more](what-an-instruction-costs.md).

Long polling is a real trade, of a processor on each host for a third of the median. It is `capacity.poll_us`, and off by default, since hosts that share a machine
would fill it. Pinning gains a little, but threads and runners inherit it, and it cannot be a default on a machine that others use.

Not built: one `epoll` for the whole team, since a busy host would then pay a hand-off for each event.

## What failed
The leader's load was at first its processor time. Beside other work, the bank's leader got 0.4 of a processor and waited for one the rest of the time. So it seemed
to have time, and kept its connection loops. That run had a p99 of 1.9 s, though its generator was starved too. The load is now the time that a thread has work.

## Tests replaced
The tests of helping went with it: `AHelperRunsWhatItPostedToAnIdleTeam`, `ALoopThatWorksAloneTakesNoHelp` and `AHelperLeavesAnEndlessChainOfTasksToTheLoop`.
In their places are `AQuietLeaderRunsAMembersTasksTimersAndSockets`, `ALoopThatWorksAloneKeepsItsThread` and `ABusyMemberIsSentBackAndJoinsAgainOnceItIsQuiet`.
