# A late volume hid the bare folders' VMs

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

What was left of `late-mount-sets-the-real-store-aside` and `late-mount-sets-aside-a-paused-vm`, which the testers `assumptions` and `frames`, both models, found.

**How it showed.** Hosts ran without their volumes. One VM waited for the volumes, and another was created on the bare folders or went on there. Mounting brought back the first and hid the second,
for which `vm recover` then offered a stale checkpoint or nothing.

A fixer, a model, met the opposite too. A bare folder still had an old replica from an earlier start without the volume. That counted as refilled, and the volume with the VM's last commits was set aside.

**Cause.** The host chose one store whole, and by which VMs it had, not by how much of them.

**Fix.** Replicas are compared by stamp and length. A host that takes up a volume moves into it each of its own that is fresher, through the two stores' ordinary calls, and gives it the salt that keeps its id.
The copy is first made under another id, then the original is removed, and only then does the copy take the id. So no crash leaves the id on two disks. One between the last two steps leaves a whole replica that is no member, and is repaired like a lost one.

**Cost.** The host is out of service while it copies those replicas.

**What is left.** A replica that is damaged, or for which the volume has no room, stays under the mount, and only the daemon's log says so. A host that starts with its volume mounted has no way to the files under it.
In both cases nothing is deleted, and the VM stays paused until an unmount. [A second mount](a-second-mount-moved-nothing.md) then moves the replica.

**Why that stays.** A fixer, a model, tried to reach a file under a mount, with `open_tree` on the parent folder and no recursion. That works with `CAP_SYS_ADMIN` over the mount. Without it, it gives `EPERM`, and in a user namespace of
one's own `EINVAL`, since Linux locks inherited mounts for this very reason. The daemon runs as `keel` with no capabilities, so only a descriptor from before the mount leads there, and a restart closes those. The tests' daemons do have that capability, so such a fix would pass the test and help no installation.

Nor can the daemon refuse the bare folder beforehand: that looks the same as a new or replaced disk, which it must fill. The unit's `RequiresMountsFor` does prevent it, for a volume that systemd knows of.

A replica that does not fit has nowhere to go. One that is damaged could be moved only with its bad pages and their sums, for which the store has no call. That was not tried.

**Tests.** `test_a_vm_on_the_bare_folders_and_one_on_the_late_volumes_both_go_on` and `test_what_an_earlier_start_left_in_the_bare_folder_does_not_displace_the_volume` in tests/test_data_dir.py.
