# Flow control

The sizes of the windows have since changed: see [short-queues.md](short-queues.md).

The problem: under overload Keel collapsed. Each VM could have 32 MiB queued at each follower, whatever the other VMs had there. A disk
serves its queue in order, so promises, takeovers and quiet VMs waited behind all of it. The timers then took the delay for a fault, and
answered with hand-overs and copies. A backup that was much slower than its peers was left behind, and a takeover then waited for it.

To see this, the simulator got disks of limited speed (`tools/sim/world/queued_store.h`). They reproduce the long waits and outages, and
`brownout.toml` reproduces the needless hand-overs. Needless failovers and abandoned takeovers were not reproduced. The design below replaces
the commit window of [bursts.md](../guests/bursts.md) and the pacer's judging of speeds in [catch-up.md](catch-up.md).

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| A smaller window for each VM | A runner's least epoch is 128 KiB. Sixty replicas with one each are still seconds of a slow disk |
| A rest after each slow commit | It needs no shared state, but wastes a disk whose syncs are merely slow, and VMs would rest in step |
| One window for a whole host, which guests take before they cut | A VM behind slow backups would hold it against the rest, and a third replica's queue would stay long |
| A window for each receiving host, taken after the cut (in use) | The backlog waits in the sender's memory, where others can pass it. Each sender waits for one host only |

A second rule, slack, paces the guest by any replica that still makes progress. It is the price of the 3 s promise while no stand-in can be
recruited: one slow backup now slows the heavy writers that use it, where before it was dropped.

## In the simulator
`build/test/sim_test --gtest_filter='Overload*:SharedDisk*:*SlowBackup*'`, with the protocol from before adaab63 and after it.

| | Before | After |
|---|---|---|
| 20 writers offer ten times what a shared disk takes: a quiet VM's slowest answer | Over 10 s | 0.67 s |
| ... the disk's share that goes to checkpoints | 91% | 100% |
| ... the same VM, 5 s after the load ends | 1.8 s | 22 ms |
| ... the worst outage after a crash | 16.4 s | 2.0 s |
| A quiet VM beside five writers on 16 MiB/s disks; beside a copy | 830 ms; 1.6 s | 142 ms; 228 ms |
| The primary dies beside a link of 2 and 5 MiB/s | 16.4 s, 6.8 s | At most 1.4 s |
| ... beside a disk of 2 and 5 MiB/s | 23.8 s, 6.0 s | At most 1.4 s |

## With real processes
Alternately with 62c6144, with data in RAM behind the imitated slow disk, on a machine whose load average was 50 to 75 for the first two runs.

| | 62c6144 | Now |
|---|---|---|
| `keel bench workloads/brownout.toml --duration 50`: `all_p99_ms` | 728, 1,330, 2,453 | 200, 169, 143 |
| ... hand-overs | 12, 5, 5 | 0, 0, 0 |
| ... `background_done` | 0.56, 0.55, 1.0 | 0.55, 0.87, 0.91 |
| `keel bench workloads/saturated.toml`: `outage_s` | 6.6, 6.6, 6.6 | 1.8, 1.8, 1.8 |
| ... `setup_s`, most of which is filling the VMs | 3.0, 3.2, 1.5 | 5.4, 5.5, 1.4 |

The brownout's target of 50 ms is missed. Each of a disk's three senders may keep 40 ms of data in its queue, and the pages that it
applies join the same queue. Filling was slower while the processors were overloaded, probably because all of a host's VMs now share 1 MiB.

## How small a window may get
The first version aimed at about 9 ms all the way down to 128 KiB. It was run on a quiet machine with a real disk, alternately with 62c6144.
That disk was saturated by the set-up, for both.

| | 62c6144 | The first version |
|---|---|---|
| burst.toml for 9 s: its p99, ms | 50, 398, 31 | 31, 40, no result in 70 s |
| ... neighbours' p99, ms | 11, 263, 14 | 14, 15 |
| ... the burst, s | 2.2, 4.7, 2.6 | 2.1, 4.7 |
| disk.toml for 8 s: p99, ms | 256, 160, 2,971 | 324, 265, 184 |
| ... `background_done` | 0.13, 0.61, 0.03 | 0.05, 0.13, 0.10 |
| Both runs with their set-up, s | 86, 115, 131 | 225, 178, 191 |

So it lost throughput, most likely because it shrank for delay that its own bytes did not cause. A window now shrinks below 1 MiB only to keep
within 40 ms. The first version's brownout gave 99 ms once, and 132 to 292 ms in three runs under heavier load. **The version in use has not
been measured on a real disk.** The targets for bursts (25 ms, 10 ms and 1 s) were not met by the first.

## Wrong guesses
- That a late checkpoint is early enough a sign. A guest at 16 MiB/s was 15 s ahead of a 2 MiB/s disk by then, and the outage was 4.1 s.
  The speed of the latest answer now predicts the lag.
- That a slow answer means a stalled follower. A stalled follower is not waited for, so a slow one that is taken for stalled falls further
  behind. Only a follower that takes nothing at all is stalled now.
- That a copy's confirmations show its receiver's load. They came from the page cache. Each now follows a write to the log.

`Yielding.*` compared the durations of two copies, and so tested a moving average of commit times, which is gone. A scenario now times another
VM's answers during a copy. The scenario of a move under churn passed with 12 other seeds. Why it failed for some before was not traced.

## Still open
- A backup that has just returned, or has just become slow, is seconds behind until the guest's half pace has worked that off. A takeover in
  that time can take over 3 s. Only a stand-in that takes the log at once can cure that.
  [Stand-ins](stand-ins.md) now cover this once they are whole.
- Five minutes on 20 hosts and 400 VMs, and several VMs bursting on one host at full speed, were not measured.
