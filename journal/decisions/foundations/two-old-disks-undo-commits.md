# Two old disks undo commits

Read out of the promises by the tester `journal`, a model. **For commits that the lease store has yet to hear of, it cannot be fixed.** docs/guide/promises.md states it as a condition.

**How it shows.** Two of a VM's disks are put back together while the third is behind. The VM resumes without its last commits, and halts only if one of them sent a swap.

**What is noticed.**
- *Positions.* Each write of a host's record in the lease store carries a position that its store had 5 to 10 s before, and while one of its VMs has a member out the host writes every 5 s. A disk that opens at a lower position takes a new id.
  The delay keeps a copy of a moment ago a suspect, which can still help a quorum.
- *Lone commits.* Once a member is out of touch, or has lacked a commit for 100 ms, the holder notes the number of each commit that has output in its host's record, at once or within 500 ms. The note outlives restarts and the disk. A takeover reads those records anyway, and adopts no log that is shorter.
  It then stays, says so, and lets `vm recover` go on from its replica. A note names a commit and not a disk, so one old disk costs nothing more, and a note is never wrong.
- *Outlets.* A service that has a swap which the VM lacks halts it.

**What stays, and the proof that it must.** A commit that sent no swap, if the third replica lacked it and the holder died within about 500 ms or could not reach the lease store.

Take two runs that are alike until a request reaches the primary. In one, it is committed on two disks and answered, both hosts die before any other server hears of it, and both disks go back. In the other, both die just before it is written.
Every disk, the lease store, the outlets and the other hosts are the same in both. The second run is a power cut, after which the VM must resume, so it resumes in the first. To tell them apart, each reply would have to wait for a third server.
With one host away that is the lease store, and a running VM is promised to need only two replicas and no lease store. Other hosts are no better: a cluster of three has none.

Only the client knows. Its next request has a higher number, but so has that of a client that gave one up, which is allowed. To show more it would have to send back a checkpoint's number, which no released client does.

**Cost.** Up to two writes a second to the lease store, and as many small synced writes, for each host that commits output while a member is behind. Positions need level 6, since an older release would carry one over to another disk. An older release keeps the notes and ignores them.

**Tests.** In tests/test_old_disks.py, `test_two_disks_that_go_back_by_some_seconds_beside_a_laggard_are_noticed` and `test_two_disks_that_go_back_by_a_moment_beside_a_laggard_wait_for_consent`.
`test_two_old_disks_and_a_laggard_do_not_undo_a_reply` asked for what the proof rules out, and could only fail. `test_two_disks_that_go_back_unseen_pay_nothing_twice` has the same faults, and checks what is promised in their place.

Since [a store has one place](../storage/a-store-has-one-place.md), a copied folder cannot cause this. It takes a block device that goes back, or files that are restored into the store's own folder.
