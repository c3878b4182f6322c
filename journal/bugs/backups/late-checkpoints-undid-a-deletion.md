# Late checkpoints undid a deletion

Found by a developer (a model), as what [an earlier fix](a-cut-off-sender-undid-a-deletion.md) left.

**How it showed.** A sender was cut off with checkpoints still to send, and the VM was deleted. A restore by selector chose it.

**Cause.** Any new checkpoint in the second object after a mark counted as the VM's return.

**Fix.** A mark has the last checkpoint that its host had applied, and only a later one shows a return.

**Cost, and what is left.** One host's mark is enough, but it must have had the VM's last checkpoint. A VM whose primary and sender are both cut off runs on, and does not count as deleted until they hear.

**Test.** `ShowADeletionAlthoughEarlierCheckpointsLandAfterIt`.
