# mremap killed a program that fitted

**Found by** a tester (a model), in the case `growing-a-mapping-kills-a-program-that-fits`: growing 36 MiB to 37 in a VM of 64 MiB ended in `SIGKILL`.

**Cause.** The runner moves a reservation by copying it, and did not ask whether the copy would fit. Nor did the kernel, for a mapping that a fork shares.

**Fix.** Both count first, and give `ENOMEM`, as for a mapping that is not a reservation.

To free the old pages as they are copied would let the call succeed. But a call that is cut is made again on the next host, and a runner of 0.5.0 may then choose to grow the emptied mapping in place.

**Cost.** Such a call fails where Linux's succeeds.

**Test.** `Native.AMappingThatCannotBeMovedStaysAsItIs`.
