# A host started without its share

Found by a developer (a model), as what [an earlier fix](a-store-below-a-mount-point-had-no-guard.md) left.

**How it showed.** Hosts restarted before the store's share was mounted, and sent their backups into the bare folder.

**Cause.** A host remembered the mount only in memory, and saw it only if it used the store. Under systemd, `ReadWritePaths` also makes even a bare folder a mount.

**Fix.** Each host looks at the folder every second, and keeps the mount in a file. A folder that is mounted on itself does not count. A sender whose objects the primary cannot find gives way to the other backup.

**Cost, and what is left.** If a share becomes a plain folder for good, that file must be removed. A new host that has never seen the share still writes one base into the bare folder before it gives way, and the real store then needs a new base too.

**Test.** `test_nothing_goes_into_a_bare_folder_that_hosts_find_at_their_start` and `MovesAwayFromAHostWithAnotherStore`. `test_nothing_goes_into_the_bare_folder_of_a_host_that_never_had_the_share` shows what is left.
