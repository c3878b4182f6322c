# Two hung reads silenced a host's other VMs

Found by the tester `disks`, a model. Case: `hung-reads.py neighbour`. It was a regression: 0.3.0 passes.

**How it showed.** A host's disk took writes, but its reads hung. After two `vm restart`s, a third VM that only wrote 4 MiB of its memory was silent for all 25 s of the run. It showed as running and protected, and was not handed over.

**Cause.** `load_again`, `read_clock` and `is_kernel_old` read the store on the two workers that also spawn runners and copy every epoch over 128 KiB.

**Fix.** Those three reads have a pool of their own. The third VM now answers in 0.07 s.

**Cost.** Two more idle threads for each host.

**What is left.** Two hung reads still hold up the same three reads of the host's other VMs, and so their restarts.

**Test.** `Starting.ARunnerStartsWhileReadsOfAnotherVmHang`.
