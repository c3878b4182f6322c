# An unknown entry spoilt an index

**Found by** a tester (a model), with `an-index-with-an-unknown-entry-is-a-bad-image`.

**How it showed.** A sound layout was a `bad_image`.

**Cause.** Every entry was read as a manifest.

**Fix.** Those of other media types are passed over.

**Cost.** None.

**Tests.** `test_an_index_may_list_what_is_no_image` in tests/test_images.py.
