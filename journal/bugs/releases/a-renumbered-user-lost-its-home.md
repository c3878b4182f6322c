# A renumbered user lost its home

**Found by** a tester (a model).

**How it showed.** A new image gave the operator's `--user app` another id. HOME became `/`, and the program found no books.

**Cause.** The VM keeps only the user's numbers, which were looked up in the new image.

**Fix.** A user who was chosen earlier keeps the home as well as the numbers. Keeping the name would not help a VM that exists already.

**Cost.** An image that moves that user's home takes effect only if `--user` is given again.

**Test.** `test_home_stays_when_a_new_image_renumbers_the_chosen_user` in tests/test_images.py.
