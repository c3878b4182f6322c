# Two known issues that no design can fix

Both stood in the list of known issues, as a loss and as a hole. A known issue may become a condition of
[the promises](../../../docs/guide/promises.md#what-they-rest-on) only with a proof that no fix exists. These are the proofs.

## A supervisor that goes by the wall clock

A supervisor kills its worker once the wall clock shows that the worker has been busy for T seconds. The worker is between a debit and a credit, and the VM is
paused for longer than T, because it has no quorum. When it resumes, the supervisor kills the worker, and the credit is never made.

Keel has three choices.

| Choice | Why it fails |
|---|---|
| Do not pause | Promise 4 demands the pause |
| Leave the pause out of the wall clock, for good or for a while | The clock is then wrong by the length of the pause. Value dates, cut-off times, tokens and certificates all go by it, so that is a wrong answer for every program |
| Run the worker first, until it has finished | The credit needs an answer from a bank, which may take any time. And nothing says which process is the worker |

The program also fails without Keel. Take a run on Linux with no pause, in which the bank takes longer than T to answer the debit. The supervisor reads the same times, and kills its worker at the same
point. So the fault is the program's: it abandons a transfer because time has passed. The monotonic clock, which leaves pauses out, is the one for such timeouts.

## A stranger who fills the room for keys

Where anyone may call a hostname, a stranger can send keyed requests, each with new credentials that it has made up. Only the program can tell those from real ones.

1. A stranger's first request can have the same bytes, and the same address, as a new customer's. So whatever Keel does for one, it does for the other.
2. A customer's request may pay, so its key must be kept for its lifetime, or a repeat would pay again. That takes at least one bit.
3. The room is finite, and a stranger can send more requests than it has bits.

So Keel must at some point refuse a new key, or forget an old one. Forgetting can pay twice. Refusing runs nothing and says so, and every key that is kept still answers its repeats. Keel refuses.

The operator can break the first step in two ways: with `--client-ca`, so that strangers are told apart before the program sees them, or with `--no-effect`,
which declares that the program's 401 means that nothing was done. Shares for each caller and each address only slow a stranger down, and
[were built](../../bugs/clients/the-room-for-keys-filled-needlessly.md) for that.
