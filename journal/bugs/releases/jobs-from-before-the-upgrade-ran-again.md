# Jobs from before the upgrade ran again

**Found by** a tester (a model), who applied old files to upgraded clusters.

**How it showed.** An earlier month's file exited with 0, and paid that month again, in three ways.

| The VM | Cause | Fix |
|---|---|---|
| Had two roots, each with its own batch | The second job was remembered by all of the disk's files. Its own root was never recorded, and matched nothing once a third had come | Any root with that job's program, arguments and variables counts as unknown |
| Had forgotten its jobs, and its present one had failed or still ran | The command refused an unknown job only if the present one had exited with 0 | It also does after any other end, and if the VM has made swaps with no client |
| Was from 0.2.0 or 0.3.0 | The first numbered no release, so the VM seemed to have had only one. The second did not mark a replaced job as finished | An unnumbered release makes the past unknown. The previous release that a new host first finds counts as perhaps finished, also for `--back` |

**Cost.** Such VMs need a `run` for more of their jobs, and an undeclared worker among them may need its `kind`.

**Not chosen.** The old root's id is known, but has modes in it, so another umask would have paid again.

**Tests.** tests/upgrade/test_old_applies.py.
