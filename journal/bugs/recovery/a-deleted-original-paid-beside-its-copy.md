# A deleted original paid beside its copy

**Found by** a tester (a model). Cases: `deleted-original-goes-on-paying-beside-its-copy`.

**How it showed.** Two hosts of the original were cut off, and never heard of its deletion. The review called it ended, `--calls` freed the copy, and
both paid an HTTPS bank.

**Cause.** A tombstone counted as the end of the VM. For swaps that is enough, because the review then fences the stream. Nothing fences a call.

**Fix.** Where calls are possible, a deleted original has ended only once it is buried: a quorum of its hosts have dropped their replicas, and its
lease has run out. Using its name again already waited for the same. Until then the copy needs `--replace --withdrawn` or `--beside-original`.
Likewise, `--replace --withdrawn` is now refused while the original is in this cluster and can call a VM, which takes no credentials.

A second tester (a model) then deleted such an original while its hosts were cut off, after which `--replace --withdrawn` passed, and a ledger booked
each call twice. That replacement now fences the banks, but the copy stays held until the burial.

**Cost.** Such a review takes 2 s more while those hosts are silent.

**Test.** `test_a_deleted_original_runs_until_its_hosts_know` and `test_an_original_that_was_only_called_can_be_replaced` in
tests/test_copy_reviews.py.
