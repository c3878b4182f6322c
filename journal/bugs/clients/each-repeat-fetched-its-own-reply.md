# Each repeat of a key fetched its own reply

Found by a model, in the simulator.

**How it showed.** On a narrow link, each repeat of a keyed request brought the large reply across again.

**Cause.** Each try has its own number, so the router cannot join them. The gateway sent them one at a time, but threw away a reply whose caller had left,
and asked again for the repeat that was waiting.

**Fix.** Waiting repeats with the same headers share the first one's reply, unless that frees the key. One whose headers differ still asks, since only the VM
knows which of them were credentials when the key was first used.

**Test.** `CourierTest.EqualRepeatsShareOneReplyUnlessThatFreesTheKey`. `KeyedRequest.NotYetItsRepeatsBringOneReplyOverASlowLink` shows what is left:
each repeat that the gateway does pass on brings its own reply.
