# Fewer bytes for each instruction

The problem: under the steady workload the disk was the limit, and the wire carried three times what the workload's
changes add up to. A dump of 9,156 checkpoints from a scaled-down run (17 VMs, 600 instructions a second) showed where:

| Patches | MB |
|---|---|
| Disk blocks, whole or LZ4 | 19.7 |
| Memory pages, whole or LZ4: mostly the buffer that those same blocks passed through | 18.9 |
| Ranges of memory: the workload's own, and each request's copies in the event and the heap | 30.3 |
| Registers | 2.3 |
| The inbox and stream, with each swap's values again | 8.5 |
| All | 79.6 |

Most blocks and pages there were already compressed one by one, on an allowance left over from the set-up. In a long run
they would not be, and the total would be about 114 MB.

| Option | MB | |
|---|---|---|
| LZ4 on each page, always | About 80 | Cannot see that two pages hold the same bytes |
| One LZ4 block for the guest's patches | 53.9 | |
| One block for the whole checkpoint | 46.1 | 4.6 µs for each checkpoint |
| Have the load guest wipe its buffers | Not tried | It would improve the benchmark and no user's guest |

Keel packs the whole checkpoint, up to 128 KiB (ac19e0e). The runner also keeps its last 32 disk writes, and sends a block
written again as its differences, which suits any guest that appends to a log. It does not read the image for an older
version, since that could put a disk read ahead of an output.

Together, on the wire to both backups: 48 KB an instruction before (a 10 s run), and 24 KB after (20 s). A block is padded
to a sixteenth of its content, so that the bounds on the log still bound the memory that applying it takes.
