# A new time repeated a restart

**Found by** a tester (a model).

**How it showed.** A restart was sent again with the same `request`, and an archive in which one file's time differed. Its job paid again.

**Cause.** A restart's id was a hash of its name together with the archive's bytes.

**Fix.** From level 8 on, 40 bits of the id come from the name alone, and 24 from the settings and the root's id, which leaves times out. A known id
is a repeat, and a known name with another id is refused. An id of the older form is still recognised. It cannot give its name back, which is [another bug](a-restart-from-before-the-upgrade-was-made-again.md).

**Cost.** A new name is refused by chance once in 2^40 for each restart that the VM has had. Other contents under a used name pass for a repeat once
in 2^24.

**Test.** `test_a_request_names_its_restart_whatever_its_files_times` in tests/test_apply_jobs.py.
