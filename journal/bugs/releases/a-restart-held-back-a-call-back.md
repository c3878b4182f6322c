# A restart held back the call for which it was waiting

**Found by** a tester (a model). Cases: `a-rollout-deadlocks-a-vm-that-is-called-back`.

**How it showed.** A teller's request called a ledger, which called the teller back. Each restart of the teller silenced it for 10 s, and was refused.

**Cause.** The restart kept the call back waiting as a new request, while it waited for the request that needed it.

**Fix.** Once a program has waited 2 s for a callee, it is given other VMs' calls whenever it so waits. Letting them in at once would have let a busy caller keep
an ordinary service from ever finishing. The time decides only when the restart gets on.

**Cost.** Such a restart keeps requests waiting for 2 s longer.

**What that fix missed.** A program that has closed its port at SIGTERM takes no call back. Its callee stayed silent, so its grace stood still for ever. The restart now asks the silent callees what they wait for, and
those in turn. If all paths lead back to this VM, the grace runs. The program is then killed with its call owed, and the command says so. Failing the call back, as Linux would, was considered, but
nothing tells it from another call, which must wait for the next program.

**Test.** `test_a_restart_lets_in_the_call_back_for_which_a_request_waits` and the two after it in tests/test_pending_output.py.
