# A stopped VM was deleted with its swaps while the bank hung

Found by the tester `witness`, a model. Case: `delete-drops-a-stopped-vms-swaps-while-the-bank-hangs`.

## How it showed
`vm stop` and then `vm delete`, within 8 s of the bank falling silent, exited with 0 and dropped a committed payment.

## Cause
The check counted a stopped VM's swaps only once its stream had failed twice. That was meant to exempt a copy that has never started.

## Fix
Such a copy is now told by its stream needing no check. Deleting a running VM still drops its swaps, as the manual has always said.
The tester `gates`, a model too, then showed that the delete passed once the VM's hosts had rebooted, since a paused VM reports no streams
(`a-stopped-vm-is-deleted-with-its-swaps-after-a-reboot`). A stopped VM with no primary now needs the option.
The tester `audit`, a model, showed that this knew only the state `paused`, and not `unknown` or `starting` (`a-stopped-vm-is-deleted-when-its-state-is-unknown`). The check now asks whether any primary reports the streams.

A VM that had exited looked like a running one while it had no primary. Its holder now notes in the record, as `owes_swaps`, that it has exited with a swap unanswered, and clears that at the answer.
Refusing every VM with no primary was simpler, but deleting one is how a full disk is freed.

## Cost
Up to two writes to the lease store when a guest exits with a swap open, or such a VM changes its primary. The note lags the exit by a tick, or by an outage of the lease store, and a holder older than 0.4.0 does not write it.

## Test
`test_a_stopped_vm_is_not_deleted_with_swaps_that_a_hung_bank_has_yet_to_fail` and `test_a_vm_that_has_exited_with_a_swap_is_not_deleted_while_it_has_no_primary`, in tests/test_calls.py.

The tester `crowds`, a model, showed with `owing-vm-is-deleted-through-an-old-host` that a host of 0.3.0 leaves the record's note out, which read as "owes nothing". Through such a host any paused VM now needs the option:
`test_a_paused_vm_is_not_deleted_on_the_word_of_a_host_that_cannot_say_what_it_owes`.

## The note is gone
It could not cover a guest that exits while the lease store is down: with its hosts gone too, the record and every answer are the same as for a VM that was running. So any VM with no primary
now needs `--accept-loss`, and `owes_swaps` is deleted. That also covers a holder of 0.3.0. It costs the option, after 3 s, for a paused VM that owes nothing. A full disk is still freed that way.
`test_a_vm_that_exits_with_a_swap_while_the_lease_store_is_down_is_not_deleted` shows it. The older test no longer expects a paused VM to go without the option.
