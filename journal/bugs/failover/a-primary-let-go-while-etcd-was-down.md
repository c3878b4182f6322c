# A primary let go when nobody could claim

Found by the tester `audit`, a model. Case: `a-primary-lets-go-while-etcd-is-down`.

**How it showed.** etcd stopped, and within 2 s the primary's link was slow for 3 s. The VM then stayed down for all of etcd's outage, with three sound replicas. 0.3.0 went on.

**Cause.** A holder on a bad link gives up its generation before any claim has landed. It relied on a backup's word that it reached the lease store, which stayed true for 3 s, and which only reads had shown.

**Fix.** While a holder is late or asks about its links, a backup tries a swap that cannot match, five times a second. It offers itself only if one has been answered that began in the last half second.

**Cost.** Those requests, for as long as both of a holder's links take over 70 ms.

**Still open.** If etcd stops between that swap and the claim, the VM waits for etcd, as it would after a crash of its primary at that moment. To let go only after the claim has landed
takes two more crossings of the bad link, or the wait for a lease, and the 3 s have no room for either. To take the generation up again, the holder would have to be sure that no backup will use its release.

**Tests.** `Sickness.APrimaryOnASlowLinkKeepsItsVmIfTheLeaseStoreHasJustStopped` and `OrIfItTakesNoWrites`. `Sickness.NotYetAVmOutlivesALeaseStoreThatStopsJustAsItsPrimaryLetsGo` is expected to fail.
