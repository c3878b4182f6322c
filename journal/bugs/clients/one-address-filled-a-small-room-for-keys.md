# One address filled a small room for keys

**Found by** a developer (a model), while checking that strangers need many addresses to stop a hostname's payments.

**How it showed.** In a room of 8 MiB, 48 large responses to one address made the VM refuse every other address's new keys.

**Cause.** An address must leave free a sixteenth of what it has taken. In rooms under about 40 MiB that was less than the 4 MiB that nobody may use.

**Fix.** It also leaves a sixth, up to 6 MiB. Larger rooms are as before. Strangers with many addresses can still fill a room, since each looks like a new customer.

**Test.** `test_a_stranger_with_many_names_fills_the_room_but_repeats_nothing`.
