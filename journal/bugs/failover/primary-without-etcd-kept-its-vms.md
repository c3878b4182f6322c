# A primary that could not reach etcd kept VMs that it could not serve

Found by the testers `core` and `record`, both models. Cases: `primary-cut-from-bank-and-etcd-keeps-vm`, `sick-primary-without-etcd-keeps-its-vms-for-ever`.

**How it showed.** A host lost its route to the bank and to etcd, but not to its backups. Its VMs paid nothing, and a move never ended.

**Cause.** Only the holder could swap the record for its heir. It repeated that swap for ever, and its renewals kept the backups from claiming.

**Fix.** After 250 ms without an answer the holder sends the very same swap to the heir, in `Prepare`. The heir makes it and announces the result.
The swap names a revision, so it does not matter whose lands.

**Not chosen.** The holder could stop its guest and let the heir claim. But the heir's word that it reaches etcd is up to a second old, so an outage of etcd would then pause a running VM.

**Cost.** A second swap for each hand-over while etcd is slow. An heir of 0.3.0 ignores the request. A primary without etcd still cannot mark or replace a backup.

**Tests.** `Sickness.APrimaryCutFromTheBankAndTheLeaseStoreLetsGoInTime`, `APrimaryCutFromTheLeaseStoreCanBeMoved`, and for the opposite `APrimaryThatNoHostCouldRelieveKeepsItsGuest`.
