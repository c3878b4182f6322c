# A service that was stopped between two tries lost a payment

Found by the tester `apply`, a model. Case: `stopped-between-tries`.

**How it showed.** A call timed out, and the VM was stopped in the pause before its second try. `keel apply` and `keel vm start` succeeded. The bank had paid, and the ledger never heard.

**Cause.** [An earlier fix](a-stopped-service-could-not-be-restarted.md) awaited no caller of a stopped VM. And only the host that had run the guest knew of one.

**Fix.** That is undone. The guest's last epoch records whether a caller is away, so any later holder refuses too, and the error says to start the VM.

**Cost.** A service that was stopped within seconds of giving a call up must be started before a restart, or be given `--finish-within`. Until it has run on, it is the same as one that will try again.

**Test.** `test_a_service_that_was_stopped_with_a_caller_away_must_be_started_first`, which replaces the earlier fix's.
