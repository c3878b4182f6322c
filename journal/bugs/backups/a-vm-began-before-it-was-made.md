# A VM began before it was made

Found by a tester (a model).

**How it showed.** A VM was deleted and made again at once. `--at` a time just before that meant the successor, and failed.

**Cause.** A new VM's lag, which dates its beginning, counted from the host's last look without it: up to 250 ms too early.

**Fix.** It counts from the first look that shows the VM.

**Cost.** None.

**Test.** `Overseeing.DatesNoVmFromBeforeItWasSeen`.
