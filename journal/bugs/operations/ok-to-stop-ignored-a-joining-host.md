# `ok-to-stop` ignored a joining host

Found by a tester (a model). Case: `ok-to-stop-ignores-a-joining-host`.

**How it showed.** It allowed a member and a move's destination to stop. The move ended, and the stop paused the VM.

**Cause.** It counted only the present members.

**Fix.** It also counts the goal's hosts, with and without a stand-in.

**Test.** `test_it_is_not_ok_to_stop_two_of_the_hosts_that_a_vm_is_moving_to`.
