# Importing an export

## Getting the pages in
| Option | Why not, or why |
|---|---|
| One first checkpoint, as for a program | A checkpoint is held in memory, and a VM can be 320 GiB |
| Write one replica's images, and let the others copy | A second way into the store, and a crash of that host loses the upload |
| Ordinary checkpoints of 4 MiB, cut by the primary | Chosen. They are replicated and failed over already, and a count in the device state makes each safe to repeat |

A VM with 2,014 MiB of incompressible memory took 4.9, 4.4 and 4.6 s to export, and 18.4, 21.1 and 13.8 s to
import, and each copy's guest computed the original's digest. That was `keel vm export` and `keel vm import` on a
`keel dev` cluster in tmpfs, confined to 14 cores of an AMD EPYC whose load average was 44. The guest itself wrote
those pages in 4.2 s. Parts go one at a time; several in flight is the obvious next step, and is untried.

## Open swaps
Under load an export nearly always has swaps whose outcomes the guest has not taken. The original has probably sent
them, and the copy's new stream cannot know.

- Sending them again duplicates them.
- Reporting them as refused is a wrong answer, and never answering hangs the guest.
- Asking the service means opening the original's stream, which fences it, and settled outcomes are gone anyway.

So the operator supplies them from the service's audit log, and the import checks each against the swap's key and
value. The guest's numbers go on, since it may have stored them, and the stream subtracts an offset.

Inbox tickets come from the generation. A copy that began at 1 would have reused tickets that its guest still held,
so it starts above the export's.

## What failed
The first test stopped a VM, exported it and asked the copy for a reply that the original had given. The copy ran
the request again: images trail commits by up to 80 ms, and the export had read them at once. It now waits.
