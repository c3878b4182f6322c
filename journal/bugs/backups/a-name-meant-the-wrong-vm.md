# A name meant the wrong VM

Found by a tester (a model), with `lost-mark-restores-an-older-vm` and `clock-step-restores-a-deleted-vm` and `at-gives-the-vm-that-had-the-name-before`.

**How it showed.** After a lost mark, a fast clock or an outage, a restore gave an earlier VM of that name, or left the name out, and exited with 0.

**Cause.** VMs of one name were ordered by the time in one empty object, which was written whenever the store first answered.

**Fix.** Every object lists the namesakes that its sender knew of, from the store and from the VM's record. A VM follows those that it knows and that do not know it (`namesakes.cc`). Where that and the times leave a doubt, the command refuses and lists the ids.
The mark now has the time at which the hosts first saw the VM, and is not written afresh for a VM that is known to have had objects.

**Cost.** A new sender lists the folders of its name. A reader fetches the newest object of each namesake.

**What is left.** Times still order VMs that 0.5.0 backed up, and two living VMs that know each other, as when an old cluster comes back. Refusing there would take `--id` for each of thousands of VMs.

**Test.** `test_a_name_means_the_successors_vm_although_its_marks_are_lost`, `test_a_name_that_passed_on_in_an_outage_never_means_its_deleted_vm` and `Namesakes` in `backup_test`.
