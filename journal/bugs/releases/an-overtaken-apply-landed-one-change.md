# An overtaken apply could still land one change

Found by a tester (a model), by reading.

**How it showed.** A host checked the rollout's record, a later command took the VM over and planned, and the first command's create, size, label or delete then landed.

**Cause.** The check and the swap were two steps.

**Fix.** The swap has the check's result as a condition: the key of the rollouts must still have the revision that the host read. That covers a create, a delete, a size, labels, a site, TCP rules, a start or stop, and a hostname.
A request that is passed to the VM's holder now takes its driver along, and is checked there. If the condition fails, the host looks again, and answers `overtaken`, or tries the change again if only another rollout has moved. A create gets `unavailable`, which the command retries.
At first every change got that, and a tester (a model) saw 2 of 106 applies of unrelated files give up, since not all steps of the command retry.

| Option | Why not |
|---|---|
| A small key for each driver | A takeover would write two keys, and could die between them |
| The later command waits until no host has such a change in hand | A silent host would block it, and a write that has timed out can land at any time |
| The later command writes each VM's record once | The earlier change would read the record again, and land |

**Cost.** A swap may have three conditions, so a batch has 124 calls and not 125. A forwarded change and a create read etcd twice more. Commands for other VMs can make a change try again.
While a host reaches etcd only through one of 0.7.0, it makes no such change.

**What is left.** A declaration and a concurrency are in the VM's state, not in etcd. The holder checks just before it makes one, so the later command would have to take over and plan while that one answer from etcd is on its way.

**A mistake on the way,** which a reviewer (a model) found. A swap's success was judged by the record's content, so a change that changed nothing was confirmed though its condition had failed, and fenced nothing.

**Tests.** `test_a_create_that_a_host_has_begun_does_not_land_after_its_command_was_overtaken`, `test_a_change_is_tried_again_when_only_another_rollout_has_moved`, and `Fencing.AChangeWhoseConditionFailsIsNotConfirmedThoughItChangesNothing`.
