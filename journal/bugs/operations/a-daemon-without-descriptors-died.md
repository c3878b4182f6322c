# A daemon with no descriptors left died

Found by its developers, who are models, in `test_a_failover_does_not_wait_for_a_backup_that_can_open_no_file`. Case: `out-of-descriptors`.

**How it showed.** A backup ended with `eventfd_select_interrupter: Too many open files`, so the failover had no quorum.

**Cause.** Asio opens a loop's descriptors when it first gets a timer or a socket, and throws if it cannot. Several of the daemon's threads get theirs late. Which one threw was not traced.

**Fix.** A thread opens them as it starts. The first thread for bulk data starts with the daemon, and if a further one cannot, those that run share the work.

**Cost.** Three descriptors for each such thread, and one thread.

**Test.** `Descriptors.AThreadNeedsNoneForItsFirstTimer`.
