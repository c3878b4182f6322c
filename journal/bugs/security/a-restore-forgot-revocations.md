# A revoked certificate paid again after a restore from backups

Found by a tester (a model).

**How it showed.** The hosts and etcd were lost, and were set up anew under the same authority. After the restore, a revoked holder got 200, and the bank paid its order.

**Cause.** Revocations were only in etcd and on the hosts' disks.

**Fix.** Hosts write each revocation to the store of backups, and a restore that is no drill puts all in force before it imports anything.
They are kept by authority. A revocation names only a holder and a time, so a first design that applied all of them would have cut off, for good, the `host:h1` of a standby cluster with an authority of its own.
A tester (a model) then showed that the first fix did just that to a standby under the same authority. So a server's revocation is never applied unasked: the restore refuses until an operator has made it anew, which has the usual guard.
They are not encrypted, since a restore with an earlier key for backups must still find the later ones.

**Cost, and what is left.** Whoever can read the store sees the revoked holders' names. Stores of earlier releases have none until upgraded hosts have run. The prefix for VMs' addresses is not restored: a new site may route another, and a VM keeps its address for life.

**Test.** `test_a_restore_brings_back_the_revocations_of_its_own_authority` and `test_a_restore_cuts_off_no_server_unasked`.
