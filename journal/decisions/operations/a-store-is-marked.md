# A folder of backups is marked, and the hosts can prove that it is theirs

**Problem.** A share that is not mounted leaves a bare folder, and a host that writes there loses those backups. Hosts guessed from the depth of their mounts and from inode numbers,
which each noted in etcd. [Three fixes](../../bugs/backups/a-host-started-without-its-share.md) had added 223 lines, and a host could still write into a bare folder if etcd had lost a down host's note.

| Option | For | Against |
|---|---|---|
| A marker that only `keel backup init` makes | No guess, and the least code | Every set-up that follows the released manual, with an empty folder, would stop until its operator took a new step |
| The first host marks its folder, and notes that in etcd | No new step | The first host may be the one with the bare folder, and etcd can lose the note again |
| **The hosts mark a folder once each has left a greeting in it, or an operator does** | No new step, and no guess: a bare folder is on one machine, so it never has the others' greetings | A host without its share leaves one empty file in the bare folder. With a host down, a new store waits for it or for `init` |

A folder that has a VM's backup counts as marked, so existing stores need nothing. The check and the write go through one descriptor, so an unmount between them cannot redirect the write.

**What it does not prove.** Hosts on one machine share even a bare folder. So a host that has seen a store at a path notes that, and never greets there again. If no host of such a
cluster has ever had the share, nothing says that there is one.

**Wrong guess.** I meant to build the first option, until reading showed that it would break every test and example that only makes a folder. The earlier fix had turned it down for the same reason.

**Tests.** `tests/test_backup_shares.py` has the seven tests of the old guard, with these changes:

| Change | Why it is as strict |
|---|---|
| They start from a folder that no host has seen, and not from that of `--backups` | That one would be marked before the test mounts anything |
| Where only one host has the share, the test runs `init`, and one first checks that nothing is written without it | The same objects must reach the share |
| A bare folder may have greetings, unless its hosts have seen the store | They are empty, and no backup is among them |
| The lease store's test also runs with the share's host down | It is a new case |

`test_a_store_below_a_mount_point_learns_of_a_deletion_while_it_was_unmounted` now mounts the share before it configures backups. Its hosts would otherwise all find, and mark, the folder below.
