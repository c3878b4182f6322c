# A restore had stale labels and hostnames

Found by a tester (a model), with `outage-leaves-stale-labels` and `restore-gives-stale-hostnames`.

**How it showed.** A restore by label left VMs out, and another opened a hostname that had been closed.

**Cause.** Nothing ordered two senders' objects of one checkpoint. And a sender that was cut from etcd used its old copy of the hostnames.

**Fix.** Each description has an edition, and readers take the highest of a checkpoint. A sender that is called on again writes its description again. A primary with a newer copy of the hostnames lends each VM's part in its orders.

**Cost.** Orders are larger while a host's copy is behind.

**What is left.** While both the primary and the sender are cut from etcd, objects have the hostnames that those two last knew.

**Test.** `test_labels_that_change_twice_in_an_outage_are_restored_as_they_ended` and `test_senders_that_are_cut_from_the_lease_store_have_the_present_hostnames`.
