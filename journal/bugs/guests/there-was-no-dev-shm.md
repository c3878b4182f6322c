# There was no /dev/shm

**Found by** a tester (a model), in the case `multiprocessing-fails-without-dev-shm`.

**Cause.** Named semaphores live there. A container engine adds the folder, so images lack it.

**Fix.** The kernel makes it when a program first names it. To add it to each root, like `/tmp`, would have changed every release, and done nothing for the disks that exist.

**Cost.** It is on the disk, so unlike a container's it outlives a restart.

**Test.** `AsOnLinux.NamedSemaphoresNeedNoFolderInTheRoot`.
