# A new release served under the old no-effect list

**Found by** a tester (a model), with `a-rollout-keeps-the-old-no-effect-list-and-pays-twice`.

**How it showed.** Release 2 could answer 503 after paying, so its file dropped `no_effect_statuses`. During the rollout 4 of about 210 keyed orders were paid twice, and the command exited with 0.

**Cause.** `keel apply` changed hostnames' settings last, though they describe a release. `keel vm restart --back` never changed them.

**Fix.** Before a VM's restart its hostnames get the settings that suit both releases. The rollout's record has the old ones, so going back and `--abort` restore them. A replaced release keeps the settings that it last served under, and `--back` tightens to those first. [The decision](../../decisions/releases/rules-and-terms-belong-to-a-release.md) has the options.

**Cost.** Each changed hostname adds 1.25 s to its batch. After `--back` an operator has to loosen the settings. A stopped VM keeps the tight ones until it has started.

**Wrong guesses.** The fix's first form aborted the daemon at any restart of a VM with a hostname: a pair of braces chose the overload of `insert` for a list. It was found within the hour, and every test below meets it.

**Tests.** `test_a_hostname_suits_both_releases_until_the_rollout_has_ended` and the five after it in tests/test_release_settings.py.
