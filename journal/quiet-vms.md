# What a quiet VM costs

In `workloads/rack.toml` a VM touches two pages and writes one block a second. Each of those was a checkpoint of its
own, cut 25 ms later: three syncs, eight messages and three applies for a few hundred bytes. So 2,000 instructions a
second came with 16,000 checkpoints.

An epoch that nobody waits for is now cut after 25 ms of running, or after a second. It holds no output, so a failover
that loses it loses nothing that anyone has seen, and at most 25 ms of work.
