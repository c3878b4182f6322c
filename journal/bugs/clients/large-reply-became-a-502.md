# A receipt of 20 KiB became a final 502

Found by the tester `leads`, a model. Case: `known-c10-large-reply-after-a-payment`.

**How it showed.** A service paid, and answered with 20 KiB. The client and its repeats got 502 `too-large`.

**Cause.** A reply could have 16 KiB.

**Fix.** From level 6 on it can have 1 MiB. The holder tells its runner, so a running guest that uses `keel_reply` gains it at once. `KEEL_MAX_REPLY` keeps its value, because
programs size their buffers by it and it holds at every level.

A VM still remembers 16 MiB of replies at most, so the state image has the same bound. An owner's 4 MiB would hold only four of the largest, so its latest 256 may borrow the rest,
and are the first to go. For replies of up to 16 KiB nothing changes, so hosts of two releases forget the same ones. An older holder would keep too few, hence the level.

**Cost.** Only 15 replies of 1 MiB are remembered. A client that has more of those in flight at a failover may get 410. The kernel needs two or three times a response's size for a moment.

**Tests.** `test_replies_of_up_to_a_mebibyte_are_given_and_outlive_a_failover`, `tests/upgrade/test_old_kernels.py` and `Replies.VeryLargeOnesBorrowOnlyTheRoomThatOthersDoNotUse`.
