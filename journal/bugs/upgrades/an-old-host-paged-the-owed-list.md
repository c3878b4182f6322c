# In mid-upgrade a reconciler got the owed list in pages, and credited twice

Found by a tester (a model).

**How it showed.** An upgraded primary listed 800 swaps that had been read. The VM passed to a host of 0.6.0, whose kernel gave the reconciler 64 KiB at a time. It took 324 finished transfers for half ones.

**Cause.** Such long lists are new since 0.6.0, and a host of that release starts any program that reconciles.

**Fix.** Below level 9, the list names only the latest read outcomes that fit in half a page, and counts the older ones, as it does past its usual limit. An operator still sees those, marked `read`.
Hiding them from old hosts in records of another kind would keep them for reconcilers on new hosts, but both kinds of host would then have to agree on each acknowledgement.

**Tests.** `DebtsTest.AListFitsInOnePageWhileAnOldKernelMayShowIt`.

**Cost.** Until `raise-level`, a reconciler is given about 250 read outcomes by name, and not 1,024.
