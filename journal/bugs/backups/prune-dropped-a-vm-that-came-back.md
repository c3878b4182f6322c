# `prune` dropped a VM that had come back

Found by a tester (a model), with `prune-drops-a-vm-that-came-back`.

**How it showed.** A deleted VM returned with old files of etcd. Selectors passed over it, and `prune --deleted` dropped all its objects.

**Cause.** The mark of a deletion had only a time, and hosts cannot remove objects.

**Fix.** Each host writes a mark with the VM's generation and its highest object. A later generation, or further objects, void it. For marks of 0.5.0, the leap of a rebuild does. A sender whose objects are dropped sends a base.
My first version went by the generation alone. But etcd's files can go back unnoticed, and a VM whose hosts were only cut off then keeps its generation.

**Cost.** Up to four more empty objects for each deleted VM. If cut-off hosts go on sending a deleted VM, and never hear of its deletion, it does not count as deleted.

**Test.** `test_a_prune_keeps_a_deleted_vm_that_came_back`, `ShowADeletionOnlyUntilTheVmComesBack` and `ShowAReturnAfterAMarkThatHasNoGeneration`.
