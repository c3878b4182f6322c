# A revoked host's key works at etcd and the bank

Found by the tester `access`, a model. Case: `known-k12-revoked-keys-work-at-etcd-and-bank`.

## How it showed
It deleted a VM's record, and fenced its stream.

## Cause
Only Keel's hosts heed a revocation.

## Fix
None yet.

## Test
None yet.
