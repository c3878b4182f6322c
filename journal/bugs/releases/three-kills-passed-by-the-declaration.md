# Three kills passed by the declaration

**Found by** a tester (a model), with `a-slow-start-kills-an-on-exit-program-amid-a-transfer`, `no-grace-kills-an-on-exit-program-amid-a-transfer` and `repeating-a-named-restart-kills-its-own-run`.

**How it showed.** `--start-within`, and `--grace 0` before a reconciler, each killed an `on-exit` program between a debit and its credit. A repeated `--run b --kill` killed `b`.

**Cause.** Only the end of a grace asked `may_kill`. The check for a restart that asks for what the VM has covered only `--release`.

**Fix.** A late program is ended as the old one is: SIGTERM only where its declaration allows that, then its grace, then `may_kill`. Otherwise the restart waits, and says so. One that has not paid is killed at once. An `on-exit` payer always gets a grace. A restart for the present release and named run does nothing.

**Cost.** An undeclared program that pays and never listens now needs an operator to end it. It needed one before too, to acknowledge its payments.

**Wrong guesses.** To send every late program SIGTERM looked enough. For one without a handler, that is the same kill.

**Replaced tests.** `test_the_old_release_waits_for_what_a_failed_one_left_owed` relied on the kill of an undeclared payer. Its program is now `on-exit`, and exits with 1 at SIGTERM. Its times and checks are the same.

**Tests.** The first four in tests/test_kills.py, and `test_to_repeat_a_named_restart_leaves_its_run_alone` in tests/test_starts.py.
