# Repeats at a dead outlet kept their places

**Found by** a tester (a model), in [the fix for stuck swaps](stuck-swaps-lifted-the-concurrency.md). No release had it.

**How it showed.** 20 orders with swaps at a dead outlet were abandoned and sent again. They took all 16 places, and a payment at the working outlet got no answer.

**Cause.** Only requests that were open when the number of such swaps last rose counted as waiting for them. A repeat makes no new swap, and the holder never heard of it.

**Fix.** The kernel tells the holder when the program repeats an open swap. That, or a repeated call, counts as a new one does.

**Cost.** Each such repeat makes a checkpoint. Below level 8, or with an older kernel, each swap at a dead outlet frees a place while memory lasts, whether or not a request awaits it.

**Test.** `test_requests_that_repeat_swaps_at_a_dead_outlet_give_up_their_places`.
