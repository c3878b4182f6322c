# A retry ran again in a new VM of the same name

**Found by** the tester clients, a model, from an earlier entry of this journal. Cases: `known-k31-a-retry-runs-again-in-a-new-vm`.

**How it showed.** A journalled key in doubt was paid again after its VM was deleted and created anew.

**Cause.** A request named its VM only by name.

**Fix.** The Python client asks for the VM's id once, stores it with each request, and sends it as `Keel-Vm-Id`. Another VM answers only a
request that it knows, as an imported copy does. A request in doubt then ends in `Abandoned`, and a new one is numbered again for the new
VM. A host also never passes a waiting call on to a namesake.

**Cost.** One round trip before an inbox's first request. The journal gains a column, which earlier clients ignore.

**Found afterwards** by the tester repeats, a model. In `first-keys-after-a-restore-are-abandoned-for-good`, new keys took the dead VM's id, and a
second attempt put them in doubt. The id now lapses after half a second without a reply, which costs a sparse sender a round trip for each request.
In `vm-sends-advice-pays-again-in-a-new-vm`, the command named no id. It now asks for it first, and its `--tag` carries it. Each has a test.

**Left.** Requests that an earlier client journalled have no id, and nor have those of `vm send --number` without a tag.

**Test.** `test_a_request_is_not_repeated_in_a_new_vm_of_the_same_name` in tests/test_python_client.py.
