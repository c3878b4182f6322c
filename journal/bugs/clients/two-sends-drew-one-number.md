# Two `keel vm send` drew one number

**Found by** the tester clients, a model. Cases: `parallel-vm-sends-share-a-number`.

**How it showed.** Sixteen commands at a time all exited 0, and about one payment in 900 was never made.

**Cause.** The number is the clock in microseconds, and all commands of a certificate share the name `keel`. The second of two equal numbers
was taken for a repeat, and got the first's reply.

**Fix.** A command that draws its number sends a random `Keel-Tag`. The inbox keeps the tag for as long as it knows the request, in an
`Extension`, and answers another tag with `conflict`. That proves that the request has not run, so the command draws again. A repeat without
a tag matches any.

**Cost.** About 130 bytes of state for each remembered reply to `vm send`. It needs the asked host and the primary to be of 0.4.0.

**Not chosen.** A random client name for each command. It leaves `--client NAME` open, and a user who repeats with only `--number`, as the
earlier manual says, would pay twice. A finer clock only makes the loss rarer.

**Test.** `test_commands_that_read_the_same_time_are_different_requests` in tests/test_calls.py, which stops the clock, and
`InboxTest.ATagTellsARepeatFromAnotherRequestThatDrewTheSameNumber`.

**Found afterwards** by the tester repeats, a model: `vm-send-pays-again-beside-hosts-of-0.1.0`. That release says `conflict` of an abandoned
request too, so the command drew again and paid again. It now does so only if the number was used for another request.
