# Two lost disks called for a base

Found by a developer (a model), as what [an earlier fix](passing-errors-and-a-stalled-sender.md) left.

**How it showed.** Both backup hosts lost their disks within seconds, and the store fell behind for as long as a base took.

**Cause.** Only the primary still had the checkpoints since the last object, and it never sent.

**Fix.** The primary sends while it alone can go on, and hands back as soon as a backup can. A sender that would need a base gives way to any host that would not.

**Cost, and what is left.** The primary's host compresses and encrypts meanwhile. After a change of key, a busy VM's base can be begun by each host in turn.

**Test.** `test_the_store_keeps_within_ten_seconds_when_both_backups_lose_their_disks`, which counts from the store's return, and `KeepsWithinTenSecondsAndNeedsNoBaseWhenBothBackupsLoseTheirDisks`.
