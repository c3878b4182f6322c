# Two flags were accepted and ignored

**Found by** a developer (a model), who read the handlers' flags.

**How it showed.** `close_range` with `CLOSE_RANGE_UNSHARE` closed the other threads' descriptors too. `clone3` with a chosen id gave the child another.

**Cause.** Neither handler looked at the flag.

**Fix.** Both are refused, and named on the console; the first only if there are other threads. These are still accepted with no effect: `MADV_DONTFORK`, which only leaves a child more to see; `MAP_LOCKED`, `MAP_POPULATE`, `O_DIRECT` and `EPOLLEXCLUSIVE`, which tune; and `TFD_TIMER_CANCEL_ON_SET`, `MAP_GROWSDOWN` and `__WCLONE`, which do differ from Linux and were left for lack of time.

**Test.** `AsOnLinux.FlagsThatCannotBeObeyedAreRefusedAndNamed`.
