# A forced recovery fenced the bank too late

**Found by** a tester (a model). Cases: `recovery-does-not-fence-the-bank-until-refilled`.

**How it showed.** Two hosts were cut off, and the VM was recovered by force where no three racks were left. The given-up primary went on paying and
confirming. All that was overwritten when it returned.

**Cause.** A holder opened its streams, and so showed the bank its generation, only once it had three replicas.

**Fix.** After a forced recovery it fences every bank at once. It still sends nothing until it has three replicas.

**Cost.** One more open at each bank.

**Test.** `test_a_recovery_fences_the_bank_before_it_has_new_replicas` in tests/test_copy_reviews.py.
