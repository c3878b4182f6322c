# Replies to another name pushed an unread one out

Found by a tester (a model). Case: `a-few-large-replies-push-out-a-payments-reply`.

**How it showed.** A client that lists no awaited numbers timed out on a payment. Another name of its certificate fetched 20 reports of 1 MB. The repeat got 410.

**Cause.** The latest replies were shared out by certificate, and within that share the oldest went first.

**Fix.** From level 8 all names have one more share, in equal parts, for each one's latest replies. To keep only the replies whose caller had left was rejected,
since a reply that is written to a socket may be lost as well.

**Cost, and what is left.** A spared reply is written again for each 8,192 later ones or 16 MiB, until 262,144 have passed. Only a sender knows what it has read, so
a name can still push out its own unread reply, unless it lists it.

**Tests.** `test_an_unread_reply_outlasts_large_replies_to_another_name` and `InPages.ANamesLatestRepliesOutlastItsOwnersOtherTraffic`.
