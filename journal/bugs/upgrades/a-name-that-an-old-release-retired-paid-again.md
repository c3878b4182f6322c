# A name that an old release retired paid again

**Found by** two testers (models). [The earlier fix](../clients/a-retired-name-ran-again-for-another-holder.md) had left it open.

**How it showed.** 0.6.0 retired a name. After the upgrade its request was repeated with another holder's certificate, and was paid again.

**Cause.** Below level 9 a retired name leaves only a floor, and only to its own holder.

**Fix.** The highest such floor binds every holder's new names, until an operator gives `keel vm clients --old-names-settled`. Names in use, the name `keel`, and numbers from the clock are not affected.
From level 9 that floor is fixed before any further name is retired, so names that keep their holder never raise it.

**Cost.** In a VM that has retired names, which takes over 100,000, a new name that counts from 1 gets 410 until then. That includes names that 0.7.0 retired at level 9, since its state does not show whether any were retired earlier.
A name that another holder had already taken over under the old release keeps the floor that it got then. So does one that is first used in the moment before a VM of 0.4.0 or earlier moves its names to pages.

**A slip in the fix.** `keel vm assign` took the new floor for one that the name would keep, and recorded none. An existing test caught the repeat.

**Test.** `ShortLivedNames.ThatWereRetiredWithoutTheirOwnerRunForNobody`.
