# Going back cut the declared grace short

**Found by** a tester (a model), with `abort-cuts-the-declared-grace-short`.

**How it showed.** A service with `grace_s = 120` needed 45 s to pay what it had confirmed. `keel apply --abort` killed it after 30 s, and exited with 0.

**Cause.** The grace was a parameter of one restart, which only a command with the file could give.

**Fix.** It is a declaration of the release, like its kind. A restart that names no grace takes the old program's own. A file that replaces a release gives it the longer of the two.

**Cost.** It waits for level 8, and a VM has it from the first apply after that. To shorten the grace of a running program takes an apply of its own.

**Tests.** `test_a_program_gets_the_grace_that_was_declared_with_it` in tests/test_apply_fences.py.
