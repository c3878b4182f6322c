# An apply at its question pruned a VM that was declared later

**Found by** a tester (a model).

**How it showed.** While `apply --prune` waited for its yes, another command rolled a VM out. The first then deleted it.

**Cause.** A command wrote its record only after its plan and its question, so a later one found nothing to take over.

**Fix.** It first writes a record of the VMs that it may touch, and can claim them only while that is whole. If it has a VM to prune, it does so before
it plans. A first try always did, but an unchanged file must write nothing. So any other command writes once its plan shows a change, and then checks
that no rollout has raised a VM's fence meanwhile. A later command that restarts nothing, and runs wholly within such planning, counts as the earlier one.

**Cost.** One more write to the lease store, and one more listing, for each apply that changes something.

**Test.** `test_a_command_at_its_question_prunes_nothing_declared_later` in tests/test_apply_fences.py.
