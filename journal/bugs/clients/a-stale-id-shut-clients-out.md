# A stale id shut clients out while etcd was down

Found by the tester `witness`, a model. Case: `a-stale-id-shuts-clients-out-without-etcd`.

## How it showed
A host had once served a VM whose name was then used again. With etcd down, `vm send` and the Python client were told through that host that the name
was now another VM's.

## Cause
`GET /id` fell back on the host's own memory of the record.

## Fix
Without the lease store, the primary gives the id. A call that the remembered primary turns away asks all hosts who holds the VM.

## Cost
While etcd hangs, an id takes 0.4 s more from a host that is not the primary.

## Test
`test_a_host_without_the_lease_store_gives_the_id_of_the_present_vm` in tests/test_calls.py.
