# A Node job that ended was run again

**Found by** the tester `leads`, a model, in the cases `a-node-job-that-ends-is-run-again-and-pays` and `node-crashes-at-exit`. Node ended every run with `SIGABRT`, so `--restart on-failure` ran a job that had paid again and again.

**Cause.** The console answers `TCGETS`, so that libraries flush at each line, but refused `TCSETS`. Node puts the terminal's settings back as it exits, and asserts that this works.

**Fix.** The console keeps the settings that it is given, and accepts `tcdrain` and `tcflush`. They have no effect. It costs nothing.

**Test.** `Kernel.AProgramCanPutItsTerminalBack`.
