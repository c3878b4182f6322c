# A listing forgot a paid batch

**Found by** a tester (a model), with `a-paid-batch-of-0.3.0-comes-back`.

**How it showed.** Under 0.3.0 a guest paid and removed a file of its root, and then got a partial root. After the upgrade, the usual root brought the file back.

**Cause.** With each root, 0.3.0 dropped removed files from the listing, and recorded them nowhere.

**Fix.** Such a disk has the reserve that every later root makes, and no file of spent keys. It is marked, and then treated like one that
[began with no listing](a-second-root-brought-an-unlisted-batch-back.md): a file that a root adds to a folder which has changed must be named with `--overwrite`.
A gap in the folder is no evidence here, since the partial root may have filled it. Going back also writes spent keys, so it writes the mark first.

**What stays.** If 0.4.0, 0.5.0 or 0.6.0 has laid a root on such a disk since, it has the keys' file, and looks like any other. The order of the hidden folder's entries does not tell, since
names fill earlier gaps. To refuse on every disk that has had a second root would stop each new batch of every VM.

**Tests.** `Release.ABatchThatAListingHasForgottenComesAgainOnlyIfItIsNamed`, and its namesake in tests/upgrade/test_old_roots.py.
