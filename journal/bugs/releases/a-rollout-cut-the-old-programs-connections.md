# A rollout cut the old programs' connections

**Found by** a tester (a model), with `a-rollout-cuts-every-old-programs-connections-first` and `a-failed-rollout-goes-back-without-its-tcp-rules`.

**How it showed.** A file changed `connect` together with the release. All four services lost their connections at once, 3 or 4 transfers stayed half made, and the command exited with 0. After a failed rollout no VM could reach its ledger.

**Cause.** The command set every VM's rules before the first restart, and going back knew nothing of them.

**Fix.** The rules come with the restart, and the holder records the change in the checkpoint that loads the program. A failed restart and going back reverse it in the same way. [The decision](../../decisions/releases/rules-and-terms-belong-to-a-release.md) has the options.

**Cost.** It waits for level 10, below which such a file is refused. A first address for a VM that has rules needs an apply of its own. The restart's answer waits for one write to etcd.

**Tests.** The first five in tests/test_release_settings.py.
