# A command waits at a host that is cut off

Found by CI, once. It is open.

**How it shows.** `keel vm accept` first asked a host that was cut from etcd and from all of the VM's hosts. It got no answer for 30 s, and exited with 5, though other hosts could have answered.

**Cause,** from reading. A host that looks for a VM's holder counts only its pauses against its 5 s. Each look there takes most of a second, and there are dozens.

**A fix** would count the looks too. It was not tried, since it also shortens each wait beside a slow lease store, and that needs the whole suite.

**Test.** `test_the_command_refuses_whichever_host_it_asks_first`, which may fail.
