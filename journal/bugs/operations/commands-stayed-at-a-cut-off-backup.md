# Commands stayed at a backup that was cut from the primary

Found by the tester `links`, a model. Its script is lost.

**How it showed.** With one link of three hosts cut, about one VM command in three took a running VM for paused.

**Cause.** [Commands changed host](commands-waited-on-a-host-cut-from-the-primary.md) only for the state `unknown`. A backup that misses its primary says `paused`.

**Fix.** They ask another host for `paused` too, and keep the first answer unless the second shows a primary. The first host stays in the race, so that hosts that are down cost no timeout.

**Cost.** A VM that really is paused is read twice.

**What is left.** `drain` and `ok-to-stop` go by one host's view. Such a host can refuse needlessly, but gives no wrong yes: `AHostThatIsCutFromAPrimaryLetsNoMemberStop`.

**Test.** `test_commands_leave_a_backup_that_is_cut_from_the_primary`.
