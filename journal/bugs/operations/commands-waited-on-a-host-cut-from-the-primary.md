# Commands waited on a host that was cut from the primary

Found by the tester `record`, a model. Case: `command-waits-on-a-host-cut-from-the-primary`.

**How it showed.** One link of four hosts was cut, and about one command in four failed. `vm stop` and `vm start` waited out their timeout though the VM had obeyed, `vm restart` exited with 4, and `vm move` said that a sound host did not answer.

**Cause.** A command left its host only for silence or a 503. That host answered 200 with the state `unknown`, or refused a move by its own view.

**Fix.** Commands read a VM through one function, which asks another host if the state is `unknown`. A move that is refused with 409 is asked of one more host.

**Cost.** A move that is rightly refused is asked twice. Callers of the HTTP API must still change hosts themselves, and `drain` and `ok-to-stop` still go by one host's view.

**Test.** `test_commands_leave_a_host_that_is_cut_from_the_primary`.
