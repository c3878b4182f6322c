# A damaged replica is not gone

**Problem.** Seed 9186449 lost 16 commits. The primary's disk was put back, the one backup that had them found a bad page, and the third replica was behind.
A takeover counted a fresher replica with damaged pages as the one disk that may fail, and therefore believed the suspect. Release 0.4.0 has the same rule.

| Option | Result |
|---|---|
| A claimant does not give up its own log while it may mend it | The seed passed. But in a script the claimant gave up after a second, and the next one lost the commits |
| A promise says whether its replica is still being mended | Not built. It would still lose them after a minute of mending, so a right answer would rest on a timer |
| Only a replica whose log is lost counts as gone | Chosen. It deletes a rule |

The cost is a pause: a VM with a suspect, and a fresher replica that cannot be mended, now waits for an operator.
A model that read the change found that `vm recover` then refused while all three answered. Its plan now sees that state in the hosts' reports. A takeover could have reported it instead,
but would have had to stay for the operator, and so would not have noticed that the suspect was cleared.
`Damage.AClaimantMendsItsFresherLogBeforeItTrustsASuspect` has the schedule.

The 200,000 seeds from 9000001 had five other failures before this change, none of them a loss, and they were [mended later](../../testing/six-seeds.md).
