"""A WSGI service: /pay?KEY makes a swap and notes it in the ledger, which every answer to /ledger holds."""

import itertools
import os
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

LEDGER = Path("/tmp/ledger")
numbers = itertools.count(1)


def application(request, start_response):
    if request["PATH_INFO"] == "/pay":
        key = request["QUERY_STRING"]
        form = urlencode({"number": next(numbers), "key": key, "value": "paid"}).encode()
        with urlopen(os.environ["KEEL_OUTLET_URL"], form), LEDGER.open("a") as ledger:
            ledger.write(f"{key}\n")
    start_response("200 OK", [])
    return [LEDGER.read_bytes() if request["PATH_INFO"] == "/ledger" else b""]
