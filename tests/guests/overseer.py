"""A supervisor that kills its worker if that shows no sign of life for 8 s, by the clock that is named.

The worker makes one transfer, whose debit is a swap. The second argument is the supervisor's longest sleep.
"""

import os
import select
import signal
import socket
import sys
import time
import urllib.request

TIMEOUT = 8
CLOCK = getattr(time, sys.argv[1])

listener = socket.create_server(("", 8080))
signs, sign = os.pipe()
if (worker := os.fork()) == 0:
    urllib.request.urlopen(os.environ["KEEL_OUTLET_URL"], b"number=1&key=debit&value=1").read()
    for _ in range(10):
        time.sleep(0.05)
    print("credited", flush=True)
    os._exit(0)
os.close(sign)
deadline = CLOCK() + TIMEOUT
while (left := deadline - CLOCK()) > 0:
    if select.select([signs], [], [], min(left, float(sys.argv[2])))[0]:
        break
else:
    os.kill(worker, signal.SIGKILL)
    print("the timeout is over, so it is killed", flush=True)
print("the worker has ended", flush=True)
signal.pause()
