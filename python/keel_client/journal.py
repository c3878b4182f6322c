"""Remembers each request's number and reply through the end of its process, in an SQLite file.

A request is synced here before it is first sent. Its reply is synced before the VM is told that it may drop
it: if it is lost earlier, the request counts as unfinished, and the VM gives the reply again.

It has no write-ahead log, so that the one file holds every request that was sent.
"""

import asyncio
import os
import sqlite3
import tempfile
import zlib
from contextlib import ExitStack, closing, suppress
from typing import Any

from keel_client.errors import JournalError, Request
from keel_client.journal_guard import Guard, no_fork
from keel_client.profile import FilePath

APPLICATION_ID = int.from_bytes(b"keel")
FORMAT = 1
LAZY_COMMIT_S = 0.05
SCHEMA = f"""
    BEGIN;
    PRAGMA application_id = {APPLICATION_ID};
    PRAGMA user_version = {FORMAT};
    CREATE TABLE owner (vm TEXT NOT NULL, client TEXT NOT NULL);
    CREATE TABLE requests (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, body BLOB NOT NULL,
        reply BLOB, error TEXT, message TEXT);
"""
# The times say when a request was last numbered or finished, by this machine's clock and by the cluster's.
LATER_COLUMNS = {"vm_id": "TEXT", "local_ns": "INTEGER", "cluster_ns": "INTEGER",
                 "request_sum": "INTEGER", "outcome_sum": "INTEGER"}
# SQLite checks only its own structure. There are two sums, since an earlier release writes either half alone.
REQUEST_SUM = "checksum(number, key, body, vm_id)"
OUTCOME_SUM = "checksum(reply, error, message)"
IS_DAMAGED = f"request_sum != {REQUEST_SUM} OR outcome_sum != {OUTCOME_SUM}"
IS_FINISHED = "coalesce(reply, error) IS NOT NULL"
DAMAGED = "it is damaged, or was copied in the middle of a commit"

Row = tuple[Request, bytes | None, str | None, str | None]  # With its reply, or its error's name and message.


def checksum(*values: object) -> int:
    total = 0
    for value in values:
        data = value if isinstance(value, bytes) else str(value).encode()
        total = zlib.crc32(data, zlib.crc32(f"{type(value).__name__} {len(data)} ".encode(), total))
    return total


def create(path: str, vm: str, client: str) -> None:
    """The file appears whole, so an empty one is always damaged. Its first commit syncs the folder."""
    for leftover in (f"{path}-journal", f"{path}-wal"):  # SQLite would play a deleted file's log back.
        with suppress(FileNotFoundError):
            os.remove(leftover)
    descriptor, draft = tempfile.mkstemp(prefix=".draft-", dir=os.path.dirname(path))
    os.close(descriptor)
    with closing(sqlite3.connect(draft)) as database:
        database.executescript(SCHEMA)
        database.execute("INSERT INTO owner VALUES (?, ?)", (vm, client))
        database.commit()
    os.rename(draft, path)


