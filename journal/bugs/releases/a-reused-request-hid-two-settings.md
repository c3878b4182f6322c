# A restart's reused `request` hid two settings

**Found by** a tester (a model).

**How it showed.** A restart that came again with `whole_root` or another `own_grace_ms` got 200, and nothing was done.

**Cause.** A restart's id left both out.

**Fix.** At level 8 it has them, so the second gets 409. Below that, the id must be the one that 0.5.0 gives.

**Test.** `test_a_request_names_its_restart_whatever_its_files_times`.
