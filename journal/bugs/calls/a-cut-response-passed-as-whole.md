# A response that was cut off passed as whole

Found by a tester (a model), with `cut-off-response-passes-as-whole`.

**How it showed.** The program read `amount=125` for `amount=125000`.

**Cause.** A body without a length ended with the TCP connection, however that ended.

**Fix.** It ends only with `close_notify`. Otherwise the attempt has no outcome, but its status is kept, so a call that got 200 cannot be resolved as not sent.

**Cost.** A receiver that gives neither lengths nor `close_notify` cannot be used.

**Tests.** `test_a_body_without_a_length_ends_only_with_close_notify`. The tests' receiver now sends `close_notify`, unless a script has it die.
