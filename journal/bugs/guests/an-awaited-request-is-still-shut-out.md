# An awaited request was still shut out

Found by the tester `replies`, a model. Case: `awaited-request-is-shut-out-after-a-move`.

**How it showed.** 28 requests of 60 KB waited in a service of 24 MiB for a later one, with another path. That one never got in after a move or a failover,
or if the waiters' paths held ids.

**Cause.** The places for a request of another kind went to more waiters, which kept them. After a takeover the open requests had no kind, and an id with letters
made each path a kind of its own.

**Fix.** A repeat of an open request gives it its kind again. The last place is only for a request that differs by more than an id, from the silent ones and from those
that have passed. A segment counts as an id if it has 8 values among the open requests. If those that passed all fall silent, as many again may pass.

**Cost.** Up to a quarter of the bound, and at least 4, may be open out of turn.

**What is left.** If only its body or its id sets the awaited request apart, it gets in when its turn comes, and not at all if those ahead fill the memory.
[The entry on dead outlets](../swaps/dead-outlet-held-up-another.md) has the reason and the test.

**Tests.** `test_an_awaited_request_is_not_shut_out_by_more_waiters` and `InboxTurnTest`.
