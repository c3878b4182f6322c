# The first pass over memory after a failover

## The problem
A resumed guest's pages load when they are touched, 64 KiB at a time, and each time the guest waits for the disk. A collector or a report that read 1,800 MiB
silenced its VM for 10 s, however long after the failover it came.

## The options

| Option | |
|---|---|
| Load everything before resuming | The failover would take those seconds |
| Read ahead of a guest that is making a pass | It does nothing for a collector that follows pointers, and a pass would still wait for the disk's full time |
| Only warm the page cache | A page must still be decrypted, patched and summed, and a host's replicas do not fit its cache |
| A second thread in the runner | The sandbox has none, and the pager would need locks |
| keeld reads batches of 1 MiB into shared memory, and the runner puts them in place between the guest's steps | Chosen |

A page that is not loaded cannot have been written, so a batch is good however old it is, and nothing need be invalidated. A batch that cannot be read is dropped:
a damaged page still ends the runner only if the guest touches it.

The runner polls by its timer, and keeps at least half of its time for the guest. It begins after 1 s, since a host that has just taken over many VMs is short of processors for about 0.3 s.
Guests with under 64 MiB are left alone. Their pass is short, and what they never touch then takes no RAM.

## Figures
1,000 MiB in use, on a real disk with its cache dropped, on a busy machine, one run each. The pass comes 10 s after the failover.

| | The failover | The longest wait of a small request, during the pass |
|---|---|---|
| Before | 186 ms | 6,126 ms |
| After | 194 ms | 549 ms |

The pass by itself takes 0.3 s.

## What is left
Nothing is loaded *before* a planned move, so a pass in the first seconds after one still waits for what has not come. The heir's runner would have to drop each page that a later checkpoint
patches, and follow the frames, and a move would take seconds where it takes milliseconds. A drain would then take minutes.
