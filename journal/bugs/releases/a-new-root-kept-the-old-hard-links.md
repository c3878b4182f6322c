# A new root kept the old hard links

**Found by** a tester (a model), with `new-image-keeps-old-hard-links`.

**How it showed.** Two equal files were one in the first image and two in the second. A debit then also landed in the credits.

**Cause.** Listings and fingerprints have only contents, so nothing differed.

**Fix.** Every linked path of either side travels in the parcel. Each release keeps its groups of names, and a switch mends them (files/linking.cc). A root's id includes its links.

**Cost.** A root with links has a new id, which restarts nothing. `keel apply` does not notice that only links were removed from a root that 0.5.0 laid.

**Tests.** `Release.EachHasItsOwnHardLinksWhereverACrashComes`.
