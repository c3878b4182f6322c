# A root with a damaged header lost a file

**Found by** the tester `assumptions`, a model, in the case `tar-with-a-damaged-header-loses-a-file`. With `--whole-root` the VM's copy of the file was removed too.

**Cause.** libarchive gives `ARCHIVE_RETRY` for a bad checksum, which ranks above a warning, and Keel refused only what ranks below. A malformed pax header is a mere warning, and gave the file a shortened name.

**Fix.** Only success is accepted, and the warnings about a name's character set and about access lists. It costs nothing.

**Test.** `Root.ADamagedHeaderIsRefused`.
