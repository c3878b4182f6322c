# A service's concurrency is a number

## The problem

An HTTP service accepts whatever it is offered, so the host must keep a backlog from using up its memory. `Headroom` did that with twelve rules and four timers: a window
that grew with replies, measured costs, dormant programs, long polls that vouched for others, and requests that passed the queue by their path. Each rule had been added for one
case, and each could be fooled by the next. Requests of over a twelfth of the memory still ended a service, and 8 long polls held up one of 64 MiB.
[waiting-work.md](waiting-work.md) and the entries that it led to have those cases.

## Why no rule can work

A handler that sleeps and will then take 8 MiB, and one that waits for a later request, look the same until they wake. Letting more in kills the first service. Letting none in
stops the second. Only whoever wrote the program knows which it is.

## What was built

`--concurrency N`, by default one for each 4 MiB and at least 8. `Places` is a function of the present moment: it stores no measurement and has no timer.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the number is kept | A variable of the program; the VM's record in etcd; the VM's state | The state. A variable would go back with a release, and the record goes with no export. A copy that had lost its number could crash at its first load. The price is that it cannot be set while the primary is of 0.4.0 |
| A share for each certificate | Keep an eighth of the places empty; or let a small owner in above the number | The second. With the first, a lone client would never get the number that was declared. Under 8 places nobody passes, so `--concurrency 1` is exact |
| A dead outlet | Count its requests; cap them; or exempt them | Exempt them while the others' share of the memory is free. Nothing shows a request's outlet in advance, so any cap is filled by more of the same. It uses the stream's own `held_up` |
| The guard on memory | 8 MiB for each request beyond the eighth that has no swap yet, as before; or 128 KiB for each | The second: see below |

## What it costs

With the old guard, a service of 64 MiB never really had its 16 places: the ninth request needed 80 MiB free. That is why 8 polls held it up, and also why it
survived handlers of 3 and 4 MiB. No guard can give both. With 16 places, the Go test service was killed by handlers of 4 MiB in 64 and in 128 MiB, and the test with handlers of 3 MiB got no answers.
Those of 1 MiB pass. So such a service now has to declare its number, and the changelog says so. The crash loses no swap, since what a program owes at its end is kept.
`test_a_service_that_dear_requests_end_accounts_for_every_request_and_swap` has that crash, with the default number.

Payments for a dead outlet still hold up others once they fill the memory, if [nothing in the requests tells them apart](../../bugs/swaps/dead-outlet-held-up-another.md).

## Replaced tests

All are in `tests/test_waiting_work.py`.

| Before | Now |
|---|---|
| `HeadroomTest`, `InboxTurnTest` | `PlacesTest`. The rules that they pinned are gone |
| Very dear requests of 4 MiB, and of 16 MiB (expected to fail) | The same loads with a concurrency of 8 and 1, and 1 MiB with the default |
| A cheap crowd and then a dear one; handlers that sleep and then take 3 MiB | The same loads with a concurrency of 16 and 8 |
| Five tests of requests that wait for a later one: 400 of them, large ones, with ids, across a move, beside a timer | `test_open_requests_may_wait_for_one_that_is_behind_them`, with the number declared. The large ones have 64 MiB, since all 28 now get in |
| Stuck requests keep nobody else out | The same with a concurrency of 2,048, and once more with 17 |
