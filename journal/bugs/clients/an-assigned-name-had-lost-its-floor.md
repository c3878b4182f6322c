# An assigned name had lost its floor

Found by a tester (a model). Case: `assigning-a-retired-name-pays-twice`.

**How it showed.** After `vm assign` of a name that had been retired, a repeat under it ran again.

**Cause.** A retired name leaves its floor with its owner, and the assign brought the name in with the new owner's.

**Fix.** An unknown name that is assigned gets the highest floor that any retired name has left.

**Cost, and what is left.** Where names have been retired, a newly assigned name cannot count from 1. Such names share the limit on forgotten ones.

**Tests.** `ShortLivedNames.KeepTheirNumbersIfTheyAreAssignedOnceRetired`.
