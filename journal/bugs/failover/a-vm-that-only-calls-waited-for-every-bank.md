# A VM that only makes calls waited for every bank

**Found by** a tester (a model). Cases: `power-cut-waits-for-a-bank-that-the-vm-never-had`.

**How it showed.** All hosts of a VM rebooted while a bank that it had never had was down. The VM stayed paused.

**Cause.** After such a reboot the banks of a VM are asked whether they have seen a later generation. For a VM with none, all were asked, and each
had to answer.

**Fix.** They are still asked, but as former outlets are: a refusal stops the VM, and silence does not.

**Cost.** If the disks and the lease store all went back, a bank that is down cannot say that a later generation had been given it.

**Test.** `test_a_power_cut_waits_for_no_bank_that_the_vm_never_had` in tests/test_http_outlet_faults.py.
