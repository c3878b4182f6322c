# A second move of a store moved nothing

**Found by** a tester (a model). Cases: `a-second-move-of-a-store-moves-nothing`.

**How it showed.** The runbook's block exited with 0 and copied no data. When the earlier volumes were retired, no host had the VM.

**Cause.** The first move leaves `data_dir` as a link, and `cp -aT` copies a link as a link.

**Fix.** The block copies what `data_dir` leads to, and keeps what an earlier move set aside.

A second tester (a model) moved a store back onto an earlier copy, and `cp` merged the two. The block now stops if there is one.

**Cost.** None.

**Test.** `test_moving_a_store_a_second_time` in tests/test_runbook.py.
