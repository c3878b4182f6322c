# `vm recover` waited for ever for a damaged survivor

A tester, a model, noted that a sole survivor with one bad page cannot be recovered. A fixer, a model, met the wait as it reproduced that.

**How it showed.** Damage that was known got a clear refusal. But a bad page is often first read as the new replicas are made, after the force. The command then never returned,
the VM said "fencing a majority of replicas", and its host claimed a new generation every few seconds.

**Cause.** A damaged only member went on with takeovers that it could not finish, and no reason named the damage.

**Fix.** It claims nothing until it is mended. The VM's reason says that its only replica is damaged, and the command exits with 3 on that, [once it has lasted](recover-gave-up-on-a-passing-read-error.md).

**Cost.** None.

**What is left.** The VM is not recovered. No replica has the page, and the store cannot tell whether the guest needs it, so any filling could give a wrong answer. A primary that has run on may still have it in its guest's memory. Mending from there was not tried.

**Test.** `test_a_sole_survivor_with_a_bad_page_is_refused_until_the_page_is_right` in tests/test_disks.py.
