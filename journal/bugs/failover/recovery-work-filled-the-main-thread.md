# Nudges and queued ticks filled the main thread after two faults

Found by a developer (a model), with `workloads/two-faults.toml`: 1,000 VMs on four hosts, a crash, and then a pause of 10 s.

**How it showed.** With [urgent copies bounded](urgent-copies-stalled-a-host.md), the cluster still collapsed as the paused host woke: 454 needless failovers, on a machine that others were using.

**A wrong turn.** The main threads logged one stall of 200 ms after another, yet a profile was flat and had them at 36% of a core. The scheduler's counts showed them waiting for a processor 70 to 90% of the time, behind compilers. Only runs on reserved cores meant anything.

**The first cause.** A replica that waits for its pages has no vote, so its feeder never counted as done, and nudged it every 50 ms. Each answer ran the holder's `advance`. That is 40 messages a second for each waiting copy, where a VM with one instruction a second has 8.
Such a replica is now nudged once a second. On reserved cores, the open instructions 4 s after the crash fell from 267 to 74, in one run each, though other changes came between the two.

**The second cause.** There were still 138 needless failovers. A second after the wake, two healthy hosts read no message for 3 s, not even their own, and logged no stall. So ticks ran while messages waited, which means that the ticks were in the same queue.
The pulse posted a whole tick for every beat with news. A woken host gives way for each of its VMs, and repeats those invitations in every beat for 1.5 s. That is 75 ticks, and with 450 VMs that are not at rest a tick takes about as long as a beat, or longer.
Only one such tick may now wait. This cause is from the event logs and from reading: no profile of that moment was taken.

**Tests.** `CopySlots.ACopyThatWaitsForItsTurnSendsNextToNothing`, which was not run against the earlier code. The simulator's ticks take no time, so only the workload can show the second cause.

**Cost.** If a replica breaks off a waiting copy and its report is lost, the holder learns of that within 1 s, where it took 50 ms.
