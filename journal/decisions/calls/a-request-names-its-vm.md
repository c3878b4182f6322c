# A request names its VM, and no number runs twice

## The problem
A link or a proxy can deliver a request long after its caller has had the answer elsewhere. The inbox knows such a repeat, unless `vm forget` has freed its number or another VM has taken the name.
0.4.0 [asked the caller's kernel](../../bugs/clients/a-late-request-paid-in-a-new-vm.md) whether the caller was still there. That cost a quiet connection 50 ms, and behind a proxy only the proxy answered, so the payment was made twice.
That entry also shows why no probe can work: a late repeat and a new request are the same bytes at the same times.

## What was built
- `vm forget` drops a name's replies and owner, and keeps its highest number as a floor for every later owner.
- A VM whose name has had a VM that may have run has `name_reused` in its record. It answers 428 to a request without `Keel-Vm-Id`. The first host checks that before it fills the id in for the next hop.
- The sweeper writes `/keel/used-names/NAME` before it removes a tombstone, so the use outlasts that.
- The probes of requests, the router's eras and the primary's counts of forgets are gone. An operator's changes still have their probe.
- `too_old` said which number to exceed. A client that obeyed paid twice, so it now says that the request may have run. A new sender [asks for its numbers](clients-ask-for-their-numbers.md).

| Option | Why not |
|---|---|
| Leave a forgotten name in the table of clients, with no owner | Ownerless names are never retired, and `vm clients` would go on listing it. The floor is an `Extension` instead, and at most 10,000 are kept |
| Let forgotten floors be retired with an owner's other names | One slip to a high number would become the floor of all that owner's new names |
| Take a record's `buried` list as the sign of reuse | A create that failed leaves an entry there, so a name's first VM would demand ids. And a running VM would begin to refuse its clients during an upgrade |
| Put the id in the 428 | A client would learn to copy it into a repeat, which is the one case in which it must not |

## What it costs
A plain client of a reused name must fetch the id. A machine that counts from 1 again needs a new name. A host of 0.4.0 would ignore a forgotten floor, so a new host refuses `vm forget` below level 7.
A VM that a host of 0.4.0 creates, or that was created before the upgrade, does not demand ids.

## Tests
The two tests of `through_a_proxy` in tests/test_calls.py, which used to fail, and `test_a_vm_whose_name_was_used_before_runs_only_requests_that_give_its_id`. The simulator's `Swept` covers a swept tombstone.

| Replaced | By |
|---|---|
| That a forgotten number runs again, in test_api.py, test_clients.py and `InboxTest` | The same tests: it gets 410, from any owner, and the next number runs |
| Three tests of late changes in test_calls.py, and the case `late-forget-lets-a-payment-run-twice`, which sent number 1 again after a forget | Those three send number 2, and still require that no late forget removes it |
| That a trace shows only the new swap of a number that is used again after a forget, in test_trace.py | The same test: the forgotten number has no swap and is `too_old`, and the next has its own |
| The case `paid-request-gets-404-after-a-restore`, whose requests have no id | `test_a_paid_request_gets_no_404_when_the_store_goes_back_to_its_namesakes_tombstone` |
| The case `reused-name-unreachable-without-etcd`, whose requests have no id | `test_a_vm_whose_name_was_used_before_is_found_without_the_lease_store`, whose requests now have it |

## After the loss of the lease store
A lease store that was emptied while every host restarted forgot which names were used, as the tester `checker`, a model, showed. I had reasoned that no connection outlives those restarts, but a plain client's own repeat does, and it paid again.
The primary now notes `name_reused` in the VM's state too, and the first host says when it has filled the id in, so the primary can refuse by itself.

A name whose VM was deleted, and that has no VM at the time, leaves nothing on any disk. At first its next VM demanded no id, and paid again.

| Option | Trouble |
|---|---|
| Hosts keep deleted names on their disks | The hosts that knew may be gone too, and the list never shrinks |
| After a rebuild every name counts as used, for good | It turns away the plain clients of all new VMs |
| The same, with a flag on each create that declares its name new | The flag would stay in files for `keel apply`, and be false after the next rebuild |
| The same, until one command vouches for the era | Chosen. It lapses by itself at the next rebuild, even from a snapshot that holds it |

`test_a_reused_name_needs_the_id_after_the_store_is_emptied_and_its_hosts_restart` has both cases.
