# Starved hosts hand their VMs over

**The problem.** On [the fleet](../../measurements/where-the-time-goes.md), 41 of 198 hosts lost over 15% of their cores to the hypervisor. They were the primaries of 95% of the slowest hundredth, for a p99 of 66 ms.
Three that lost four fifths were judged sick, and 63 VMs failed over. Nothing moved a VM before that.

## What shows starvation
| Option | Why not, or why |
|---|---|
| The stolen time in `/proc/stat` | It misses a cgroup's limit, and not every hypervisor reports it. Not built |
| How late the main thread is | A host's own VMs cause that too, so VMs would move under load alone. It only bars an heir |
| The lease that the host asks for | It follows the worst single stall for tens of seconds. Not built |
| The mean lateness of the pulse's thread (in use) | That thread [is punctual](detection.md) on a swamped machine. No wait counts for over 20 ms, so one pause moves nothing |

The bar of 2 ms is a guess, from about ten waits for a processor in an instruction and a goal of 25 ms. The fleet's hosts were not measured in this way.

## Why it cannot cascade
- An heir must say, after the holder's trouble began, that neither of its threads is late. The holder looks again when the heir is ready. So a stall of a machine that hosts share moves nothing.
- A host that was starved takes no VM for 30 s. A VM that starves whichever host runs it therefore stops at its third host.
- One VM leaves in 250 ms, so an heir feels each before it has many. It offers only three quarters of its memory, since the rest is for failovers.
- A host that stands still again and again is not rationed, since its backups would take the VMs 200 ms later.

Such a host could also have stopped its guests and invited its backups, as one on a bad link does. That is quicker, and the bench would not count it. But it is a failover in all but name, with no last checkpoint, so it was not built.

## Figures
| Five VMs in the simulator | The slowest answer |
|---|---|
| No fault | 25 to 26 ms |
| The primary runs 3 ms in 30 | 86 to 87 ms |
| The same, once its VMs have left | 23 to 25 ms |

With real processes and four VMs, on a machine with a load average of 85:

| The daemon runs | Its VMs |
|---|---|
| 4 ms in 12 | Were handed over, 0.3 s apart |
| 20 ms in 105 | Were handed over together, and no backup suspected it |
| 4 ms in 100, with six busy VMs | Failed over after 0.6 s, as before |

In 15 runs of overloaded writers on that machine, no VM was handed over for starvation.

## Open
- **The fleet has not been run.** Whether its p99 falls to 25 ms depends on its hosts crossing the bar, and on VMs having a backup that does not.
- A host that suddenly gets only a few ms in 100, or stalls for longer than its lease, still loses its VMs by failover.
- A hundred surveys at once starve every host together, so no heir would help. That was not worked on.
- VMs do not come back when the host recovers. A host that has taken some has less room to inherit a rack's.
