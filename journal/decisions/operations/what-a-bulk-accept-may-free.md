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

**Undeclared services.** That rule took the lack of a sign for proof. A service with a timer passed if that had never paid while it was idle, or if 0.6.0 made the backup.

| Option | Why not, or why |
|---|---|
| Look for a timer in the guest | Every idle Go, Node or Python server has one |
| Free it, and hold any payment that it makes outside a request | A busy service always has a request open |
| **Leave it out, unless the operator vouches for all such with `--with-undeclared`** | Chosen. The default is safe, and a hundred ordinary VMs still take one command. The option frees nothing that has shown work of its own |
