"""Runs the tutorial's HTTPS bank in the background, with its files in build/bank.

    up      starts an empty bank, and writes build/bank/outlets.toml for `keel dev up --outlets`
    show    counts the calls and the payments for each reference that was paid
    down    stops the bank, and deletes its books
"""

import argparse
import fcntl
import json
import os
import shutil
import signal
import sys
from contextlib import closing, suppress
from pathlib import Path

import psycopg2  # type: ignore[import]

from harness.cluster import wait_for
from harness.https_bank import HttpsBank

FOLDER = Path("build/bank").absolute()
SERVER = FOLDER / "server"  # The server's process id and database. It holds a lock on this while it lives.
DELAY_MS = 2000  # After each payment, so that a reader has time to kill a host before the answer.
TOKEN_S = 60
# A payment's key has its receipt, and each arrival has its key.
BOOKS = """
select reference, (select count(*) from arrivals join keys using (key)
                   where response->>'reference' = payments.reference), count(*)
from payments group by reference order by min(id)
"""


def is_running() -> bool:
    if not SERVER.exists():
        return False
    with open(SERVER) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def serve(ready: int) -> None:
    os.setsid()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    FOLDER.mkdir(parents=True)
    with open(FOLDER / "output.log", "w") as log:  # The caller may be waiting for our output to end.
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    with open(SERVER, "w") as server, suppress(KeyboardInterrupt):
        fcntl.flock(server, fcntl.LOCK_EX)
        with HttpsBank.start(FOLDER / "files", token_s=TOKEN_S) as bank:
            bank.set(delay_ms=DELAY_MS)
            (FOLDER / "outlets.toml").write_text(bank.outlet("clearbank").lstrip())
            print(json.dumps({"pid": os.getpid(), "database": bank.database}), file=server, flush=True)
            os.write(ready, bank.url.encode())
            bank.process.wait()


def up() -> None:
    if is_running():
        sys.exit("The bank is already running. `down` stops it.")
    down()
    answer, ready = os.pipe()
    if os.fork() == 0:
        return serve(ready)
    os.close(ready)
    if not (url := os.read(answer, 4096).decode()):
        sys.exit(f"The bank did not start. See {FOLDER}/output.log.")
    print(f"The bank is at {url}")


def show() -> None:
    if not is_running():
        sys.exit("The bank is not running. `up` starts it.")
    with closing(psycopg2.connect(json.loads(SERVER.read_text())["database"])) as database:
        rows = database.cursor()
        rows.execute(BOOKS)
        for reference, calls, payments in [("REFERENCE", "CALLS", "PAYMENTS"), *rows]:
            print(f"{reference:12} {calls:>5} {payments:>8}")


def down() -> None:
    if is_running():
        os.kill(json.loads(SERVER.read_text())["pid"], signal.SIGTERM)
        wait_for(lambda: not is_running(), "the bank to stop")
    if FOLDER.exists():
        shutil.rmtree(FOLDER)


if __name__ == "__main__":
    actions = {"up": up, "show": show, "down": down}
    parser = argparse.ArgumentParser("local-bank", description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=actions)
    actions[parser.parse_args().action]()
