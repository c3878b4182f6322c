# A slow bank kept a restart's grace from ending

Found by the tester `java`, a model. Case: `grace-never-ends-at-a-slow-bank`.

**How it showed.** A service paid in the background and did not end at SIGTERM. With a bank of 700 ms and `--grace 3`, the restart had not ended after 126 s, and no request was answered. 0.3.0 took 4 s.

**Cause.** The grace began again whenever one answer took over half a second, so one such answer in each grace was enough.

**Fix.** The grace only stands still during a silence, and only during one that began before the grace would have ended. After that new swaps are held back, and the program is killed once the open ones are answered.

**Cost.** After a long silence a program has only the rest of its grace.

**Test.** `test_a_slow_bank_does_not_prolong_the_grace_for_ever`.
