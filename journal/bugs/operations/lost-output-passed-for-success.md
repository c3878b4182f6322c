# Lost output passed for success

Found by the tester `clients`, a model. Case: `send-exits-0-without-its-reply`.

**How it showed.** With its output on a full disk, `keel vm send` exited with 0 and said nothing. With a large reply it exited with 1, and gave no number to repeat.

**Cause.** Nothing looked at the result of `fflush`, and `fmt` threw on a write too large for the buffer.

**Fix.** `main` checks standard output for every command, and turns 0 into 5: after 1, a script might make the change again. `vm send` prints its advice, also if its reader has left. `top` and `events --follow` end. A message that standard error cannot take no longer aborts the command.

**Cost.** `vm send` into a pipe that closes early exits with 5, where it died of SIGPIPE.

**Test.** `test_output_that_cannot_be_written_is_no_success_and_a_reply_can_be_had_again`.
