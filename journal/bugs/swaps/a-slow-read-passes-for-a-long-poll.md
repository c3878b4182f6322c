# A slow read passes for a long poll

**Found by** a tester (a model).

**How it showed.** A thread made a debit, a GET and a credit. A plain restart or delete during the GET exited with 0 if two earlier GETs of that path had taken 0.5 s, or if the GET retried one that had timed out.

**Cause.** `PolledPaths` guesses from times and paths which reads are long polls, so that a service which polls can be restarted. It took a closed connection for a late answer, and its verdict on a path outlasted payments.

**Fix.** A read is a poll only if it renews one that was really answered late, since the last payment. A program that polls so between two payments
still passes for idle, as one that sleeps there does.

**Cost.** A program that pays for each piece of news is idle only once a poll has brought none. Until then its plain restart is refused.

**Test.** tests/test_slow_reads.py.
