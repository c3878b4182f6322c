# An early response cut its request off

**Found by** a tester (a model), in the case `an-early-202-cuts-the-request-off`: a service answered 202 and then read 266,000 bytes of a batch of 1,000,000.

**Cause.** What did not fit the socket waited in the object that read the response, and went with it.

**Fix.** The program's socket gets the whole request as it is accepted. The buffer moves there, so the code that fed it piece by piece is gone.

**Cost.** None.

**Test.** `test_a_service_that_answers_first_still_gets_its_whole_request`.
