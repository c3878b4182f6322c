# A rebuild undid commits while the members changed

**Found by** a developer (a model), from reading. The simulator then showed it.

**How it showed.** A and B had the last commit, and D had been proposed for C's seat. B's disk went back, and A's lost its roots. After a rebuild B and C resumed the VM without that commit.

**Cause.** A takeover allows for damage only among its members, so [a rebuild keeps all three seats](a-rebuild-seated-a-lost-log.md) beside a damaged one. It could not while a proposal was open, or while a newcomer had the freshest log,
and then seated the two freshest replicas as if nothing were damaged. A damaged newcomer was not looked for at all.

**Fix.** If the seats cannot be kept, no majority is trusted, and a member or a proposed one cannot show how far its log went, the VM waits for `keel vm recover`, as it would with no rebuild. Hosts report whether damage may have taken all trace of a replica.
`vm recover` applies the same test before it advises another rebuild.

**Cost.** Such a VM needs an operator even if no disk has gone back.

**Tests.** `Restored.AnOldDiskBesideADamagedOneUndoesNoCommitWhileMembersChange` and `JoiningTest`.
