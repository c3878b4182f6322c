# A paid request was said not to have run

**Found by** testers (models).

**How it showed.** The repeat of a paid request got 422 with `may_have_run: false`, which invites a new key and a second payment. Three true repeats did so:
one with a renewed token of Microsoft Entra, an upload by `curl -F`, and one that had gained a balancer's cookie.

**Cause.** The flag described one try. The manual said so, but a client reads it as leave to start again. A 403, 404, 413 or 503 that a gateway gave by itself
said the same of a key that it had never looked up. And a key's binding counted `uti`, the boundary and every cookie.

**Fix.** With a key the flag is `false` only if the VM found the key unused, which its refusal now says. That refusal waits for a commit or the lease, since a
replaced primary finds its successor's keys unused. A request whose head cannot be read counts as keyed.

A binding also has hashes without the boundaries, without `uti`, `aio` and `rh`, and without the cookies of known balancers. They stand beside the old
hashes, and agreement in either is enough. So stored keys match as before, older hosts skip the new fields, and nothing waits for a level.

**What the first fix missed.** A tester (a model) restored a VM from before a paid request, and the stopped copy said `false` of its repeat. An unused key is proof only in a VM that has missed nothing,
which `keel trace` already asked. Both now share that question, and a hostname remembers that it passed on with live keys. `keys-full` and `old-kernel` have no room to carry the answer, so they always say `true`.
See `test_nor_does_a_vm_that_lacks_some_of_its_hostnames_keys`.

**Cost.** A keyed request that a full inbox refuses waits for one commit. A multipart body is hashed twice.

**Not chosen.** Changing the old hashes, which would have refused true repeats across the upgrade. Matching balancers' cookies by the start of their names:
`AWSELBAuthSessionCookie` begins like one, and names a user.

**What is left.** Any list of such parts is incomplete. A repeat that it misses gets 422, which now says that the request may have run.

**Tests.** `test_a_refusal_says_that_a_key_has_not_run_only_if_its_vm_found_it_unused`, `test_an_upload_is_repeated_with_a_new_boundary` and
`test_a_balancers_cookie_is_no_credential`. Two tests that expected `false` with 422 now expect `true`, and so do the malformed requests of
`test_a_bad_request_is_refused_and_does_not_run` that have or may have a key. Each still counts the runs.
