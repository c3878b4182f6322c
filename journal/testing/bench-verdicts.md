# A slow cluster is not a wrong one

## False violations

An overloaded run reported 2,030 violations, and none was real. When `drain_s` ran out, the bench audited each guest at
once. The guests went on through their backlog, so the bank's log, read later, had swaps that the audits did not. Two VMs
with chains of three, a bank that takes 500 ms and `drain_s = 0` reproduce it in six seconds: 10 violations and 6 lost.

| Option | Verdict |
|---|---|
| Compare the audit only with the bank's swaps up to the audit's count | Rejected. A guest that had forgotten its last swaps would pass |
| Skip the audit of a VM that had open work | Rejected. Overload is where damage is likeliest |
| Stop sending, wait until the VM has answered all that it was sent, then audit | Chosen. At most 1,024 requests are open for each VM, so the wait ends |

Every other verdict was then read with one question: could a correct cluster that is merely slow cause it? Those that
could became `undecided`, `unanswered` and `unsettled`, and they still fail the run. Two more were found that way. Hosts
are asked at different moments, so one round could see a VM on two of them. And on a running cluster, a busy host that
missed pings for 3 s counted as a crash that was never failed over, even while the bank was deciding its swaps.

## Chains

A chain was timed from its arrival to its last decision. With three steps and a bank that takes 500 ms, the median was
1,008 ms, nearly all of it the bank's. The audit log does not say when an answer left.

| Option | Verdict |
|---|---|
| The bank records when it answers | Exact, but `--programs` also runs an older bank, which would not. The old build would look worse for no reason |
| Subtract the workload's median delay | Wrong by the whole spread of the delay, at the p99 most of all |
| The guest notes when it hears each outcome | Chosen. Its clock can only be early, which counts against Keel |

The guest's word could hide an outage that falls between a decision and its delivery, so a wait in which the generation
changed counts in full. A stall of the same primary in that gap is hidden from that step, but not from new arrivals.

The first plan was a list of times in the reply. A chain of 1,000 already fills the reply's 16 KiB. So a swap's number went
from 64 bits to 32, and the time took the other four bytes. Old histories then read as a time of zero, which falls back
to the bank's decision.

An instruction without a chain that waits for its key is still timed from its arrival. Timing it from the outcome before
would hide most of a stall on a hot key, and would change figures that are compared with earlier releases.

## Details that the manual leaves out

The later swaps of a chain are timed from when the guest got the outcome before, so the bank's time to answer does not count as Keel's.
Nor does it count for a chain that waits behind others on the same key, unless the VM changed hosts meanwhile.

The generator sends each instruction to its VM's primary, and tries the other hosts too if that is silent.
It leaves at most 1,024 unanswered for each VM, and fewer when the host's credit runs short. Later ones wait their turn, and that wait counts in their latency.

`--chaos` starts a fault of any kind about every 2 s, with up to three faults of hosts at once. Only one disk or lease store
is emptied, restored or cloned at a time, until every VM has been repaired.

Cause other faults from outside. The bench pings each host and the bank every 100 ms, and counts a silence
from the last answer. Any of them may lose power and come back. Their clocks need not agree: the pings
measure each to within half a round trip. Costs come from the hosts' metrics, so they leave out the lease store
and the runners' memory, and `floor_p99_ms` is that of the bench's own machine.
