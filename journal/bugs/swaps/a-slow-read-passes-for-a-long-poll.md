# A slow read passes for a long poll

**Found by** a tester (a model).

**How it showed.** A thread made a debit, a GET and a credit. A plain restart or delete during the GET exited with 0 if two earlier GETs of that path had taken 0.5 s, or if the GET retried one that had timed out.

**Cause.** `PolledPaths` guesses from times and paths which reads are long polls, so that a service which polls can be restarted. It takes a closed connection for a late answer, and its verdict on a path outlasts payments.

**Fix.** Still open, and not yet tried. The guess should go: a program could declare its polls, and any other read after an outcome would count as work.

**Cost.** None yet.

**Test.** tests/test_open_polls.py, which is expected to fail.
