# A VM that was made anew lost its hostname's client CA

Found by a tester (a model), as a lead.

**How it showed.** A VM was deleted, made again under its name, and exposed under its old hostname. Anyone could then call it.

**Cause.** An exposure kept the settings that a command did not name only for the same VM id.

**Fix.** A VM of the same name takes over the client CA and the credential headers. It does not take `--no-effect`, which describes the old program.

**Cost.** To open the hostname takes `--no-client-ca`. An apply file still gives all settings.

**Test.** `test_a_vm_that_is_made_anew_keeps_out_those_whom_its_namesake_did`.
