# A primary let go when nobody could claim

Found by the tester `audit`, a model. Case: `a-primary-lets-go-while-etcd-is-down`.

**How it showed.** etcd stopped, and within 2 s the primary's link was slow for 3 s. The VM then stayed down for all of etcd's outage, with three sound replicas. 0.3.0 went on.

**Cause.** A holder on a bad link gives up its generation before any claim has landed. It relied on a backup's word that it reached the lease store, which stayed true for 3 s, and which only reads had shown.

**Fix.** While a holder is late or asks about its links, a backup tries a swap that cannot match, five times a second. It offers itself only if one has been answered in the last half second, or [longer if etcd is slow](a-slow-etcd-kept-a-vm-on-a-narrow-link.md).

**Cost.** Those requests, for as long as both of a holder's links take over 70 ms.

**Still open.** If etcd stops between that swap and the claim, the VM waits for etcd, as it would after a crash of its primary at that moment.

**An attempt that was not kept.** The holder claimed for its heir first, as in a planned move, and let go only once it heard that the claim had landed. It passed its members' lives on, so the heir needed no etcd.
The scenario then passed. But the claim and its answer must cross the bad link, and only one backup can be the heir, where now either may claim:

- Of 3,000 seeds with one sick host, three with a loss of 68% or more were silent for over 3 s: 73001992, 75006160 and 75014656. All pass without the change.
- `BadLuck.TheHeirLacks…` and `TheOnlyHeirHasNotHeard…` failed, in which some messages to one backup never arrive.

So it broke promise 5 under one fault, to cure a wait under two, in which promise 4 says that the VM pauses.

The other way is to take the generation up again, and was not built. A release may still be on its way to a backup, which would then skip the wait for the new grants.
A second holder of one generation would also use the first one's checkpoint numbers, tickets and tokens again.

**Tests.** `Sickness.APrimaryOnASlowLinkKeepsItsVmIfTheLeaseStoreHasJustStopped` and `OrIfItTakesNoWrites`. `Sickness.NotYetAVmOutlivesALeaseStoreThatStopsJustAsItsPrimaryLetsGo` is expected to fail.
