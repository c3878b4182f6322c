# A retired name ran again for another holder

**Found by** a tester (a model).

**How it showed.** After 160,000 short-lived names, a desk repeated its payment with another holder's certificate. It was paid again, where it would earlier have got 403.

**Cause.** A retired name left only its floor, and only to its own holder. To any other it was a new name.

**Fix.** From level 9 a table keeps two hashes of each retired name, and one of its holder. Others get 403. One of the name's hashes has a secret seed, so nobody can
aim a name at another's. `keel vm forget` overwrites the entry.

| Where to keep them | Holds | |
|---|---|---|
| Nowhere, with a floor for all holders | | One holder's names would shut out another's that count from 1 |
| Among the live names | Under a million | That table is written anew for each 150,000 changes, and they would be moved each time |
| A new 2 GiB at the end of the sparse state image | About 40 million | Chosen. A copy to a host of 0.6.0 leaves that part out, and it is empty below level 9 |

The figures are worked out from 24 bytes in the log and as many in the index, not measured. A VM whose table is full refuses new names.

**What is left.** A name that was retired below level 9 can still run again for another holder, and no fix exists. Those releases kept only the highest number of each holder's retired names.
So the VM's state is the same whether that name was retired or has never been used, and the repeat has the same bytes as another holder's first request. To refuse the one is to refuse the other:
every other holder's new name, at any number up to that floor. So it was left open, until [0.8.0 chose to refuse them](../upgrades/a-name-that-an-old-release-retired-paid-again.md).

**Tests.** `ShortLivedNames.StayTheirOwnersOnceRetired` and the two after it.
