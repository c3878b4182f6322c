# A reply that is awaited is kept

This is the design of 0.5.0. From level 8 [the guest no longer waits](../../bugs/clients/unfetched-replies-held-the-guest.md).

## The problem
A VM remembered its latest 16 MiB of replies, delivered or not. With 64 receipts of 1 MB in flight, a failover [ended 27 requests in `TooOld`](../../bugs/clients/large-replies-after-a-small-one-are-forgotten.md): some were paid, and some had never run.
The Python client guessed the next reply's size from the last ones, with three timers and two thresholds, and a small reply before large ones defeated it.

## What was built
- Each request lists the numbers that its sender still awaits. The list also goes by itself, 50 ms after it has shrunk and once a second.
- Listed replies are kept apart from the latest ones, and join those when they leave the list. So the floor can pass a listed number, and the VM still knows that it has not run. That protects a request on a dead connection too.
- The lists are in the VM's state. They are recorded just before a reply, so an epoch has one for each sender, and a list that only shrinks costs no checkpoint.
- The pace tells the runner how many bytes of replies the guest may have made. Past 16 MiB of awaited ones the guest does not run, so the state stays bounded whatever requests it has already taken.
- Past 8 MiB, a sender with much to fetch gets 429, and one that has been silent for 3 s, or has fetched nothing for 60 s, counts as gone. Those keep 4 MiB together, and beyond that the largest are given up.

The two times decide only how long others wait. A sender that is given up has its replies kept among the latest, and if they are dropped from there it gets 410, which is true.
No design can do without such a time: a dead client and one that is cut off look alike, so the VM either stops for good or gives up at some point.

| Option | Why not |
|---|---|
| Reserve 1 MiB for each request in flight | Small payments fell from 341 a second to 100 |
| Send only the lowest awaited number | One long poll would pin every later reply, and then hold the guest that it waits for |
| Acknowledge each reply once | An acknowledgement that is lost, or that a failover takes back, would need its own repeats. A whole list repairs itself |
| Only refuse new requests | The guest can have taken 2,048 before its first large reply |
| Grant the guest no more epochs | Those already granted can each hold 16 MiB |
| Give up every silent sender while the room is crowded | The first version did. A live client's burst then cost a silent one its single reply, although the burst would have freed the room by itself. A test on a busy machine showed it |
| List a journal's unfinished requests too | A program that never resends them would hold its VM for ever |
| Let a list add a number whose reply is among the latest | That reply could be dropped while its number stayed listed, and the request would run again. `ListingANumberLateDoesNotLetItRunAgain` guards this |

## What it costs
A sender on a slow line, with over 16 MiB to fetch, slows the VM's other clients to its pace. The VM's `reason` names it. The replies of a failover can now come to 33 MiB, where they came to 16.
Below level 7 the lists are ignored, since a holder of 0.4.0 would drop a reply and leave its number listed.

## Tests
tests/test_awaited_replies.py, and `AwaitedReplies` in inbox_test.cc.

| Deleted with the client's guesses | Replaced by |
|---|---|
| `test_later_requests_do_not_outrun_one_whose_connection_died` and `test_a_repeat_that_is_too_old_does_not_beat_the_attempt_that_carries_the_reply` | `test_a_reply_and_a_number_that_are_awaited_outlive_other_traffic_and_a_failover`, against real hosts |
| `test_few_requests_are_in_flight_when_their_replies_are_large` | `test_large_replies_that_follow_a_small_one_outlive_a_failover`, now also with six inboxes |
| `test_an_overtaken_request_takes_a_new_number_only_if_no_host_can_have_taken_it` | `test_a_request_that_is_too_old_takes_a_new_number_only_if_no_host_can_have_taken_it` |
| `test_the_timeout_counts_behind_requests_that_wait_for_large_replies` | `test_the_timeout_counts_behind_the_requests_in_flight` |

## Details that the manual leaves out

The first 8 MiB of awaited replies stay among the image's events. The rest go to another table
(awaited_pages.h), and an event holds each one's position. A request is let in only if that table has
space for the largest reply to every open request, so a sender that fetches nothing cannot stop the guest.
