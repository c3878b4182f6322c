# A new image moved HOME

**Found by** a tester (a model), with `a-new-image-moves-home-and-hides-the-books`.

**How it showed.** A restart kept the operator's `--user`, and the program found no books in its home.

**Cause.** HOME came from the image's own USER.

**Fix.** It comes from the user who will run the program.

**Cost.** None.

**Tests.** `test_home_stays_with_the_user_that_the_operator_chose` in tests/test_images.py.
