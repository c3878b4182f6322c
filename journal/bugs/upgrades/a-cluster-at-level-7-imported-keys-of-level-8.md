# A cluster at level 7 imported keys of level 8

Found by a tester (a model), before 0.6.0 was released.

**How it showed.** A VM took a keyed payment at level 8, and its export was imported into a half-upgraded cluster. On a primary of 0.5.0 the repeat got 502.

**Cause.** The import looked only for the three new tables. Keys' bindings and replies' places lie in the pages of older tables, where it cannot look.
Notes on jobs and restarts also assume that no older host holds the VM again. And the command of 0.5.0 made no such check at all.

**Fix.** At level 8 a VM records `NeedsLevel` as soon as it has had any request, call, job or restart. The command and the primary refuse that below level 8.
It is a new event, so the commands and hosts of older releases cannot read it either. A restore is an import.

**Cost.** Such a VM is refused even if nothing in it would be misread. At level 8, a core dump or a check of a backup takes this release's `keel`.

**Test.** `test_a_vm_that_was_used_at_level_8_is_imported_only_at_that_level`.
