# A waiting drain undid an uncordon

Found by the tester `clients`, a model. Case: `waiting-drain-undoes-uncordon`.

**How it showed.** `host uncordon` succeeded while `host drain` waited in another terminal. The host was drained all the same.

**Cause.** The command followed its progress by repeating the call that begins a drain.

**Fix.** Its later calls have a header, with which a host only reads the mode. The command exits with 3 once the drain has been ended. A host of 0.3.0 ignores the header.

**Cost.** One more read of etcd as a drain begins.

**Test.** `test_a_waiting_drain_does_not_undo_an_uncordon`.

**Found afterwards** by the tester `drains`, a model, with `thawed-drain-undoes-a-move`. A host that froze after reading the mode handed VMs over once it thawed. It now reads the mode after the VMs, and a hand-over needs its VM unchanged.
Its test is `SicknessUnderControl.ADrainHandsNothingOverIfItWasEndedAsItReadTheVms`.
