# All loopback addresses were one

**Found by** a tester (a model), in the case `one-loopback-address-reaches-anothers-server`: a deposit for 127.0.0.3 reached the shard on 127.0.0.2.

**Cause.** The kernel kept only an address's port, and whether it was the wildcard.

**Fix.** TCP and UDP bind, connect and report the whole address. The inbox still finds a service that listens on any one of them.

**Cost.** None.

**Test.** `AsOnLinux.LoopbackAddressesAreApart`.
