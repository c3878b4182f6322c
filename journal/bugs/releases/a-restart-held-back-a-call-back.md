# A restart held back the call for which it was waiting

**Found by** a tester (a model). Cases: `a-rollout-deadlocks-a-vm-that-is-called-back`.

**How it showed.** A teller's request called a ledger, which called the teller back. Each restart of the teller silenced it for 10 s, and was refused.

**Cause.** The restart kept the call back waiting as a new request, while it waited for the request that needed it.

**Fix.** Once a program has waited 2 s for a callee, it is given other VMs' calls whenever it so waits. Letting them in at once would have let a busy caller keep
an ordinary service from ever finishing. The time decides only when the restart gets on.

**Cost.** Such a restart keeps requests waiting for 2 s longer.

**Still open.** A program that has closed its port at SIGTERM takes no call back. Its callee stays silent, so its grace stands still until a restart with `--finish-within` takes over.

**A failed try.** The restart asked the silent callees what they were waiting for, and let the grace run if all paths led back to this VM. A tester (a model) then gave a slow callee one unrelated
call to the ending VM, and the program was killed with a confirmed payment unmade. Nothing outside the callee's program shows which of its calls a handler waits for, so that was undone: a restart that waits loses nothing.
Failing the call back, as Linux would, has the same flaw, since any other call must wait for the next program.

**Why no fix exists.** Take two callees, each with this VM's call open and one call of its own waiting here. In one a handler made that call, and in the other a background thread did, while the handler sleeps and will answer.
A runtime that runs both on one thread makes the same system calls for them, until that answer. The wait can end in only three ways: the program is killed, its call fails, or the callee's call fails. Each can lose a confirmed payment
with the second callee. The program cannot be given its port back, and its successor cannot share its disk.

**Test.** `test_a_restart_lets_in_the_call_back_for_which_a_request_waits` and the two after it in tests/test_pending_output.py.
