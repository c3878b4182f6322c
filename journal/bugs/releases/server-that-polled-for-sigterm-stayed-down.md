# A server that polled for SIGTERM stayed down after a rollback

Found by the tester `rollbacks`, a model. Case: `server-that-polls-for-sigterm-stays-down`.

**How it showed.** A server blocked SIGTERM, saw it by `poll` on a signalfd or by `sigpending`, and exited with 0. Its successor failed, and going back left it `exited`. 0.3.0 started it.

**Cause.** A program that exits without having been told of the signal counts as a finished job. The kernel reported only a signal that was taken off the queue.

**Fix.** It also reports one that `sigpending` shows, or that makes a signalfd ready.

**Cost.** A job that looks at the signal in these ways, and finishes regardless, runs again on going back, like one with a handler.

**Test.** `test_a_server_that_sees_sigterm_without_taking_it_runs_again`.
