# Another bank's outage kept VMs on a starved host

Found by a tester (a model). A primary's daemon ran 4 ms in every 100. It kept its VM, at a tenth of its payments, while a bank that no VM used was down, or while its backups were 26 ms apart.

**Cause.** Backups took a sick host's VMs only if they reached every configured outlet, and each other within a fixed 24 ms.

**Fix.** Heartbeats name the outlets that have not answered their sender for 1.5 s, and the backups need not reach those. While a holder ails, its backups send each other heartbeats, and the 24 ms count from that round trip.
A starved host also [hands over by itself](../../decisions/failover/starved-hosts.md), and then judges each VM by its own outlets.

**Cost.** A new field in heartbeats. A holder of 0.7.0 names no outlets, and is treated as before.

**Tests.** `test_a_vm_leaves_a_starved_host_while_another_bank_is_down`, which was expected to fail, `StarvationBesideAnotherBank` and `Starvation.NorDoBackupsThatAreFarApart`.
The tester's script now sees the VM leave after 0.6 s, with or without the dead bank.

**Still open.** A host that is too starved to hand over keeps its VMs while an HTTP outlet that one of them uses is down for all. So it does while only it reaches some outlet.
