# Unfetched replies held the guest, or were forgotten

Found by testers (models). Cases: `vms-that-call-each-other-hang-for-ever`, `failover-waits-for-the-dead-hosts-gateway`, `closed-clients-stall-the-vm` and
`a-paused-primary-loses-its-clients-responses`.

**How it showed.** With 16 MiB of replies that nobody fetched, the guest stopped for everyone. Two VMs that called each other then waited for ever, and a failover
took 4 s. And a gateway that paused for 10 s found its clients' responses gone, so they got 504 for payments that had been made.

**Cause.** [Awaited replies](../../decisions/calls/awaited-replies.md) lived among the state image's events, which a takeover reads whole. That room had to be small, so the
VM could only hold its guest, or give a silent sender up within seconds. It did both.

**Fix.** From level 8, those beyond 8 MiB go to a table of 3 GiB in pages. A request is let in only if the largest reply to each open one still fits, so nothing a
sender does can hold the guest. A silent sender keeps its replies for 10 minutes, which is five times as long as a gateway holds a request.

| Rejected | Why |
|---|---|
| Put every awaited reply in pages | Each checkpoint with a small reply would patch one more page |
| Add it to the latest replies at its release, as for the others | A release cannot wait for a read. So a reply in pages joins the latest at once |
| Ten minutes for every sender, whatever they hold | A client that crashes every few seconds, or 36 short-lived ones a second that never say goodbye, would fill the room and get everyone refused. So silent clients, but not gateways or VMs, keep at most 512 MiB and about 7,000 lists together |

**Cost.** A replica can take 3 GiB more, and each copy compares the sums of that many more unused pages. A reply that stays while
others pass is written again, at most once for as many bytes of theirs. Below level 8 nothing has changed, since a holder of 0.5.0 cannot read the table.

**Tests.** `AwaitedInPages.*`, `test_a_callee_serves_others_while_its_caller_is_stopped_with_much_to_fetch` and tests/test_unread_replies.py.
`test_a_callee_waits_only_while_a_stopped_caller_has_all_its_room` required the wait. Its successor requires that there is none, with the same three remedies.
