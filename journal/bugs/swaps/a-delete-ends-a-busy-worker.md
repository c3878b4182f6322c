# A delete ends a busy worker

**Found by** a tester (a model). Cases: its test.

**How it showed.** A worker made a debit, and computed for 8 s before the credit. `vm delete` exited with 0, and the credit was never made.

**Cause.** After 3 s the delete judged only what was pending, and between two swaps nothing is.

**Fix.** The runner notes in the guest's state that a program has made a swap, until it has looked for new work and gone to sleep with no swap open. Each epoch
says so, and the delete refuses meanwhile, also for a VM that has since been stopped or moved. It likewise refuses a program that has a request open from before its last payment, since a service's handler can
pause between two swaps. Asking whether the running machine is idle was considered, but a guest that waits for its replicas looks idle too, and a stopped one cannot be asked.

At first any wait for events ended the transfer. A second tester (a model) then put a timed wait between the two swaps. Now such a wait, and at least 2 s, must pass with no swap.

**Cost.** A worker that pays and never waits for events, never sleeps, or pays at each tick of a timer, needs `--accept-loss`. One that has made no swap is deleted as before. A program that waits for events for longer than that, or a service's background
thread that sleeps, in the middle of a transfer [looks finished](a-read-outcome-was-on-no-list.md).

**Test.** tests/test_delete_transfers.py.
