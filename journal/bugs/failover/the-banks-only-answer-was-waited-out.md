# The bank's only answer was waited out

**Found by** a developer (a model), in the simulator.

**How it showed.** The bank decided a swap, and its answer was stuck on its connection. If no later swap followed, the guest waited for the call's timeout of 4 s.

**Cause.** The only way to ask again was a new token. That fences the batch, so a slow bank would never finish. It was therefore used only once a later answer had overtaken the late one.

**Fix.** An open under the stream's *present* token changes nothing, as the bank protocol requires, and gives all unsettled outcomes.
A stream now looks in that way when the next answer is 0.4, 1.2 and 2.8 s late. That replaces the rule about overtaken answers.

**Why it is safe.** A look sends no swap. It takes only outcomes that are unanswered and were sent under this token, and the bank reveals none before it is durable.
A look that fails is ignored, so only the batch's own call can close the stream.

It asks nothing new of a bank. Every release's protocol refuses only a *lower* token, and from 0.2.0 to 0.5.0 it says that an open with the stream's own token changes nothing.
The released `conform` checked that only on an empty stream, so it now has a rule for one with outcomes. A bank that wrongly refuses a look, or a batch after it, costs only the old wait or a new token.
With etcd, such an open writes the token's own value again. A batch compares that value, not its revision, so it still goes through.

**Cost.** Up to three more calls for each batch at a bank that is stalled. With etcd as the outlet, each is a write.
`keel-bank behave` now delays a look as it does a batch. Otherwise a bank that is told to be slow would answer in 0.4 s.

**Tests.** `BadLuck.TheOnlyAnswerOfTheBankIsHeldUp`, `SoIsTheFirstLookForIt`, `ALookDoesNotFenceABatchThatItOvertakes`, and `test_a_payment_does_not_wait_for_the_timeout_of_an_answer_that_is_stuck`.