class Journal:
    """For the event loop's thread, which waits for each sync. Requests that came meanwhile share one."""

    def __init__(self, file: FilePath, vm: str, client: str) -> None:
        self.file = file
        self.vm = vm
        self.client = client
        self.failure: str | None = None  # Sticky: after a failed write, memory and the file may differ.
        self.next_sync: asyncio.Event | None = None
        self.lazy_commit: asyncio.TimerHandle | None = None
        self.guard = Guard(self.write, self.disconnect)
        path = os.path.realpath(file)
        try:
            with no_fork, ExitStack() as undo:
                self.guard.hold(path)
                undo.callback(self.guard.release)
                if not os.path.exists(path):
                    create(path, vm, client)
                self.database = sqlite3.connect(path, timeout=0, check_same_thread=False)
                undo.callback(self.database.close)
                self.claim(vm, client)
                self.check_rows()
                undo.pop_all()
        except (OSError, sqlite3.Error, ValueError) as error:
            code = getattr(error, "sqlite_errorcode", None)
            busy = isinstance(error, BlockingIOError) or code == sqlite3.SQLITE_BUSY
            raise JournalError(f"{file}: {'another inbox has it open' if busy else error}") from error

    def claim(self, vm: str, client: str) -> None:
        execute = self.database.execute
        execute("PRAGMA locking_mode = EXCLUSIVE")
        execute("PRAGMA synchronous = FULL")
        execute("PRAGMA cache_spill = OFF")  # The file changes only while a commit runs.
        if not execute("SELECT 1 FROM sqlite_master").fetchall():
            if execute("PRAGMA journal_mode").fetchall() == [("wal",)]:
                raise ValueError("an earlier release left its requests in a -wal file, which is missing")
            raise ValueError("it is empty, so it may have lost its keys. For a new journal, remove the file")
        if execute("SELECT * FROM pragma_application_id, pragma_user_version").fetchall() != [
                (APPLICATION_ID, FORMAT)]:
            raise ValueError(f"it is not a Keel journal of format {FORMAT}")
        [owner] = execute("SELECT client, vm FROM owner").fetchall()
        if owner != (client, vm):
            raise ValueError("it belongs to client {} of VM {}".format(*owner))
        # A key that damage hides would run again.
        if execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise ValueError(DAMAGED)
        # This takes in an earlier release's log. In this mode alone, a child's close touches no file.
        execute("PRAGMA journal_mode = TRUNCATE")
        # An earlier release names its columns, so it can still use the file.
        columns = {name for name, in execute("SELECT name FROM pragma_table_info('requests')")}
        for name, kind in LATER_COLUMNS.items():
            if name not in columns:
                execute(f"ALTER TABLE requests ADD COLUMN {name} {kind}")

    def check_rows(self) -> None:
        """Those of an earlier release get their sums now."""
        execute = self.database.execute
        self.database.create_function("checksum", -1, checksum)
        if execute(f"SELECT 1 FROM requests WHERE {IS_DAMAGED} LIMIT 1").fetchall():
            raise ValueError(DAMAGED)
        execute(f"UPDATE requests SET request_sum = {REQUEST_SUM} WHERE request_sum IS NULL")
        execute(f"UPDATE requests SET outcome_sum = {OUTCOME_SUM} "
                f"WHERE outcome_sum IS NULL AND {IS_FINISHED}")
        self.database.commit()

    def query(self, sql: str, *values: object) -> list[Any]:
        with self.guard.lock:
            if not self.failure:
                try:
                    return self.database.execute(sql, values).fetchall()
                except sqlite3.Error as error:
                    self.failure = str(error)
        raise JournalError(f"{self.file}: {self.failure}")

    def last_number(self) -> int:
        return int(self.query("SELECT coalesce(max(number), 0) FROM requests")[0][0])

    def rows(self, condition: str, *values: object) -> list[Row]:
        rows = self.query(f"SELECT {IS_DAMAGED}, number, body, key, vm_id, reply, error, message "
                          f"FROM requests WHERE {condition} ORDER BY number", *values)
        if any(is_damaged for is_damaged, *_ in rows):
            self.failure = DAMAGED
            raise JournalError(f"{self.file}: {self.failure}")
        return [(Request(number, body, key, vm_id, self.vm, self.client), reply, error, message)
                for _, number, body, key, vm_id, reply, error, message in rows]

    def find(self, key: str) -> Row | None:
        return next(iter(self.rows("key = ?", key)), None)

    def unfinished(self) -> list[Request]:
        return [row[0] for row in self.rows(f"NOT {IS_FINISHED}")]

    async def begin(self, request: Request, local_ns: int, cluster_ns: int | None) -> None:
        self.query("REPLACE INTO requests (number, key, body, vm_id, local_ns, cluster_ns) "
                   "VALUES (?, ?, ?, ?, ?, ?)",
                   request.number, request.key, request.body, request.vm_id, local_ns, cluster_ns)
        self.query(f"UPDATE requests SET request_sum = {REQUEST_SUM} WHERE number = ?", request.number)
        await self.sync()

    async def withdraw(self, request: Request) -> None:
        """Synced, since a request that its caller saw refused must not come back as unfinished."""
        self.query("DELETE FROM requests WHERE number = ?", request.number)
        await self.sync()

    def finish(self, request: Request, outcome: bytes | Exception, local_ns: int,
               cluster_ns: int | None) -> None:
        values = (outcome, None, None) if isinstance(outcome, bytes) else (
            None, type(outcome).__name__, str(outcome))
        with suppress(JournalError):  # The caller still gets this outcome, and the next request the error.
            self.query("UPDATE requests SET reply = ?, error = ?, message = ?, local_ns = max(local_ns, ?), "
                       "cluster_ns = max(cluster_ns, ?) WHERE number = ?",
                       *values, local_ns, cluster_ns, request.number)
            self.query(f"UPDATE requests SET outcome_sum = {OUTCOME_SUM} WHERE number = ?", request.number)
        if not self.lazy_commit:
            self.lazy_commit = asyncio.get_running_loop().call_later(LAZY_COMMIT_S, self.commit)

    async def forget(self, age_ns: int, local_ns: int, cluster_ns: int) -> None:
        """Drops the finished requests that both clocks call so old, since either may be or have been wrong.

        One that an earlier release left without its times is at least as old as this call.
        """
        self.query("UPDATE requests SET local_ns = coalesce(local_ns, ?), cluster_ns = ? "
                   "WHERE cluster_ns IS NULL", local_ns, cluster_ns)
        self.query(f"DELETE FROM requests WHERE local_ns <= ? AND cluster_ns <= ? AND {IS_FINISHED}",
                   max(local_ns - age_ns, 0), max(cluster_ns - age_ns, 0))
        await self.sync()

    async def sync(self) -> None:
        if not self.next_sync:
            self.next_sync = asyncio.Event()
            asyncio.get_running_loop().call_soon(self.commit)
        await self.next_sync.wait()
        if self.failure:
            raise JournalError(f"{self.file}: {self.failure}")

    def write(self) -> None:
        with self.guard.lock:
            try:
                if not self.failure:
                    self.database.commit()
            except sqlite3.Error as error:
                self.failure = str(error)
            if self.failure:
                self.disconnect()  # So that no transaction stays open.

    def commit(self) -> None:
        self.write()
        if self.next_sync:
            self.next_sync.set()
        if self.lazy_commit:
            self.lazy_commit.cancel()
        self.next_sync = self.lazy_commit = None

    def disconnect(self) -> None:
        with self.guard.lock:
            self.failure = self.failure or "it is closed"
            self.database.close()

    def close(self) -> None:
        self.commit()
        self.disconnect()
        self.guard.release()
