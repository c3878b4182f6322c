# What a bulk accept may free

**The problem.** `keel vm accept --listed` rests on the operator's word that no client will repeat a request. A guest that pays with no request needs more, and a restored batch paid five salaries twice.

| Option | Why not, or why |
|---|---|
| Free only what is declared `between-requests` | It is the only proof. But a service needs no declaration until its first restart, so a restore of a hundred ordinary VMs would free none |
| Leave out whatever counts as a job | The first idea. A program that reads the inbox itself has no port, and so counts as a job too, though it only answers |
| Let `--with-taken` free these too | The released runbook ends with that flag and a selector, so whoever follows it to the end would pay the batch again |
| **Leave out all that the state shows may pay unasked, until it is named** | Chosen |

The state shows it by a declaration (`job`, `worker`, a run's name, `on-exit`), by a pending restart, by a payment outside any request, by data over TCP, or by having no port and never having paid for a request.
A VM that could repeat no swap and can make no call passes anyway. If the copy's holder is too old to say, the VM is left out.

**What is left.** An undeclared service with a timer passes if that had never paid while the service was idle, or if 0.6.0 made the backup. The manual says to declare it `on-exit`.
