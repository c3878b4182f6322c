# What Remus and the fencing literature do, and what Keel takes

The problem: a payment must leave a VM exactly once although its host can die, or merely seem to, at any
instant. Two separate lines of work each solve half of that.

## Remus: nothing leaves before its state is safe
Remus (Cully and others, NSDI 2008) lets a VM run ahead of its backup. As often as every 25 ms it ships the
changed state to one other host, and it holds outgoing packets until the backup has the checkpoint that
produced them. What a crash loses was therefore never seen from outside.

Taken: checkpoints with no help from the guest, and output commit.

Not enough for payments:
- A released packet can be lost or sent again around a failover. Remus leans on TCP to hide that, which
  works because the connection's state is in the checkpoint. A settlement needs the same at the level of the
  instruction, so Keel numbers them and the receiver reports what it has applied.
- A pair cannot tell a dead peer from a cut link, so both may run. That takes a third vote.
- Waiting for the next epoch costs half an epoch on average before any copying begins.

## Fencing: the resource checks, because the holder cannot
A holder that checks its lease and then writes may be paused between the two. Chubby offers two remedies: a
delay before a lost lock is granted again, and a sequencer that travels with each request so that the
server can refuse an old one. The second is now usually called a fencing token. Keel uses both, for different
ends. Generations protect data whatever the clocks do. The wait only keeps two guests from running at once.

BookKeeper shows the order of work in a recovery: fence the storage nodes first, and only then read how far
they got, because an unfenced log is still moving. It then writes the recovered tail back to a quorum. Those
are Keel's Fence, Adopt and Settle.

Neon's safekeepers keep two numbers: the term voted for, and the term whose history the log has caught up
with. Keel's `promised` and `stamp` are the same idea. It lets a new holder commit the log that it adopted
without writing a checkpoint of its own, which matters for an idle or stopped VM.

## What neither covers
Fencing the disk does not stop a woken primary from sending output that was committed before it froze. Only
the receiver can refuse that. Hence the stream's `open`, and the prerequisite in the README.

Sources, read in part: the Remus paper at usenix.org; a talk on Chubby; BookKeeper's wiki page "Fencing" and
its protocol page; `walproposer.c` and the RFCs on term history and membership change in neondatabase/neon.
