# Alerts paged for one refused dial, and for a finished job

Found by a tester (a model).

**How it showed.** A guest dialled an address that no rule allows, once, and `KeelOutletFailing` paged for good. A job without `--kind` exited with 0, and `KeelVmExited` paged.

**Cause.** Any reason of a running VM counted as output that waits, and only an allowed dial cleared that text. The metric for jobs asked for the declared kind.

**Fix.** The holder says whether output waits. A refused dial is shown, and does not count. A dial that finds no tunnel and a failed look-up do count, but lapse 45 s after the guest's last try. The metric asks whether the holder has given the program a run.

**Cost, and what is left.** A program that tries less often than every 45 s raises no alert for a missing tunnel.

**Test.** The last two tests of `test_status_signs.py`.
