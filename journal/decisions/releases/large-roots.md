# Roots of 4 GiB, unpacked once

## The problem
Many images hold more than 512 MiB. A root was its VM's first checkpoint, which the core thread checked, summed and indexed in one go. At 4 GiB that is a million patches,
and the host's other VMs would lose their leases. The root was also unpacked twice, by the host that was asked and by the primary, and each copied it twice more.

## The options

| Option | |
|---|---|
| Many first checkpoints | They commit together, so the core thread would still apply all in one turn. The log would keep them in memory until both backups had them |
| `keel` makes the disk, and sends it as an import does | The hosts need no memory. But the HTTP API takes an archive, and a VM's settings are checked on the host |
| Write the blocks as a copy writes them, 32 MiB at a time, and start the log after them | Chosen. It needs no new format |

With the blocks outside the log, a backup that was fed from checkpoint 1 would lack them. So the log starts at 2, and an empty replica can only be copied.
Until the program is written the replica is marked as being copied over, so that a crash leaves nothing that could pass for whole.
The simulator then showed that a root whose record never came stayed on the disk for good: the rule that clears such replicas away looked for a log of length 1.

The disk in memory keeps room for a patch's header before each block, so the blocks become changes where they lie. Huge pages for it took 11 ms for 200 MiB in a small test, against 116 ms.
In a real create they took 700 ms: this machine is itself a VM, and gives free huge pages back to its host. They were dropped.

A root of over 8 MiB with a new name is placed first, and only its primary unpacks it. If the name is taken, the host that was asked still must, since a repeat is known by the root's id.

## Figures
One run with 3.97 GiB, three hosts on four busy cores, and stores in RAM: 94 s until it was protected, and the guest read back the right bytes. The primary held 8.1 GiB at most, the host that was asked 4.0, and `keel` 7.9.
That run also stalled the primary's core thread for 1.8 s, and a neighbour failed over. I had overlooked the freeing of those 8 GiB, which another thread now does.

## What is left
- A restart still brings at most 512 MiB that the VM lacks. The differences travel in the memory of a machine on trial, which may write 1 GiB.
- `keel` holds the archive twice while it sends it.
