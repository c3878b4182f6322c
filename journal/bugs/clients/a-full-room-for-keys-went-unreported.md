# A full room for keys went unreported

Found by a tester (a model). Case: `status-is-silent-while-a-full-key-room-refuses-payments`.

**How it showed.** Every new payment got 503 `keys-full`. `keel status` showed nothing, and the only alert was a ticket about the inbox, after ten minutes.

**Cause.** The room was looked at only for a request, and was no part of the VM's status.

**Fix.** The primary reports whether the room refuses any caller. `keel status` then names the VM, and `KeelKeysFull` pages.

**Tests.** `test_status_names_a_vm_whose_room_for_keys_is_full` and `test_the_alert_fires_on_the_real_fault[KeelKeysFull]`.
