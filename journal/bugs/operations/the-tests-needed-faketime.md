# The tests needed a program that nothing installed

**Found by** a tester (a model). Cases: none.

**How it showed.** `scripts/test` failed two tests on a fresh machine.

**Cause.** They run faketime, which had been installed by hand on the machine where they were written.

**Fix.** `scripts/setup test` installs it.

**Cost.** None.

**Test.** tests/test_client_clocks.py, on a fresh machine.
