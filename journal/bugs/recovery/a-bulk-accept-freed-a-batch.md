# A bulk accept freed a batch in mid-run

Found by a tester (a model).

**How it showed.** After the runbook's restore, `accept 'name=*' --listed --calls` exited with 0, and a job paid 5 of its 19 paid salaries again. No client had repeated anything.

**Cause.** The command left out only VMs with taken requests, as if nothing else could make a guest pay.

**Fix.** The review gives `own_work`, the reason why the guest may pay with no request. A selector never accepts such a VM, not even with `--with-taken`, which the runbook's last step gives. [The decision](../../decisions/operations/what-a-bulk-accept-may-free.md) has the rule.

That first fix still freed an undeclared service whose background work had never paid while it was idle. Now only a declaration frees a service: the VM's own `between-requests`, or the operator's `--with-undeclared`.

**Cost.** VMs with work of their own are accepted one by one, and a script that accepts undeclared services by a selector needs the new option.

**Test.** `test_a_bulk_accept_leaves_out_an_unfinished_job_and_an_undeclared_service` and the table in `own_work_test.cc`.
