# A read whose key 0.5.0 had kept ran again

Found by a tester (a model), before 0.6.0 was released.

**How it showed.** 0.5.0 stored the response to a GET with a key. Its repeat at an upgraded gateway ran again.

**Cause.** [So that reads keep no key](the-room-for-keys-filled-needlessly.md), the gateway ignored their keys altogether.

**Fix.** A read's key is still looked up, and a true repeat gets what was kept. Below level 8 a read also keeps its key, since its repeat may come through a gateway of 0.5.0.

**Cost.** A keyed read takes one lookup, and a stranger's reads take room until the level is raised.

**Tests.** `Keys.AReadKeepsNoneButFindsOneThatWasKept` and tests/upgrade/test_old_keys.py.
