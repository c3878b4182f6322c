# Opening /dev/stdout ignored its flags

**Found by** a tester (a model), in the case `append-through-dev-stdout-overwrites-the-file`: `>> /dev/stdout` overwrote a script's rows.

**Cause.** The kernel treated `/dev/fd/N` as `dup`. Linux opens the file afresh, with its own position and flags.

**Fix.** A file on the disk is opened as by a link to it, with the usual checks. A pipe, a device or the console gets a new open file with the given flags, so a pipe can now have several of each end. A socket gives `ENXIO`.

**Cost.** None.

**Test.** `AsOnLinux.ADescriptorsNameOpensItsFileAfresh`.
