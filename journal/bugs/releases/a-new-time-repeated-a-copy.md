# A new time repeated a copy, and so did age

**Found by** a tester (a model), with `repeated-cp-of-a-folder-pays-twice`. The manual had the limits.

**How it showed.** A script exported the same batch again, and copied its folder with the same `--request`. The batch was paid twice. Any repeat was done again after 4,096 later copies or 64 later restarts.

**Cause.** A copy's id was a hash of its whole archive, with the times. Ids were kept in rings.

**Fix.** The disk keeps each request's name for life, with a hash of its target and contents, in the copy's own transaction (files/copy_names.h). Other contents under a used name are refused. The VM's state keeps the id of every restart (releases/past_restarts.h).

**Cost.** 16 bytes of the guest's disk for each copy, and up to as much again unused. A VM refuses its 262,145th restart. A guest with the kernel of 0.5.0 would repeat them, so an upgraded primary gives it none until it is restarted.

**Wrong guesses.** A table on the holder would cover old kernels, but a failover can part it from the kernel's transaction.

**Tests.** tests/test_repeats.py, and `CopyTest.ARepeatChangesNothingHoweverLateItComes`.
