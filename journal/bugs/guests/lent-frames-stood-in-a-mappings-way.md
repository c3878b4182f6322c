# Lent frames stood in a mapping's way

**Found by** two testers (models), with small C programs.

**How it showed.** In 256 MiB a job allocated 120 MiB, ran a thread, freed the block, and got `ENOMEM` for 150 MiB. And after a heap had once filled most of a VM, a helper that is linked at a fixed address was killed at each `exec`, with 107 of 128 MiB free.

**Cause.** A frame was lent from the highest gap of the moment, and never moved. An ordinary mapping needs one free run, and a fixed one needs its own pages.

**Fix.** The runner [moves the lowest frames up](../../decisions/guests/giving-memory-back.md) until the mapping fits. `keel_memory_free` counts that room too. Only a call that would have failed pays: a copy of each frame, which the next checkpoints carry. Running guests gain this at once, since it is in the runner.

**Test.** `ProcessMemory.FramesMakeWayForABlock` and `ProcessMemory.FramesMakeWayForAFixedMapping`.
