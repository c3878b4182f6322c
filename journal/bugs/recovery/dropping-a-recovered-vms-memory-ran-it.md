# Dropping a recovered VM's memory ran its program

**Found by** a tester (a model).

**How it showed.** After the runbook's block, the old program had saved a paid order at SIGTERM, and the next one paid it again.

**Cause.** Only the hold for calls kept a recovered VM's program from running to its end, and the block's `accept` clears that. A copy also has a mark
until its first start.

**Fix.** A recovery leaves a mark too, until the VM is first let run. The copy's own mark would not do, since it also keeps the VM from checking and
fencing its streams.

**Cost.** None.

**Test.** `test_dropping_a_recovered_vms_memory_does_not_run_its_program` in tests/test_recovered_lines.py.
