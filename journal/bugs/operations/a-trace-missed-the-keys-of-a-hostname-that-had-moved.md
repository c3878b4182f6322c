# A trace missed the keys of a hostname that had moved

**Found by** a tester (a model).

**How it showed.** A key ran in one VM, and again in the hostname's next. `keel trace --key` showed only the second run, with no warning.

**Cause.** It looked in each VM only under the hostnames whose present record named that VM.

**Fix.** A VM and its copies remember every hostname that it has had. The trace also tries each hostname that has moved with live keys, and says that more may have run. It costs a few more look-ups.

**Test.** `test_a_trace_finds_a_key_in_each_vm_that_its_hostname_has_led_to`.
