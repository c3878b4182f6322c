# Secrets outlived their release, and showed in two places

Found by the testers `access` and `services`, both models. Cases: `replaced-secret-stays-in-exports`, `rehearsal-error-shows-the-secret` and `import-lists-a-secret`.

**Causes.** Every old value was kept, to hide it in the console and the replies. Old events also stayed in the state image until it was rewritten, and past its
end after that. A rehearsal knew only the new program's secrets, and an import's review knew none.

**Fix.** An old value is kept for one release, and after that only while the console or a remembered reply has it. A restart ends by rewriting the state image and
zeroing what lay beyond. Rehearsals and reviews hide all the VM's secrets.

**Cost.** One snapshot of the state in each restart. A value from two releases ago that a program prints from its own disk is no longer hidden. A host's store holds
overwritten pages until it reuses their space.

**Test.** `test_a_replaced_secret_stays_hidden_and_leaves_with_its_release` and `test_an_import_lists_no_secret` in `tests/test_restart_ends.py`.
