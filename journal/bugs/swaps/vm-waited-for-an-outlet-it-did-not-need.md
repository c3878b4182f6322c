# After a power cut or a rebuild, a VM waited for an outlet that it did not need

Found by the testers `record` and `operator`, both models. Cases: `known-retired-outlet-keeps-vm-down`, `rebuild-stops-vms-while-an-outlet-is-down`.

## How it showed
A VM stayed paused after a power cut while a bank that it had left was down. Another stayed paused after `lease-store rebuild` while one of its two banks
was down, although no host had restarted.

## Cause
When only suspects answer, the claimant asks the VM's outlets whether a later generation has run. It asked every outlet that the VM had ever had. And a
rebuild makes every replica a suspect.

## Fix
Once a restart has ended it is committed, so any later generation has opened the outlets that are now in use, and only those are asked. A daemon that
was itself granting the VM's lease when a rebuild paused it knows that the VM has not gone on elsewhere, and asks none.

## What stays
After a power cut a VM waits for all of its present outlets. A later generation may have reached any one of them alone.

## Test
`test_after_a_power_cut_a_vm_does_not_wait_for_an_outlet_that_it_no_longer_has`, and the one after it, in tests/test_sick_hosts.py.

**Found afterwards** by the tester `rollbacks`, a model, with `restored-vm-does-not-ask-its-former-outlet`. A later generation can go back to a former outlet without reaching those in use. A cluster that was
restored from copies then resumed without a payment, where 0.3.0 stayed paused. Former outlets are now asked too, and a refusal is obeyed, but their silence is borne for only a second.
`test_a_cluster_that_is_put_back_heeds_an_outlet_that_its_vm_had_left` shows it.
The tester `audit`, a model, then showed with `a-former-outlet-is-asked-only-once` that one refused connection ended the question for good. It is now repeated for as long as the outlets in use are awaited.
The same test's `banks_late` case shows that.
