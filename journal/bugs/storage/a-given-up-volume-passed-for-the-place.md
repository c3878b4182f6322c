# A given-up volume passed for the store's place

**Found by** a tester (a model). Cases: `a-given-up-volume-passes-for-the-stores-place`.

**How it showed.** Each store was moved from the root of one ext4 volume to the root of another, and adopted. After a power cut the old volumes were
mounted again, the hosts ran on them, and a VM lost answered requests.

**Cause.** A folder was known by its inode number and birth time. The root of every ext4 volume has inode 2, and mkfs gives it a time in whole
seconds. So the copy passed for the original, and kept the original's place id.

**Fix.** The file `place` also has its own inode number and birth time, which no copy of it shares. `adopt-disk` gives a new id unless both marks are
the same. The volume's id would not do: XFS derives `f_fsid` from the device number, which can change at a boot.

A second tester (a model) started a host on the copy before adopting it. The daemon ran, and renewed the file's mark. Now it waits, if the folder's
birth time is in whole seconds and the file is a copy. Only that tester's case, `an-unadopted-copy-of-a-store-runs`, checks this: it needs loop devices.

**Cost.** A few more bytes in that file, which older releases ignore. A store gets them when this release first opens it.

**Test.** `Placed.ACopyInAFolderWithTheSameMarkIsAdoptedAsANewPlace`.
