# A late try paid after its key was called unused

**Found by** three testers (models).

**How it showed.** A first try waited at a host that was cut off, or in the lobby. Its repeat met a full inbox or a stopped VM, and got `Keel-May-Have-Run: false`. The client took a new key, and then the first try ran too.
Under overload, 20 of 763 invoices were paid twice.

**Cause.** The VM said that the key was unused, which was true only for that moment. It cannot see tries that are on their way.

**Fix.** No request with a key gets `false`. The reason `key_unused`, and all that decided when to give it, are gone. Committing the refusal and closing the key would have made it true,
but takes room just when the VM is overloaded, and a try that waits in a proxy looks new to Keel.

**Cost.** A client cannot learn that a key is unused. It has no need to, since repeating the key is safe. A gateway of 0.7.0 still says `false` if the VM's primary is of 0.7.0 too.

**Test.** `test_a_try_that_is_still_on_its_way_is_not_disowned`.
