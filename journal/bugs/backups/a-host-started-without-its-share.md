# A host started without its share

Found by a developer (a model), as what [an earlier fix](a-store-below-a-mount-point-had-no-guard.md) left.

**How it showed.** Hosts restarted before the store's share was mounted, and sent their backups into the bare folder.

**Cause.** A host remembered the mount only in memory, and saw it only if it used the store. Under systemd, `ReadWritePaths` also makes even a bare folder a mount.

**Fix.** Each host looks at the folder every second, and keeps the mount in a file. A folder that is mounted on itself does not count. A sender whose objects the primary cannot find gives way to the other backup.

That left a new host, which had never seen the share and wrote a base into the bare folder. Nothing in an empty folder tells it from an empty store, so each host now notes in etcd how close its folder's mount is.
A host sends nothing into a folder that has no backup yet, if another host has a closer mount at that path. It reports that, and the primary sends if no backup host can.

A tester (a model) broke the first version in two ways. Hosts that mounted the share higher up than another were refused, so a note now has the folder's inode number, and the same folder is never bare.
And a restore of etcd lost the notes, so each host now checks its own every second, and none believes the notes of a store that has gone back.

| Not chosen | Why |
|---|---|
| Demand the mount of every host | The machine that serves the share has none |
| Ask only the VM's own hosts | All three may be new |
| A marker that an operator puts in the store | Existing stores would stop until that step was taken |

**Cost.** If a share becomes a plain folder for good, that file must be removed. The first backup in an empty folder needs etcd, and each host reads one more key a second. A share whose inode numbers differ between hosts must be mounted at one depth until it has a backup. If no host has ever had the share, nothing says that there is one.

**Tests.** `test_nothing_goes_into_a_bare_folder_that_hosts_find_at_their_start`, `test_nothing_goes_into_the_bare_folder_of_a_host_that_never_had_the_share` and the four after it, and `MovesAwayFromAHostWithAnotherStore`.
