# A restart during the drain forgave a loss

Found by a tester (a model).

**How it showed.** A worker lost two payments, and later exited by itself. An operator restarted it while another connection drained. The restart succeeded, and nothing was owed.

**Cause.** The primary forgot the losses so far when it decided to send `SIGTERM`, though no program was left to get that.

**Fix.** It sets them aside. The kernel notes at the program's end whether a signal had come from the host, and if none had, they count again. So they do if the kernel never finishes its drain.

**Test.** `test_a_restart_during_the_drain_forgives_no_loss`, and `NetworkDevice.LossesBeforeASigtermCountOnlyIfTheProgramNeverGotIt`.

**Cost.** Two more fields in the VM's state, which a holder of 0.7.0 drops. A kernel of 0.7.0 says nothing, so its program's own end is judged as before.
