# Unread responses were dropped

Found by a tester (a model), with `unread-response-is-dropped`, `unread-responses-are-dropped`.

**How it showed.** Retries got 409 `already-made` for responses that nobody had read, even for refusals.

**Cause.** The journal keeps 4 MiB of responses.

**Fix.** Owed responses beyond that move to a table in pages. A keyed call is claimed only while that has room for its largest response.

**Cost.** Up to 1.25 GiB on each replica. Below level 8 they are still dropped, but a dropped refusal frees its key.

**Tests.** `CallKeys.UnreadResponsesWaitInPagesWhichTheyThenGiveBack`.
