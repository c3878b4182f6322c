# Replacing a program without losing a confirmed write

## The problem, twice
At first `vm restart` cut one checkpoint that cleared the memory and loaded the new program. A program that aborted before
`main` destroyed the old memory, and the command could still exit with 0. The second design suspended the old program, ran the new
one on trial, and committed its first 32 MiB of epochs with the load. If it failed, the old one resumed as it was.

That rested on a wrong guess: that a disk format which survives a crash is enough. Ordinary databases confirm a write and flush it
later, and count on `SIGTERM`. A Java service on H2 confirmed 865 payments, was restarted, and had 837 in its ledger. Once the
old program has handled the signal it cannot be resumed, so the promise to resume it had to go.

## Options
| Option | Verdict |
|---|---|
| Stop, start, and start the old release afresh on failure, as systemd would | Every bad release costs the service its memory and two starts |
| Hold back the old program's shutdown too, and commit it only with the new program | Its swaps and replies could not go out, and a shutdown that waits for one never ends |
| Stop, then run the new one on trial as before | A Java start changes far more than 32 MiB, so it would run twice while requests wait |
| Rehearse with the old program suspended | Needs no snapshot, but requests wait through two starts, and through all 60 s of a wrong port |
| **Rehearse beside the old program, throw that away, stop, start for good** | Built |

Only the last was built. Its old objections were that both programs share a disk and the stream's numbers, and that a program
which fails only sometimes passes. The rehearsal gets a snapshot, and its swaps go nowhere. A program that passes and then fails
costs the old one its memory, but after a clean stop. The price is the new program's memory on the host, and a start run twice.

## The snapshot
The store can pin a view, as it does for an export, but then the whole host reuses no space until the program is up. So the replica
reads each block before it first changes it. Past 256 MiB of those the snapshot lapses, and the rehearsal counts as passed, since
a failure on a mixed disk proves nothing. The first version took the snapshot at whatever had been applied. On a stopped VM that
could be before the last restart's files.

## The signal
A kernel is part of its guest's memory, and the released one has no way in for a signal from outside.

| Option | Why not |
|---|---|
| A new kind of input, or a new result of `idle` | Only new kernels would understand it |
| Make a thread call `kill` | All threads may be blocked, and only the kernel can wake one |
| Call the kernel's function at a known address | The address depends on who compiled the release |
| **Turn the kernel's next `idle` or `run_thread` into a jump to its handler of `kill`** | Built |

The handler returns 0, which both callers take for "nothing happened". A new kernel names the handler. In a released one the runner finds
the table of system calls by its shape. The signal is sent by a new machine, which is also how the requests that the old one had not
taken are kept from it. The guest's state notes the restart's id, so a failover sends no second signal, which many programs take for "stop now".

## Where executables rest
| Option | Why not |
|---|---|
| In the device state | Its image has 64 MiB, and holders keep it in RAM |
| In the guest's memory, as for a restart policy | Two programs need not fit, and the guest's own memory is what gets replaced |
| Files on each host | Copies, repair, exports and encryption would each need a second path |
| **Pages of the state image after the journal** | Built |

No host reads those pages except to start a release, and all that handles pages handles them. There are three slots, so that a failed release
does not push out the one before. The cost is the files' size on three disks, and 24 more comparisons in a copy. A released host refuses
to compare such pages, so the replica says in `CopyDone` whether it has them. Asking the level would be wrong, since hosts learn of it at different times.

An older holder would replace the program and leave the record as it was. So below level 5 the same phases run in the holder's memory only.

## What "up" means
With a port: listening on it. Time counted too at first, and a program on the wrong port was rolled out to 100 VMs.

Without one: the first request for an input, an exit with 0, or 8 s of running under a lease.

- "It answers a request" would prove more, but no request is harmless to every guest.
- A fixed time alone would add that time to every restart.
- A sleep does not count, or `sleep(1); abort()` would pass.
- A program that never asks for input is legal, so time must count in the end.

## Stopped and ended programs
A stopped guest's memory can hold confirmed writes, so it runs for its `SIGTERM`. But an operator may have stopped it for paying wrongly. So an
epoch with a swap is dropped, and the restart waits for `vm start`. A program that had ended by itself is loaded again after a failure, but not run: it may be a job that has paid.

## Requests that wait
A host held a request for 15 s, and a `static_assert` kept a restart's default times within that. A grace period and a Java start do not fit.
The 15 s now count from the restart's end, and the holder tells a relaying host so whenever that repeats its request.

## Arguments
They are in the state image, not the record: 64 KiB for each VM is too much for etcd's reads, and they must change in the
same checkpoint as the memory. Reports on all of a host's VMs leave them out.

The first release recorded none, but its loader left them at the top of the stack, so a restart reads them there. If their
count no longer matches `argc`, the guest has cut them up, and the restart asks for them. Always asking would have broken
the documented command for every VM from that release.

17,000 bytes failed on the 16 KiB limit for HTTP headers. Moving arguments to the body would have left `args` short of
the stated limit, so operators' request lines may be longer instead. `caf\xe9` was replaced by the JSON writer, hence
`argv`. Looking for other cases found that CLI11 splits `[1,2]` into two arguments and drops `[]`.

## Following the VM
The host that a client asks makes one attempt for each holder, and watches the record meanwhile, because a host that has
lost a VM never answers for it. Retrying in `keel` alone would have left the API's other users out.

## A host that cannot run the guest
A VM was "running" once a process had been asked for. Now the runner says when it has entered its sandbox, which needs
no disk, so a slow disk is no reason to leave. The heir is the next member in the record's order: with the usual choice, by
hash, two broken hosts could pass the VM between them for ever.

It was a wrong guess that this would be enough. A drain sent a VM to the broken host, which handed it back to the drained
one, and so on: 49 generations in 30 s. So a host now reports that its runner fails, until a guest runs there or for 30 minutes.
The controller then does not rebalance primaries to it, and chooses it last for a move or a drain. An operator can still name it.

## Details that the manual leaves out
If new files are lost with the primary and the command is not repeated, the VM keeps its old release. In a rehearsal a service is told that each swap was made, and if it then fails, it is tried again as if no key existed. With `--kill`, the old
program of a restored or imported copy that has never started does not run at all. Nor does one that has not run since a forced recovery.

A program that has waited 2 s
for a callee is given other VMs' calls even during a restart, in case one is a call back. A restart's `request` that comes again with another program, other files or other settings gets 409. Files' times do not count. With a restart policy and no files, a copy of the executable takes up some of the VM's memory.
