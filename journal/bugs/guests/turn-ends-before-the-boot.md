# After a real reboot, a VM with threads never ran again

**Found by** the tester `ledger`, a model, in the case `real-reboot-leaves-vms-unable-to-run`. Every runner ended with "cannot set the timer: Invalid argument", also for an import on hosts that had booted after the export.

**Cause.** A checkpoint that is cut in a thread's turn holds the turn's deadline. Time spent down counts on the guest's clock, so on a host that had booted since, that deadline was a negative time, which Linux refuses. `keel dev reboot` keeps the host's clock, so no test saw it.

**Fix.** `Guest::host_time`, which is the only way from the guest's clock to the host's, gives nothing earlier than the boot. The images were sound, so such VMs run again. It costs nothing.

**Test.** `Resume.AThreadsTurnMayHaveEndedBeforeTheHostBooted`.
