# One very slow backup silenced a guest for seconds

Found by the simulator, as its developers, who are models, ran it: seeds 100968 (a backup 1,684 ms away), 122656 (a disk of 32 KiB/s), 124304 (a disk that took up to 731 ms)
and 219688. Requests waited for over 3 s, although the primary and the other backup were well.

**Cause.** A guest runs at half the speed of a replica that is late, and pays for a whole checkpoint before it cuts the next. At 32 KiB/s one of 128 KiB costs 8 s.
The replica took something in each second, so it never counted as stalled.

**Fix.** A replica holds the guest for at most 700 ms at a time. Then its backlog is forgiven, as a stalled one's is.

**A wrong guess.** With 400 ms, a guest whose checkpoints had 800 KiB outran a disk of 2 MiB/s, and the failover in `SlowBackup.ThePrimaryDiesWhileItsDiskIsSlow` took 4.7 s.

**Cost.** A backup that cannot take one checkpoint in 700 ms now falls ever further behind a busy guest, until a stand-in has its seat or it needs a copy.

**Test.** `SmallLog.AVerySlowBackupHoldsUpNoAnswerForLong`.
