# Two open loopback connections got the same port

Found by a tester (a model).

**How it showed.** One connection stayed open while 28,232 others were made. The next had the same ends, and a server that keeps sessions by address booked one client's payment to another.

**Cause.** `connect` took ports in turn, and recorded none. Two operators' tunnels could also choose the same port, and both seem to come from 127.0.0.1.

**Fix.** A connection from loopback holds its ends until both sockets are closed or it is reset, and a later one takes another port.

**Test.** `GuestNetwork.NoTwoOpenConnectionsSeemToHaveTheSameEnds`.

**Cost.** Two small allocations for each such connection.
