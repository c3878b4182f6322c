# A new controller stalled its host

Found by a developer (a model), [on 198 machines](../../decisions/failover/half-a-second.md#what-the-second-run-showed).

**How it showed.** The host that became the controller of 4,000 VMs stood still for 0.2 to 1.1 s, dozens of times, and eight of its VMs failed over.

**Cause.** A whole round ran in one turn of the thread that renews leases, the shortest of which lasts 150 ms. On one machine, with a made-up view of that fleet, its parts took this much processor time:

| Part | ms |
|---|---|
| Counting what hosts carry | 6 to 9 |
| Planning, when calm or with a site lost | 43 to 56 |
| Encoding 2,660 announcements, when half of the hosts report late | 58 |
| Rebalancing, when all hosts are filling | 194 |

A new controller has yet to connect to most hosts, so late reports are likeliest then.

**Fix.** A round has named stages, and takes as many turns as it needs. Work is counted in steps, so the simulator stays repeatable.

**Cost.** A round over 4,000 VMs takes some twenty ticks, and more if it announces much. A small cluster's still takes one.

**What is left.** A few passes that only count still go over all VMs in one turn, at about 2 µs for each. The fix was not run on separate machines, and these times do not add up to the longest stall.
Nor can one machine show whether a fifth of a lost site's VMs still take over 3 s on 200 loaded ones. In that run etcd's processors and the load generator set the limit, and the simulator has neither, so no scenario shows it.

**Tests.** `SicknessUnderControl.AControllerThatLacksReportsAnnouncesFewRecordsInOneTurn` and `LargeFleet.IsPlannedAndRebalancedInManyTurnsAsItWouldBeInOne`.
