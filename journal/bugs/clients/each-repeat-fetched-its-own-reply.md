# Each repeat of a key fetched its own reply

Found by a model, in the simulator.

**How it showed.** On a narrow link, each repeat of a keyed request brought the large reply across again.

**Cause.** Each try has its own number, so the router could not join them. The gateway sent them one at a time, but threw away a reply whose caller had left,
and asked again for the repeat that was waiting.

**Fix.** Waiting repeats with the same headers share the first one's reply, unless that frees the key. One whose headers differ must ask, since only the VM
knows which of them were credentials when the key was first used. It waits for the first one's reply, at the gateway or in the router, and then sends that reply's digest along.
The primary judges it as any other request, and leaves the reply out only if its own has that digest. An older primary ignores the digest, and sends the reply.

**Cost.** A repeat that waits in the router is answered two round trips after the first. Repeats through different hosts, or after the reply has come, each still fetch one.

**Tests.** `CourierTest.EqualRepeatsShareOneReplyUnlessThatFreesTheKey` and `ARepeatWithOtherHeadersAsksWithTheReplyAtHand`.
`KeyedRequest.ItsRepeatsBringOneReplyOverASlowLink` and `OnlyTheVmSaysWhetherTheReplyAtHandIsTheRightOne`.
