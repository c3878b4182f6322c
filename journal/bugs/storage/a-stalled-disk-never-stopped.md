# A host with a stalled disk never stopped

Found by the tester `salvage`, a model, with `stalled-disk-never-stops`.

**How it showed.** The daemon outlived two SIGTERMs, and the unit no longer kills it.

**Cause.** A life ends by joining the store's threads, which wait for the disk.

**Fix.** Another thread ends the process 15 s after the signal, unless files are being written back or have no other copy. A second signal does not shorten that.

**Test.** `test_a_host_whose_disk_has_stalled_still_stops`.
