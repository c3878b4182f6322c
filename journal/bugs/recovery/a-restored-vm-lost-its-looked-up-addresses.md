# A restored VM could not dial the address that it knew

Found by a tester (a model).

**How it showed.** A worker had looked its bank up once. After a restore with the same address and rule, every dial failed with "no rule allows that".

**Cause.** The addresses that a guest has been told were dropped whenever their name did not lead straight to the network. A copy's rules are first withheld, and then lead to tunnels until it has its address.

**Fix.** They are dropped only when the VM has rules, and none has that name.

**Cost, and what is left.** A VM that loses all its rules keeps those addresses until it has rules again. They allow nothing without a rule of that name.

**Test.** `AnAddressOutlastsRulesThatAreWithheldOrLeadToATunnel`.
