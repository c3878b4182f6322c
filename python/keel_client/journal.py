"""Remembers each request's number and reply through the end of its process, in an SQLite file.

A request is synced here before it is first sent. Its reply need not be: if that is lost, the request counts
as unfinished, and the VM gives the reply again.
"""

import asyncio
import os
import sqlite3
from contextlib import suppress
from typing import Any

from keel_client.errors import JournalError, Request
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


class Journal:
    """For the event loop's thread, which waits for each sync. Requests that came meanwhile share one."""

    def __init__(self, file: FilePath, vm: str, client: str) -> None:
        self.file = file
        self.failure: str | None = None  # Sticky: after a failed write, memory and the file may differ.
        self.next_sync: asyncio.Event | None = None
        self.lazy_commit: asyncio.TimerHandle | None = None
        try:
            # Only if it is new: closing a descriptor would drop the lock of another inbox in this process.
            with suppress(FileExistsError):
                os.close(os.open(file, os.O_CREAT | os.O_EXCL, 0o600))
            self.database = sqlite3.connect(os.path.abspath(file), timeout=0)
        except (OSError, sqlite3.Error) as error:
            raise JournalError(f"{file}: {error}") from error
        try:
            self.claim(vm, client)
        except (sqlite3.Error, ValueError) as error:
            self.database.close()
            busy = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY
            raise JournalError(f"{file}: {'another inbox has it open' if busy else error}") from error

    def claim(self, vm: str, client: str) -> None:
        execute = self.database.execute
        execute("PRAGMA locking_mode = EXCLUSIVE")
        execute("PRAGMA synchronous = FULL")
        if not execute("SELECT 1 FROM sqlite_master").fetchall():
            execute("PRAGMA journal_mode = WAL")
            self.database.executescript(SCHEMA)
            execute("INSERT INTO owner VALUES (?, ?)", (vm, client))
            self.database.commit()
        if execute("SELECT * FROM pragma_application_id, pragma_user_version").fetchall() != [
                (APPLICATION_ID, FORMAT)]:
            raise ValueError(f"it is not a Keel journal of format {FORMAT}")
        [owner] = execute("SELECT client, vm FROM owner").fetchall()
        if owner != (client, vm):
            raise ValueError("it belongs to client {} of VM {}".format(*owner))

    def query(self, sql: str, *values: object) -> list[Any]:
        if not self.failure:
            try:
                return self.database.execute(sql, values).fetchall()
            except sqlite3.Error as error:
                self.failure = str(error)
        raise JournalError(f"{self.file}: {self.failure}")

    def last_number(self) -> int:
        return int(self.query("SELECT coalesce(max(number), 0) FROM requests")[0][0])

    def find(self, key: str) -> tuple[Request, bytes | None, str | None, str | None] | None:
        """The request, its reply, and its error's name and message."""
        rows = self.query("SELECT number, body, reply, error, message FROM requests WHERE key = ?", key)
        return next(((Request(number, body, key), reply, error, message)
                     for number, body, reply, error, message in rows), None)

    def unfinished(self) -> list[Request]:
        return [Request(*row) for row in self.query(
            "SELECT number, body, key FROM requests WHERE reply IS NULL AND error IS NULL ORDER BY number")]

    async def begin(self, request: Request) -> None:
        self.query("REPLACE INTO requests (number, key, body) VALUES (?, ?, ?)",
                   request.number, request.key, request.body)
        await self.sync()

    async def withdraw(self, request: Request) -> None:
        """Synced, since a request that its caller saw refused must not come back as unfinished."""
        self.query("DELETE FROM requests WHERE number = ?", request.number)
        await self.sync()

    def finish(self, request: Request, outcome: bytes | Exception) -> None:
        values = (outcome, None, None) if isinstance(outcome, bytes) else (
            None, type(outcome).__name__, str(outcome))
        with suppress(JournalError):  # The caller still gets this outcome, and the next request the error.
            self.query("UPDATE requests SET reply = ?, error = ?, message = ? WHERE number = ?",
                       *values, request.number)
        if not self.lazy_commit:
            self.lazy_commit = asyncio.get_running_loop().call_later(LAZY_COMMIT_S, self.commit)

    async def forget_below(self, number: int) -> None:
        self.query("DELETE FROM requests WHERE number < ? AND coalesce(reply, error) IS NOT NULL", number)
        await self.sync()

    async def sync(self) -> None:
        if not self.next_sync:
            self.next_sync = asyncio.Event()
            asyncio.get_running_loop().call_soon(self.commit)
        await self.next_sync.wait()
        if self.failure:
            raise JournalError(f"{self.file}: {self.failure}")

    def commit(self) -> None:
        try:
            if not self.failure:
                self.database.commit()
        except sqlite3.Error as error:
            self.failure = str(error)
        if self.next_sync:
            self.next_sync.set()
        if self.lazy_commit:
            self.lazy_commit.cancel()
        self.next_sync = self.lazy_commit = None

    def close(self) -> None:
        self.commit()
        self.failure = self.failure or "it is closed"
        self.database.close()
