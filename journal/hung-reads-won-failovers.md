# A backup whose reads hung won failovers, and kept the VMs silent

Found by the tester `disks`, a model. Case: `hung-reads.py failover`. 0.3.0 has it too.

**How it showed.** A backup's disk took writes, but its reads hung. When the primary died, it claimed three of six VMs, which stayed in "reading the VM's state" for all 25 s of the run.

**Cause.** With one member dead, a takeover is given up only after 8 s. The same host then ranks first again, and waits twice as long.

**Fix.** After 600 ms the claimant has the other members read the state too, with the `Prepare` of a planned move. If one needs under a quarter of the time that the claimant has waited, and that is at least 800 ms, the claimant lets go and invites it. The wait to apply checkpoints counts too, since applying queues behind a hung read. No message is new.

**Not chosen.** A plain limit of 1 s on the read. It cannot tell a hung disk from a large state or a busy cluster, and two slow claimants would each throw their work away. A member that has won the race has the state in memory, so it does not race again.

**Cost.** A takeover that is this slow to load costs the other backups one read of the state and one idle runner each. A claimant whose read would have ended just after 800 ms loses the time of one more claim.

**What is left.** The host with hung reads stays a backup, and is not reported as unfit.

**Tests.** `HungReads.*` in the simulator. `Lease.ClaimantsThatAllReadSlowlyDoNotTakeTurns` guards the other side. Its first draft allowed time for one read, and so failed without the fix too: a takeover's read can wait behind the warm-up's and the key's.

`primary-with-a-slow-disk` was once silent for 4.4 s, on cores shared with other tests. The cause is not known, and it did not repeat.
