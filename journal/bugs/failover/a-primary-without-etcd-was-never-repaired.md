# A VM whose primary was cut from etcd was never repaired

Found by the tester `audit`, a model. Case: `no-repair-while-the-primary-lacks-etcd`.

**How it showed.** The primary was cut from etcd, and later a backup died. After 73 s the VM still had two replicas, and the controller had changed the destination every 6 s.

**Cause.** Only the holder marks or replaces a member, and both need the lease store. That was no reason to hand over. The newcomer's life could not be read either, which the controller took for a dead link.

**Fix.** A holder that has lacked the store for 3 s, while a member needs a mark or a host of the goal needs a seat, hands over to a current backup that reaches the store. The backup records the claim.
It must reach the outlets that the holder does, or it would hand the VM straight back.

**Cost.** One hand-over, and the mark comes 3 s later than otherwise.

**If no backup reaches both,** the holder stays, and sends its reads and its writes of VMs' records through a backup that reaches the store. To the protocol that is only a slower link.
Each read also goes the direct way, which ends the detour once it is answered. A member that is back and still marked needs a change too.
To hand over regardless was rejected: swaps would have waited for a whole copy. A backup of 0.5.0 passes nothing on.

**Tests.** `SicknessUnderControl.APrimaryWithoutTheLeaseStoreHandsOverOnceABackupMustBeReplaced`, `AVmIsRepairedThoughNoMemberReachesBothTheLeaseStoreAndTheBank`,
`AMemberThatWasMarkedThroughABackupCountsAgainOnItsReturn` and `ARepairThroughABackupOutlastsTheLossOfEachWritesAnswer`.
