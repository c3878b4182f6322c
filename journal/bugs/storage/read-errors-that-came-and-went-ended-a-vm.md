# Read errors that came and went ended a VM

Found by the tester `salvage`, a model, with `flaky-reads-destroy-a-vm`.

**How it showed.** Three devices failed reads for 10 ms in every 20, for 15 s. Each start took a frame for lost, dropped every log and renewed its disk. No stored byte had changed.

**Cause.** One failed read was final, if a root happened to read afterwards. A daemon that tries again each second soon meets that order. A sweep checked only the first loss of each replica,
and a start passed over any failure to read `acknowledged`.

**Fix.** Starts, conversions and sweeps read through `sure_reads.h`. A block is bad only after 24 more failures, with a good read of a root before each. A failure of the root is the disk's, and gives nothing up.

**Cost.** About 3 s for the first bad block that a start or a sweep meets in a file or replica, and 24 more reads for each.

**What is left.** Blocks that fail without a break for longer than that, while the roots read, cannot be told from bad ones.

**Tests.** `Unreadable.ReadErrorsThatComeAndGoCostAStartNothing` and `Unreadable.NorDoTheyCostASweepAPage`.
