# A token that was signed anew refused a true repeat

Found by a tester (a model), before 0.6.0 was released.

**How it showed.** A proxy added a fresh token to each try. The repeat got 422, where 0.5.0 had given it the first response. Nothing ran twice.

**Cause.** Keys had just been bound to every header that looks like a credential, so that no caller gets another's response.

**Fix.** A JWT counts by its claims, less those that each signing changes. By default that holds only in a header that is named like a proxy's, and beside an
`Authorization` header or API key that stays the same. `--credential-header '!NAME'` declares any other. The mark is legal in a header's name, so hosts
and backups of 0.5.0 carry the setting, and ignore it.

The first version also bound the claims in a proxy's header that was no credential, such as `X-Gateway-Signature`, and so refused repeats that had passed. A tester (a model) found that.

**What cannot be fixed by default.** Keel has no key with which to check a signature. So where the token is the only credential, a true repeat and a forgery with
the same claims look alike, and so do a new opaque token and another caller's. To answer would give a response away without the program's own check, so Keel refuses.
To see that no rule can do better, take a first request with token A, and a second that differs only in having token B. One service has issued B to the same caller, and another has not.
Keel sees the same bytes for both, and must answer for one and refuse for the other. Only the program knows which it is, and to ask it is to run the request again.
For the same reason a repeat gets 422 after `--no-client-ca`, if its first try showed a certificate: nothing then tells its caller from anyone else.

**Tests.** `test_a_token_that_a_proxy_signs_anew_names_the_same_caller` and `test_a_key_belongs_to_a_certificates_holder_through_a_renewal`.
`test_a_true_repeat_with_a_new_token_gets_the_first_response` is expected to fail.
