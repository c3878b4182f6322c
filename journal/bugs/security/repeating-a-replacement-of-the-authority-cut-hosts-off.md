# Repeating a replacement of the authority cut the hosts off

Found by the tester `runbook`, a model, with `repeating-the-authority-block-stops-all-vms`.

After a failure in the second round, a repeat made a third authority and dropped the first, which the hosts still used. All output waited.

The folder `replacing` now holds both authorities and a mark for each finished round, so a repeat goes on with the round that failed. Replacing a member can be repeated too: it first stops an earlier `rejoin`. Encrypting a machine cannot, and its `mv -T` refuses.

Tests: `test_renewing_certificates_and_replacing_the_authority`, which fails once in the second round, and `test_each_replacement_makes_a_new_authority_wherever_it_is_stopped`.
