# Large replies that follow a small one are forgotten at a failover

Found by the tester `java`, a model. Case: `large-replies-from-a-slower-service`, with `kill warm count=64 at=0`. [Awaited replies](../../decisions/calls/awaited-replies.md) ended it.

**How it shows.** A Python inbox gets one small reply, and then submits 64 payments with receipts of 1 MB. The primary is killed. 27 end in `TooOld`: some were paid, and some never ran.

**Cause.** The client goes by [the replies that it has seen](large-replies-pushed-each-other-out.md), so it sends all 64. The VM keeps 16 MiB, and drops replies that were committed but never delivered.

**Fixes considered.** Only the second was tried, as `in_flight=12`.

| Fix | Why it falls short |
|---|---|
| Give the guest no more requests while undelivered replies fill the room | The guest can have taken all 64 before it gives the first large reply. And a reply that is written to a socket may still die with the host |
| Have the client assume 1 MiB for every reply | One inbox then lost none, where it had lost 30 of 64. But the room is the VM's: three inboxes lost 3 and 5, and six lost 7 and 8. Small payments to a bank of 100 ms fell from 341 a second to 100, and 13 requests that wait for each other would hang |
| Keep more | The state that every replica stores grows by 1 MiB for each request in flight, of up to 2,048. Its format holds 64 MiB, which one default inbox would fill |

A whole fix needs clients to acknowledge replies, and the guest's reply to wait while unacknowledged ones fill the room.

**Test.** `test_large_replies_that_follow_a_small_one_outlive_a_failover`.
