# A lost disk raised no alert

**Found by** a tester (a model).

**How it showed.** A host got an empty disk, and `KeelDamageFound` stayed silent.

**Cause.** The alert looked for an increase of a counter. A daemon counts a lost disk as it starts, and had counted its first, empty disk too, so Prometheus saw 1 and then 1.

**Fix.** The alert reads the time of the latest damage, which no restart can hide. A host's first disk does not count.

**Cost.** Operators must load the new rules.

**Test.** `test_a_lost_disk_raises_an_alert_and_a_new_host_does_not`.
