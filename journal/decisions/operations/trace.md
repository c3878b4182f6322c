# Tracing an instruction

## The problem
The only way to learn what became of a request was to send it again, which runs it if it never arrived.

## Where the facts are
Whether it ran, and its reply, were already in the committed state. Times and swaps were nowhere.

| Design | Why not |
|---|---|
| In the state image | They would survive a crash, but every instruction would carry them to three disks. And the time of a commit cannot be in the checkpoint that it commits |
| In the event log | A write for each instruction, and 128 MiB would last a few minutes |
| **A ring in the primary's memory** | Chosen for the times; [the swaps are now in the state too](../../bugs/operations/a-trace-forgot-its-swaps.md). It belongs to the host's replica and not to the primary, so a move keeps it |

A step is shown only once its checkpoint is committed. A deposed primary may have seen its guest issue swap 17, and the next one another swap 17.

The ring's calls for an instruction with one swap took 0.18 to 0.32 µs, in a loop over 20 VMs' full rings. Their effect on a whole instruction's wait was not measured.

## Tying a swap to a request
The first idea was to tie a swap only when one request was open. That is certain, but a busy VM nearly always has several. An epoch says how many inputs the guest took and which
swaps it issued, but not their order, so the runner now adds four bytes to each swap: how many inputs had been taken. A chain follows from there, through outcomes. A tie made while others were
open is marked, because a guest with threads can make it wrong. An HTTP service's kernel takes inputs ahead of the program, so there the order means nothing and is not used.

## Secrets
The first version hid only the present program's secrets. The test then changed one, and the old value came back in a remembered reply, and in a console line that had been printed across two epochs.
So a VM also keeps the values that it has retired, up to 64 KiB, only to hide them.

## Load
A counter for each VM would have made `keel top` wait for a second sample, and given Prometheus 20,000 series. The primary keeps the last two-second window instead, and it rides in the
report that `vm list` already gathers.

## Details that the manual leaves out

A request's state is `unknown`, with the reason, where the VM has no record of the request but cannot prove that it has not run:

- The VM has no client of that name. An `Idempotency-Key` is not a client's name: use `--key`.
- The name is a gateway's, which gives each try of a key a new number.
- The VM is a copy, has been replaced by one, is halted, was recovered by force, or has the name of an earlier VM.

A key that no VM has is `unknown`, and so is every VM that does not answer in 3 s. The present primary remembers the last 16 attempts of each open call, and of 1,024 that are over.
