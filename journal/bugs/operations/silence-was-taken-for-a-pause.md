# A host took silence for a pause

**How it showed.** In about 3% of the runs of `test_a_removed_host_that_still_runs_sends_callers_elsewhere`, a host that had just been removed described a running VM wrongly.
A backup that was cut from its primary called the VM `paused`, and so did a former primary that was cut from everything, which also named itself.

**Cause.** A host judged a VM by those who answered it directly. It asked whether it had been removed only if nobody at all answered, but the others drop a removed host one by one.
From reading, a listing of hosts that began before the removal could also end after one that had found it, and take the finding back.

**Fix.** Silence now counts only after other explanations have been ruled out.
- A host that is slow to answer a survey is also asked through two others, first those whose replicas hear it. Hosts of 0.4.0 already pass surveys on.
- The asked host reads its own record beside the survey, and again after it if anybody was silent. Peers drop it only after its record has gone, so that second read cannot miss the cause.
- A host that hears neither the lease store nor a majority, of the hosts or of the VM's replicas, says `unknown`, and names no primary from memory. A holder that has a lease is still believed.
- One backup that still hears the primary makes the state `unknown`. Before, all had to.
- A host that cannot read the VM's record asks every host, and not only those that it remembers.
- A command that is told `paused` or `unknown` asks the named primary itself.

| Not chosen | Why |
|---|---|
| List the hosts again if no primary answers | It left 4 failures in 306 runs, and did nothing for cuts |
| Forward the request to another host | It may be cut off too, and a list has VMs on both sides of a cut |

**Two silent hosts.** If two of a VM's hosts are cut from all the others, they look exactly like dead hosts, so the API must give one answer to both cases. That was `paused`, which is wrong for a cut.
It is now `unknown` while no primary answers and two members are silent, unless they were declared lost. The reason still says that no majority answers, and `vm export` goes on as it did.
A sign of life through etcd was rejected: the two may be cut from that too, and it would load etcd just when a rack fails.

**Cost.** A VM whose primary and a second host are dead is `unknown` too. A script that waits for `paused` there must take either.
Commands get the truth if they can reach the primary. `keel vm list` and `keel status` ask the silent hosts of their profile for their own reports, which takes up to 0.5 s more while a VM is paused
(`test_lists_and_status_ask_the_primary_across_a_split`). The first try matched VMs by name, and a tester (a model) showed that a deleted VM beyond the cut then hid a paused one. They are matched by id.

**Tests.** `test_a_removed_host_sends_callers_elsewhere_though_others_still_answer_it`, `test_a_host_that_is_cut_from_a_primary_asks_it_through_others`,
`test_a_command_asks_the_primary_across_a_split_though_another_host_is_nearer`, `test_a_vm_that_runs_beyond_a_cut_is_not_called_paused`,
`test_a_vm_with_two_silent_hosts_is_called_paused_once_they_are_declared_lost`, and three in `views_test.cc`. Two old tests waited for the wrong `paused` as part of their set-up.
`test_commands_leave_a_backup_that_is_cut_from_the_primary` now waits for the backup's metric, and `test_a_vm_is_not_deleted_on_the_word_of_a_former_primary` for `unknown`.
