# A host that was short of memory kept its VM

Found by a tester (a model). Linux killed the VM's runner again and again, and the VM started again on the same host each time.

**Cause.** A holder handed over after three failures with no epoch between. Each of these runners worked until it had loaded enough memory to be killed, so the count never passed one.

**Fix.** A failure is remembered for ten minutes, whatever runs meanwhile. After the third, the holder hands over by plan.

**Cost.** A VM that fits on none of its hosts goes round them.

**Tests.** `test_a_vm_leaves_a_host_that_keeps_killing_its_runner` and `Starvation.AHostThatKeepsLosingARunnerHandsItsVmOver`. Both kill the runner by a signal, and no real shortage of memory was tried.
