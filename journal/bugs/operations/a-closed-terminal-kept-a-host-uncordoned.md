# A closed terminal kept a host uncordoned

The tester `revoke`, a model, found it with `test_restart_host`, in the fix for [a restart that ended a cordon](a-restart-ended-a-cordon.md).

**How it showed.** The terminal of the runbook's `restart_host` closed. The host became active, and every later cordon was undone within 2 s.

**Cause.** `keel host uncordon` took effect and then failed to print, so the loop that restores the mode never ended.

**Fix.** That loop prints nothing, and gives up after 60 tries.

The same tester found, with `test_ctrl_c`, that Ctrl-C no longer ended the loop of a rolling upgrade. bash ends a loop only if its child died of the signal, and a trap had made that an exit. The trap is gone.

**Tests.** `test_ctrl_c_ends_a_loop_of_restarts` and `test_a_restart_whose_output_goes_nowhere_keeps_a_cordon` in tests/test_runbook.py.
