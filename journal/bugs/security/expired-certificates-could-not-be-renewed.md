# Expired certificates could not be renewed

Found by the tester `runbook`, a model, with `expired-certificates-cannot-be-renewed`.

The renewal waited for ever at its first member. The gate read its certificate only at its start, so the health check that guards its restart never passed.

The gate now reads its files every second, off its event loop. Each time costs a new TLS context.

Test: `test_certificates_are_renewed_after_a_members_has_expired`.
