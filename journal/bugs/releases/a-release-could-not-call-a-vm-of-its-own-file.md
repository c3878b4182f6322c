# A release could not call a VM of its own file

**Found by** a tester (a model), with `a-release-cannot-call-a-vm-that-its-file-creates`.

**How it showed.** Orders got 503, the sound release was taken back, and the VM was never created.

**Cause.** VMs were created after the rollout.

**Fix.** A new VM to which a new release has an outlet is created first, and judged after the rollout, since it may call that release in turn.

**Cost.** It stays if the rollout fails.

**Tests.** `test_a_new_vm_that_a_release_calls_is_created_first` in tests/test_release_settings.py.
