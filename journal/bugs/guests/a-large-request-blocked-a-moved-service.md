# A large request blocked a service after a move

**Found by** a tester (a model).

**How it showed.** A service with 8 long polls open took requests of 1 MB. After a move the next one waited until the polls had ended, and all later requests behind it.

**Cause.** The journal did not have the sizes of open requests. A new holder took each to be as large as the one that it was about to give.

**Fix.** The journal notes the size of each open request of over 4 KiB. One with no note counts as empty.

**Cost.** Two small events for each such request.

**Test.** `test_a_large_request_that_fitted_before_a_move_fits_after_it`.
