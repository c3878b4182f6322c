# A pause refused new keys

**Found by** a tester (a model). Cases: `a-pause-fails-new-keys`.

**How it showed.** After a pause of 5 s, held requests with new keys got 503 or 504, although the room for keys was nearly empty. No release had this.

**Cause.** A held request is refused if a key that it could have had was dropped meanwhile. Expired keys go early when room is short, and many open
keys counted as that.

**Fix.** Only the room that is really used counts.

**Cost.** None.

**Test.** `Keys.ManyOpenOnesGetNoHeldRequestRefused`.
