# A new file shortened the default grace

**Found by** a tester (a model).

**How it showed.** A file with `grace_s = 1` killed a release that had the default grace, while it saved five answered requests.

**Cause.** An absent grace compared as less than any.

**Fix.** It counts as 30 s. A job that is declared just before its restart is now given only its kind, since the file's grace would have replaced its
own for a second try.

**Cost.** A release from before level 8 has no grace of its own, so it gets at least 30 s to end.

**Test.** `test_a_new_files_grace_does_not_shorten_the_default` in tests/test_apply_fences.py.
