# Removing one rule cut a tunnel's other connections, and removing the last reset no peer

Found by a tester (a model).

**How it showed.** A command led to two ports, and ended when the idle one lost its rule. After `--listen none` a peer heard nothing.

**Cause.** A tunnel was judged as a whole. With no rule the address counted as gone, so the device took the VM for a copy, and the edges forgot it before any reset.

**Fix.** A tunnel that has been welcomed stays while any of its uses is left. When the last rule goes, the resets are sent, and edges hear of it 250 ms after their commit. The primary judges each packet meanwhile.

**Test.** `TheEdge.ATunnelNeedsAllItsUsesToBeginAndAnyToGoOn`, and `NetworkDevice.WhenTheLastRuleGoesEdgesHearOfThatOnlyAfterTheResets`.

**Cost.** None.
