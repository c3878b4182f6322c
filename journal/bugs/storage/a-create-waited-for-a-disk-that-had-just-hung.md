# A create waited for a disk that had just hung

What was left of [a hung disk that passed for well](hung-disk-passed-for-well.md). The tester `core`, a model, found it with `create-never-ends-beside-hung-disk`.

**How it showed.** A create that was placed in the 3 s before its primary's disk was known to have stalled timed out, with its outcome unknown.

**Cause.** The host looked at its disk only as the create began, and then waited for the program to be stored.

**Fix.** When the disk is found stalled, the host drops each replica whose program is not yet stored, and refuses its create. No record has been written by then, so the caller's next try is safe, and is placed elsewhere.

**Cost.** Such a create takes some seconds, and a plain HTTP client gets a 503 first.

**Test.** `test_a_create_goes_elsewhere_if_its_hosts_disk_has_just_hung` in tests/test_disks.py.
