# Urgent copies stalled a host, and its healthy VMs failed over

Found by a tester (a model). Case: `many-urgent-copies-stall-a-hosts-other-vms`.

**How it showed.** 300 VMs of one host waited for copies, and their other backup was away for 3 s. There were 188 to 301 failovers, and silences of up to 14 s.

**Cause.** A VM without a majority made all its copies urgent, and an urgent copy needed no slot, so 300 ran at once. Each listed 2.9 million sums of unused state on the main thread at both ends.
Heartbeats fell behind that work, which looked like absent backups, and so kept the copies urgent.

**Fix.**

- A copy is urgent only while a majority of the members answer. Without that no copy can bring commits back, since even a newcomer needs them to be seated. A host that is itself late hears from nobody, so lateness now takes work away.
- Urgent copies have slots of their own, so none waits for a background copy: eight for their first 128 steps and four after that, so that large VMs do not hold up small ones. A takeover that waits for a slot does not count as stalled.
- `Store::count_unused` says how much of a range is unused, without a list, and such a range is one step. Below level 10 it goes in parts of 128 MiB with a digest of zeros, which is what older replicas expect.
- The feed of a takeover's fetch was meant to be urgent, but its `true` had slipped into another field of a positional initializer. It now names its fields.

The case then had no failover and no silence over 0.63 s, in one run on four cores. The run of 1,000 VMs had [two more causes](recovery-work-filled-the-main-thread.md).

**Tests.** `CopySlots.*` in the simulator, `CopyBudget.NoKindOfCopyWaitsForAnother` and `StoreTest.AnUnusedRangeEndsBeforeAnyPageThatWasWritten`. They were not run against the earlier code.

**Cost.** Two fields on the wire. A slot is taken at a tick, so a host begins at most 400 urgent copies a second.
