# `prune --deleted` kept the original of a lost cluster for ever

**Found by** a developer (a model), from reading.

**How it showed.** A VM was restored with `--replace` in a new cluster, ran there, and was deleted. `prune --deleted` dropped the copy's objects, and kept the original's, with any secrets in them. Nothing was lost.

**Cause.** Only a VM's own hosts mark its deletion, and those were gone. A copy marked its original only if it was deleted while still held.

**Fix.** A copy's record now lists its originals, and its deletion marks those that had its name.

**Cost.** None. An original stays unmarked if its copy has another name, or was accepted by 0.5.0.

**Tests.** `test_a_prune_drops_an_original_of_a_lost_cluster_once_its_copy_is_deleted`.
`test_a_prune_drops_such_an_original_if_its_copy_had_another_name` is an expected failure.
