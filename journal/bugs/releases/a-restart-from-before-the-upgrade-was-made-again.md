# A restart from before the upgrade was made again

**Found by** a tester (a model).

**How it showed.** A job was restarted with an archive on 0.5.0. After the upgrade the same `request` came with the same files and other times, and the job paid again.

**Cause.** Below level 8, a restart's id is one hash of its name and its archive's bytes.

**Fix.** A kept release still has its archive's digest, so the request is hashed again with each of those. A known id is then a repeat if the roots are the same, and is refused if not.
The VM stores the digests before a restart drops their releases. If it has had restarts that those do not account for, Keel cannot know. It then refuses an archive under a caller's own name,
for any program that may be a job, unless the run has a name. `keel` sends no archive in a restart, and is never refused so.

**What remains.** A service's or a worker's restart that two later ones had replaced before the upgrade is still made again, if it comes with other times. To refuse those would refuse each scripted restart of every older service.

**Cost.** A script that restarts a job through the API, on a VM that had three restarts or a failed one below level 8, must name its runs.

**Tests.** Those of restarts in tests/upgrade/test_old_batches.py. The worker's shows what remains.
