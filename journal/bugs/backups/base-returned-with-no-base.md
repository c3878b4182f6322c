# `backup base` returned with no new base

Found by a tester (a model), with `base-returns-with-no-new-base` and `base-joins-one-that-has-lost-objects`.

**How it showed.** It exited with 0, and `verify` still failed.

**Cause.** It waited for any higher base. That could be the old one, which restarted hosts had only just found, or one that was under way before the loss.

**Fix.** The primary numbers each wish. A pass meets only those from before its first object, and the command waits for its own number. With a host of 0.5.0 it waits for two bases.

**Cost.** A wish during a base waits for that one and another. Starting over would be quicker, but repeated wishes could then keep any base from ending.

**Test.** `test_a_base_that_is_asked_for_before_any_host_has_seen_the_store_is_a_new_one` and `MeetsAWishOnlyWithABaseThatBeganAfterIt`.
