# Two clocks had no third

Found by a developer (a model), as what [an earlier fix](a-slow-clock-won-while-a-host-was-down.md) left.

**How it showed.** One of a VM's two hosts was slow, and they had heard no third since they started. `prune` dropped history that was seconds old.

**Cause.** The earlier of two clocks counted as agreed, and from then on had the casting vote.

**Fix.** Such a dispute is never settled by a guess. Objects also carry the later time. For a time between the two, `--at` refuses and `prune` keeps. Marks of a deletion take the later time.
To date objects by the later clock would save `prune`, but then a fast one would make `--at` give an earlier state.

**Cost, and what is left.** A command with a time fetches one more object of each VM. A first sender is chosen up to 3.5 s later while two clocks differ. If most of a VM's clocks are wrong alike, nothing shows it.

**Test.** `test_a_slow_clock_drops_nothing_although_no_third_has_been_heard`, `LeavesInDoubtWhatTwoClocksDisagreeOn` and `keel-sim --backups`.
