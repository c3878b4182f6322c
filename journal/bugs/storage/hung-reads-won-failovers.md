# A backup whose reads hung won failovers, and kept the VMs silent

Found by the tester `disks`, a model. Case: `hung-reads.py failover`. 0.3.0 has it too.

**How it showed.** A backup's disk took writes, but its reads hung. When the primary died, it claimed three of six VMs, which stayed in "reading the VM's state" for all 25 s of the run.

**Cause.** With one member dead, a takeover is given up only after 8 s. The same host then ranks first again, and waits twice as long.

**Attempt.** After 600 ms the claimant has the other members read the state too, with the `Prepare` of a planned move. If one needs under a quarter of the time that the claimant has waited, and that is at least 800 ms, the claimant lets go and invites it. The wait to apply checkpoints counts too, since applying queues behind a hung read. No message is new.

**Not chosen.** A plain limit of 1 s on the read. It cannot tell a hung disk from a large state or a busy cluster, and two slow claimants would each throw their work away. A member that has won the race has the state in memory, so it does not race again.

**Its cost.** A takeover that is this slow to load costs the other backups one read of the state and one idle runner each. A claimant whose read would have ended just after 800 ms loses the time of one more claim.

**Result.** All six VMs answered within 2.6 s, and the scenarios and 5,000 seeds passed. But the tester `claimants`, a model, found two new faults with `race`. When both backups had slow disks, each had the other read its VMs too,
and 20 large VMs took up to 3.5 s, not 2.8 s. And a claimant gave up a claim for an heir that had just lost etcd. It was undone, and the bug is open.

**Test.** `Lease.AFailoverDoesNotWaitForAClaimantWhoseReadsHang`, expected to fail.
