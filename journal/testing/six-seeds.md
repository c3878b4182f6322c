# Six seeds of the simulator

These were the failures left in [200,000 seeds](../bugs/storage/a-damaged-replica-is-not-gone.md), and one with sites. Each kind has a scenario, which fails without its fix.

| Seed | What happened | Fix |
|---|---|---|
| 9049040, 9076128 | Clients repeated requests whose replies were late on a link of 512 KiB/s. Each repeat brought the whole reply again, and the queue grew to 3 s | A host forwards only one of identical requests, and gives its reply to all. A repeat only asks whether the first arrived |
| 9166696 | A claimant heard the primary again and stood back, just as the primary gave way to it. Both then waited out a long lease | A primary that gives way tells the claimant |
| 9093272 | A primary that lost 81% of its packets asked for a lease of 1.5 s as it let go, and its invitations were lost | It asks for at most 1 s once it has an heir in view |
| 9132478 | A primary that had missed its VM's deletion still had a lease, and refused a request for the next VM of that name | The name is free only once each old host says that it holds nothing, or its lease must have ended |
| 9507495, with `--sites` | A host that was cut from all but etcd wrote its record, which voided the plan for its site's loss | The record has the revision at which the life began, and only a new life voids the plan |

**A wrong guess.** 9132478 had been put down to the simulator's client. The client had named the right VM, and got a wrong answer. The fix delays the reuse of a name by about 2 s while one of the old hosts is silent.

**Rejected.** Late replies could count as late output, so that the primary leaves a narrow link. But large replies fill good links too, and load would then move VMs.

**Left.** The 25,000 seeds of that range that have a sick host now have two failures, where they had four. In one, a primary with 32% loss marks a backup out and then lets go, so its heir must fetch the log over the bad link.
The other, on a link of 256 KiB/s, let go only after 6 s, and was not traced further.
