# A server completed a crashed script's response

**Found by** a tester (a model). Cases: `a-crashed-writers-half-response-is-still-kept`.

**How it showed.** A subprocess wrote half a response with no length, and crashed. The server shut the connection down, and the half became a key's
200.

**Cause.** Only a close asked whether the last writer had failed.

**Fix.** A shutdown asks too.

**Cost.** None.

**Test.** `test_a_server_does_not_complete_the_response_of_a_script_that_crashed` in tests/test_service_processes.py.
