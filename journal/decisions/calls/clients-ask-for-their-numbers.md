# Clients ask for their numbers

Cases: `client-clock-was-ahead` and `journal-forgets-by-wrong-clock`.

## The problem
A request's number was its client's time. After a fast clock was put right, every new number was below the floor: no payment was made, and each was reported as "may have been made".
The journal also took that number for a key's age, so a clock that was far off, in either direction, made it forget a fresh key, which then paid twice.

## What was built
- A sender already asked for the VM's id. With `Keel-Client`, that question goes the way of a request, and the primary adds the name's floor and last number. New numbers are the time, or above those.
- A Python inbox that must leave its clock leaps ahead by a random amount below 2^32, since its predecessor's last requests may be on their way under the next numbers. `vm send` has its tag for that.
- A 410 has the reason `only_try` if no host repeated the attempt. If the client made no other either, the request has not run, and takes a new number. That covers a floor that another sender raises after the question.
- The journal stores each request's time by both its own clock and the cluster's, and forgets a key only if both call it old. A key of an earlier release gets its times at the first `forget`.

| Option | Why not |
|---|---|
| Only renumber after a first attempt's 410 | The Python client makes a second attempt after 0.1 s, so on a slow line every request would still end in doubt |
| Trust the client's own count of its attempts | A host repeats a request after a failover, unseen by the client |
| Drop the clock, and count on from the last number | Older clients and the manual's curl loop share names with the new ones by the clock |
| A leap of up to 2^40 | A name that is ahead stays ahead, and a process that starts each second would use up SQLite's numbers in half a year |
| Age keys by the cluster's clock alone | That is one machine's clock too |

## What it costs
A new sender's first request waits for a primary to answer the question. So a send to a paused VM now fails as "not sent", where it used to be in doubt. Below level 7 the answer has no numbers.
`forget` asks a host for the time, and drops nothing if none answers within 5 s.

## Tests
tests/test_client_clocks.py, and `test_a_request_that_is_too_old_takes_a_new_number_only_if_no_host_can_have_taken_it`.
The test of the alert `KeelInboxFull` flooded a paused VM through an inbox, which now sends such a VM nothing. It sends the same 200 requests as plain calls.
