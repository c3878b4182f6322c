# A failed rollout ended a tunnel for good

Found by a tester (a model).

**How it showed.** A release changed a VM's only rule, and failed. The old release came back with its rule, but `keel connect` had exited with 3.

**Cause.** The command took every refusal by most hosts as final, and rules now change with releases.

**Fix.** A refusal for want of a rule has the reason `no_rule`. A tunnel that was once welcomed then resets its connections, says so, and dials again twice a second. It resets new local clients meanwhile.
`--all` already started a tunnel for each rule that appeared, and still ends those whose rules go.

**Cost.** A script can no longer wait for `keel connect` to exit when the last rule is removed. With hosts of 0.7.0, which give no reason, it still exits.

**Tests.** `test_a_tunnel_outlives_a_rule_that_a_failed_rollout_takes_away_for_a_moment`, and `Tunnel.CarriesNothingWithoutItsRuleAndGoesOnWhenThatReturns`.
