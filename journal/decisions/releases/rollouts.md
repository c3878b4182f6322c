# Judging a rollout, and going back from any machine

## The problem
`keel apply` watched only for crashes. A program on the wrong port, or one that panicked in every handler, reached all 100 VMs with exit code 0, and 2,850 payments got
a final 502 while `status` stayed green. Going back sent a local copy of the old root again, which left added files in place, had no secrets, and failed above 64 MiB.
With `root = "."` the folder of copies was itself part of the root.

## Where an unfinished rollout is recorded
[A record has since replaced the labels](a-rollout-is-one-record.md).

The cluster now keeps each VM's release and the one before. That alone does not tell a VM that was changed a second ago, by a command that was then killed, from one
that has run its release for a month.

| Design | Why not |
|---|---|
| Notes in a local folder, as before | A CI job's next run is on another machine |
| Treat every VM that has a previous release as unconfirmed | A service that fails a month later would be sent back by an apply that changes nothing |
| A record for each rollout in etcd | A new format, with its own rules for rebuilding and collecting |
| **A label on the VM** | Chosen. It has a route, goes with the VM, outlasts a rebuild of the lease store, and a selector lists it. It costs two writes for each VM |

The label also has the old program's counts of errors, which the primary forgets when the new one starts.

Only one earlier release is kept. After A, an interrupted B and then C, the way back would be B, which may be why the rollout was interrupted. Always going back to A
first would run A on data that a good B may have migrated. So a VM goes back first only if B shows a fault.

## Counting errors
The primary reads each reply's status. The counts are not replicated: that would add to every checkpoint, and a failover can simply start the watch again.

| Window | Why not |
|---|---|
| Since the program started | A month of good replies hides an hour of bad ones |
| The last minute | When clients give up, a dead service looks well again, and a repeated apply exits with 0 |
| **The latest 1,000 replies** | Chosen |

Health checks are left out, or one good check would halve the share of errors on a quiet VM. Hosts do not poll health paths: each check is a checkpoint on three replicas and
a remembered reply, and would wake thousands of idle VMs.

## What is a rise
A simulation looked at each VM 20 times, 20 replies apart, against a baseline of 1,000 replies. Each cell is the share of rollouts that were sent back.

| Rule | 5% errors before and after, 100 VMs (100 runs) | 5% to 15%, first VM (1,000 runs) | 0 to 2%, first VM (1,000 runs) |
|---|---|---|---|
| Any 5xx | 100% | 100% | 100% |
| Twice the old share | 100% | 99.8% | 100% |
| Fisher's exact test, below 0.001 | 28% | 99.6% | 85% |
| **The same, divided by the number of VMs watched** | 0 | 99.6% | 85% |

The first VM goes alone, so the division costs nothing where it matters most. A missed 2% has more chances in the later batches, though with a stricter threshold.
Keel's own 502 needs no statistics if the old program had none: the request may have run, and its client can never learn the outcome.

A handler that never answers gives no errors at all. It is found by its open requests, unless swaps are open too, since then the bank may be the cause.

## Details that the manual leaves out

A file's `safe_to_end` or `kind = "worker"` also declares a running release that has none, if its program, files, arguments, variables, port and outlets stay the same. For any other change, declare that

A VM does not serve if its program has crashed or exited with an error. A service also fails if it has ended, does not listen or pass its health check within
`start_within_s`, answers none of its open requests for 30 s, or gives mostly 5xx.

A program that the command has started must do better. It fails if its policy has to restart it, or if it gives clearly more errors than the old one did.
If a program is silent because it waits for an outlet, the command does not blame it, and exits with 5 after 30 s.

While a rollout is unfinished, any file that gives those VMs other releases or sizes is refused with the reason `other_rollout`, even the old file. A repeat and `--abort` take over from one that is still running, which can then change nothing more.
Nor can a command change or prune a VM that a later one has declared, even if it was still waiting for your answer then.
