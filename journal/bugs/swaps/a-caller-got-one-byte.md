# A caller got one byte of its response in a restart

A known cost of [an earlier fix](../releases/held-calls-were-paid-after-sigterm.md), whose developer, a model, noted it.

**How it showed.** A thread posted a form under a restart's hold, and took the response in one `read`. It got `H`, and its swap was not made. 0.3.0 gave it the whole response.

**Cause.** To see that a caller had not been stopped for good, the kernel sent any program with threads two bytes of the response, one at a time.

**Fix.** Only a JVM is asked so, since only that is known to stop its threads long before it exits. The kernel knows it by its thread `VM Thread`.

**Cost.** Another runtime that stops its threads during the hold, and exits after it, has their swaps made, as under 0.3.0. So has a JVM that does not name its threads.

**What is left.** A Java caller that reads once. At its socket it is the same as a stopped thread: each returns from one read and makes no other.
An `EINTR` in place of the bytes would prove nothing where native code repeats the read.

**Tests.** `test_a_thread_that_waits_out_the_hold_gets_its_response_in_one_read`, whose case `java` is expected to fail. The guest of `test_a_held_swap_is_not_made_for_a_thread_that_has_stopped_for_good` now has that thread's name.
