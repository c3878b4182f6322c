# A trace forgot its swaps at a crash

Found by the tester `access`, a model. Case: `known-d1-send-and-swaps-leave-no-record`.

## How it showed
After its primary had lost power, `keel trace` gave a payment's state and reply, and no swap.

## Cause
Only the primary's memory said which request a swap was for. A checkpoint had both, but not the tie.

## Fix
The checkpoint that commits a swap also carries its tie and its key, in an `Extension`. A refusal is noted when the guest takes it, so any other swap that the guest has learned of was applied.
A forget is noted too, so that a number which is used again does not show its earlier swaps. A new primary reads back the ties of open swaps, and goes on with their chains.
The trace has them as `swaps`. Times stay in memory, since the time of a commit cannot be in the checkpoint that it commits.

Sending the ties to the backups' memory would have spared the disks, but a power cut of all three would lose them.

## Cost
About 100 bytes more in a checkpoint that has one swap, and up to 256 KiB in the state image. The effect on a request's wait was not measured. It needs level 6.

## Test
`test_a_trace_keeps_its_swaps_when_the_primary_crashes` in tests/test_trace.py, which now reads `swaps` and checks the outcomes too, and src/protocol/usage/ties_test.cc.

**Found afterwards** by the tester `crowds`, a model. With `trace-calls-a-refused-swap-applied`, a holder of 0.3.0 took a refusal and noted nothing, so the swap passed for applied. Ties now wait for level 6.
With `trace-hides-swaps-past-16`, only the swaps that the timeline lists were tied. The tests are `test_no_swap_is_kept_for_a_trace_while_an_older_host_could_miss_its_refusal` and `SwapsThatTheTimelineOnlyCountsAreStillTied`.
