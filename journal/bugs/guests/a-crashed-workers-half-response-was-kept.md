# A crashed worker's half response was kept

**Found by** a tester (a model), in the case `crashed-workers-half-response-is-kept`: 400 of 1,000 rows became a key's 200.

**Cause.** A response with no length ends when its connection closes, and only the first process's failure was told from a clean close.
The same happened when the first process exited with 0 while a worker wrote, and when `exec` ended a thread that wrote.

**Fix.** The inbox's connection is reset if its last writer, or the last process to close it, was cut short: by a signal, an exit code other than 0, or an `exec` that ended other threads.
The first process's exit completes no response that another process has open. Connections between programs end as on Linux.

**Cost.** A worker that writes a whole response with no length, and then fails without closing it, gives `no-response`.

**Test.** `test_half_a_response_does_not_pass_for_a_whole_one`.

**What the first fix missed.** A later tester (a model) had a server kill the writer and shut the connection down at once, and got `amount=125` for
`amount=125000`. A killed process closes its descriptors only at its next turn. The shutdown now also asks whether the writer has been sent a fatal signal.
Test: `test_a_server_does_not_complete_the_response_of_a_script_that_it_has_just_killed`.
