# A crash and a reboot together must pause the VM

Found by the tester `record`, a model. Case: `known-crash-and-reboot-together-pause-for-good`. It stays open, since no fix keeps the other promises.

**How it showed.** The primary A and the backup B lose power together, and B starts again. B, C and the lease store answer, and the VM stays paused until A returns or is declared lost.

**Why no rule can resume it.** Take two histories, in which C has the log up to checkpoint n:

1. Nothing was cut after n. A and B lose power, and B starts with its own disk.
2. A and B stored n + 1, which C had yet to get, and its reply left. A and B lose power, and B starts with its disk as it was a moment earlier.

B's disk, C and the lease store are the same in both, and B's memory is gone. The external service is the same too, as n + 1 held only a reply. So any rule that resumes
the first also resumes the second, and forgets a reply that a client has. The second has one old disk and one host that is down, which the first promise covers.

**What would tell them apart,** and why each is worse:

| Change | It breaks |
|---|---|
| Output waits for all three replicas, until the lease store has marked one out | A VM would stop when it loses a backup while the lease store is down, and every answer would wait for the slowest disk |
| Each commit is also noted in the lease store, or on a fourth host | Running VMs would need that too, and it is a third copy by another name |
| Trust a disk after a reboot | The first promise, whenever a disk or a virtual machine is put back |

**Test.** `test_a_vm_resumes_when_one_host_dies_as_another_reboots`, which is expected to fail.
