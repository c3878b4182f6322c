# A host whose disk hung passed for well, and was chosen first

Found by the testers `core` and `record`, both models. Cases: `create-never-ends-beside-hung-disk`, `repair-waits-for-ever-on-hung-disk`, `hung-backup-takes-all-copy-slots`,
`quiet-vm-protected-on-hung-disk`, `rebuild-stops-all-vms-beside-hung-disk`, `host-with-a-stalled-disk-is-given-new-vms-and-repairs`.

**How it showed.** Creates and repairs that chose the host never ended, `ok-to-stop` counted its replicas, and a rebuild paused every VM to wait for it.

**Cause.** Nothing that a host reported said whether its disk finished writes, and a host with nothing to write did not know.

**Fix.** A host whose store has finished no write for a second saves its identity again. If still no write finishes in 2.5 s, its reports and its answers to heartbeats say so.
The controller then treats it as away. Holders count its replicas as behind, call stand-ins, and free the slots of copies to it. A rebuild refuses before it stops anything.

**Wrong guess.** At first the test write was made every second regardless. That added a sync to saturated disks, which `Overload.AQuietVmStaysQuickBesideWritersOnSlowDisks` noticed.

**Cost.** One small synced write a second on an idle host. So a copy of an idle host's disk is soon an old copy, like that of a busy one.

**Tests.** `Sickness.AQuietVmIsNotProtectedByAHungDisk`, `SicknessUnderControl.AHostWithAHungDiskIsNoSpareAndGetsNoNewVm`, two in `test_sick_hosts.py`,
and for the opposite `Sickness.DisksThatAreAllSlowAreNotStalled`.
