# An old disk lost its modes and kept its links

**How it showed.** On a disk from before 0.3.0, a new root reset a mode that the guest had set, and left a hard link where it had two files.

**Cause.** [No listing says](a-root-parted-the-guests-hard-link.md) whether the guest or the first root made either, and Keel chose.

**Fix.** Such a root is refused until it agrees with the disk, or `--overwrite` names the file. The disk remembers each such path, so a partial root in between excuses nothing.

**Wrong guess.** To look only at the files of the first listing missed those in a folder where the guest had worked. They are listed only when a root names them, so that now comes before the check.

**Cost.** A root that was checked out under another umask is refused on such a disk.

**Tests.** `Release.AHardLinkOnAnUnlistedDiskIsPartedOnlyOnceItIsNamed` and `Release.AModeOnAnUnlistedDiskIsChangedOnlyOnceItIsNamed` replace the two that expected the bugs.
On such a disk, `Release.TheGuestsOwnHardLinksAndModesStay` now expects the refusal, and checks the modes too.
