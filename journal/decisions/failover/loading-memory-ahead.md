# Loading a guest's memory ahead of it

**The problem.** A guest that passes over all its memory [was silent](../../bugs/failover/a-large-vm-was-silent-while-its-memory-loaded.md) for seconds after a takeover or a move. The goals, for a full VM of 2 GiB, were 0.5 s after a move, and 2 s after a crash from a cold page cache.

## A move

The heir's runner loads the memory while the image still changes, so it must learn what has gone stale.

| Way | Why, or why not |
|---|---|
| Compare sums at the hand-over | It takes time by the memory's size, while the guest is stopped |
| Have the heir's `Warmup` note each checkpoint | It hears of one before the store applies it, and not of copies or mends |
| **The store's index marks pages under the lock that reads take** | Every change passes there, so no rule of the protocol matters |

The runner clears a mark only as it forgets the page, and only while no read is under way. It also reads the table of lent frames as a guess, and loads each frame where the guest will want it. Moving 12,800 frames at the hand-over would have taken about half of the goal, by estimate.

The first try hurried a move whenever the holder had a complaint about its disk. The first move after a burst of writes then loaded nothing, and was silent for 2.5 s. It no longer does so for that complaint.
The first test of staleness passed with the final check removed, as the heir had always caught up by then. It now holds the heir back.

## A crash

After 256 faults in a row, each fault puts one batch of 1 MiB in place, and orders up to eight more, by the guest's addresses: frames are lent from the top down, so the image's order would be backwards.
The runner never waits for a batch, and asks for 64 KiB as before if it is late. So a full queue makes nothing slower than it was. A first answer takes far fewer faults, so a site's takeovers should read nothing ahead. That was not measured.

## Numbers

A Go service with 1,600 MiB of accounts in 2 GiB, on eleven reserved cores of a busy machine. Each figure is one run.

| Silence | Before | After |
|---|---|---|
| A move, stores in RAM | 1.7 and 2.1 s | 0.30 and 0.32 s, after 2.3 to 2.5 s of loading |
| A move, cold page cache | | 0.35 and 0.37 s, after 3.0 to 3.2 s of loading |
| A crash, stores in RAM | 3.5 s | 3.2 s |
| A crash, cold page cache | | 3.3 s |

**The wrong guess** was that reading was the limit. A cold cache now costs next to nothing, but the runner's one thread is busy throughout: two thirds of its time is in `UFFDIO_COPY`, most of that in allocating pages, and the rest in attaching frames one by one.
On that machine a bare loop of `UFFDIO_COPY` did 1.3 GB a second on one thread, and 4.7 to 5.0 on four. So the next step is to put pages in place on several threads, which the runner would have to start before it enters its sandbox. That has not been tried.
