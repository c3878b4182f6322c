# A mode, a secret or going back ran a job again

**Found by** a tester (a model), with `another-umask-runs-a-job-again` and `apply-after-back-runs-a-job-again`. The secret came from reading.

**How it showed.** A second operator applied the same checkout under another umask, and every account was credited twice. So did an apply after `keel vm restart --back`.

**Cause.** A job ran whenever its release differed from the current one, or from one that a rollout had withdrawn. A release includes modes and secrets, and a VM keeps only two.

**Fix.** A VM remembers a hash of each job's work for life (devices/work.h): program, arguments, plain variables and the contents of files. A rollout loads the current or the withdrawn job without running it, and says so. It refuses any other that has run, and asks for a `run`. The contents come from the listings on the disk, so the two releases that 0.5.0 left are covered too.

**Cost.** Jobs that alternate now need a `run`, which takes back a part of [alternating-jobs-never-ran-again.md](alternating-jobs-never-ran-again.md): that bug was the silence. A restart of a VM with a root and no port asks its disk one more question. Jobs that a VM had dropped before the upgrade are not known. While the primary runs 0.5.0, a job whose files alone differ may need a `run`.

**Wrong guesses.** One hash of the files is not enough. That of the given root changes when a delivered batch is taken out of the folder, and that of the disk changes when an old root lands on a later one's files. A job has both.

**Tests.** tests/test_apply_jobs.py. It replaces `test_a_job_runs_again_unless_a_failed_rollout_took_it_back`, which demanded the second payment.
