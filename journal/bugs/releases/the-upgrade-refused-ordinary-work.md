# The upgrade refused ordinary work, or restarted a VM for nothing

**Found by** a tester (a model), who followed the upgrade's steps from each release.

| How it showed | Cause | Fix |
|---|---|---|
| The same file could not finish a rollout of 0.5.0 | A root's id has come to include its hard links, and the rollout's record has that id | The record has the id without links again |
| An unchanged file restarted a VM | 0.5.0 had not made a later root's hard link | That link waits while the VM has its old kernel. The first apply after its restart makes it |
| A new batch was refused while the hosts ran 0.5.0 | The command compared no files there | It passes if the VM has had one release, and its disk lacks the batch |
| A full disk from 0.2.0 refused every restart | The question about its contents wrote a listing | That question writes none |
| The Python client's copies got 409 | Hosts took the names that it draws for the user's own | They have the prefix of drawn names |

**Tests.** tests/upgrade/test_old_applies.py.
