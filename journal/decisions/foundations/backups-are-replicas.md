# Why Keel's backups are its replicas

The problem: memory and disk must fail over to the same instant, through the loss of a rack (20 hosts, 400
primaries) and through a power cut of the whole site. This was decided by arithmetic; only C was built.

| Option | After a rack is lost | Site power cut | Cost |
|---|---|---|---|
| A. One backup with memory in RAM, as in Remus, and a separate three-way block store | 400 VMs lose their primary and 400 their backup. Those 800 have one copy of memory, and must hold output while 1.6 TB is copied (about 7 s if all 180 links run flat out at 10 Gbit/s), or release it unprotected | All memory lost | 8 TB of reserved RAM; a two-phase commit between backup and block store |
| B. Two RAM backups, and the block store | Commits go on | All memory lost, so no guest matches its disk | 16 TB of RAM; the same two-phase commit |
| C. Three replicas that each log memory and disk together | Two durable copies remain, and commits go on at once | Nothing lost | One sync in each commit; disk for memory images |

C wins because its price is small where it matters: a small synced write takes a few hundred microseconds,
against an epoch of 25 ms in Remus. It also removes a protocol. With one log there is no state in which the
disk has committed and memory has not.

## Going one step further: the device state is an image too
The inbox's remembered replies and the unanswered swaps must be in each checkpoint, and can reach megabytes.

- Sending them whole each time would dwarf a small checkpoint.
- Teaching replicas to apply inbox events would give the block store a second format, a second catch-up
  path and a second way to differ.
- Keeping them in the guest's memory would let a guest corrupt the record of what was sent.

So the daemon writes them as a run of events in a third image. A replica sees only page patches, and
catch-up, checksums and digests cover the inbox with no code of their own.

A request that the guest has not yet taken is in no checkpoint at all. Its client has been told nothing and
must send it again anyway, so recording it would only double the bytes.

One wrong guess: a new holder did not know how long the run's opening snapshot was, and assumed half the
run. A VM that moved often then never rewrote its run; a test reached 2.5 MB where 0.3 MB was due. The
snapshot now marks its end.

A second: the remembered replies were a map of maps, rebuilt from 16,000 events at each takeover. With 8,192
remembered, that took 10 ms of a 23 ms move. They are now one flat buffer under a flat hash index, saved as
a single event, and the same load takes 0.85 ms (worst 1.4).
