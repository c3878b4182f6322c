# A busy etcd key stopped a whole stream

**Found by** the tester clients, a model. Cases: `a-busy-etcd-key-stops-all-of-a-vms-swaps`.

**How it showed.** While another program wrote one key 50 times a second, a swap of that key was never refused, and all later swaps waited.

**Cause.** A refusal was written only if the key still held what the last transaction had read.

**Fix.** After two wrong guesses, the refusals with which a run begins are recorded as of the second read, which took place while they were
due. The same transaction writes that revision to the stream's key `read`.

**Cost.** Such a refusal follows from the key at the named revision, not at its own. Both judges of etcd's history now check it there, and
check that the revision is not before the stream's previous decision.

**Test.** `OutletToOneEtcd.RefusesASwapOfAKeyThatAnotherProgramKeepsWriting`.
