# Encrypting a machine uncordoned it

**Found by** a model that compared the manual's pages.

**How it showed.** A host's mode lasts until an operator changes it, but the runbook's block for encrypting a machine left a cordoned host active.

**Cause.** The block always ended with `keel host uncordon`.

**Fix.** It reads the mode first and gives it back, as `restart_host` does.

**Cost.** None.

**Test.** `test_encrypting_a_machine_leaves_it_cordoned`.
