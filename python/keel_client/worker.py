"""The thread on which all of a client's work happens."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from keel_client.errors import Invalid, OutcomeUnknown, Request

T = TypeVar("T")


class Worker:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.tasks: set[asyncio.Task[Any]] = set()  # The loop holds them only weakly.
        self.process = os.getpid()
        self.closed = False
        self.lock = threading.Lock()
        self.thread = threading.Thread(target=self.loop.run_forever, name="keel-client", daemon=True)
        self.thread.start()

    def start(self, work: Callable[[], Coroutine[Any, Any, T]], about: Request | None = None) -> Future[T]:
        future: Future[T] = Future()
        future.set_running_or_notify_cancel()  # A request cannot be called back, so neither can its future.

        def finish(task: asyncio.Task[T]) -> None:
            self.tasks.remove(task)
            if task.cancelled():
                cut_short = OutcomeUnknown("the client was closed first")
                cut_short.request = about
                future.set_exception(cut_short)
            elif error := task.exception():
                future.set_exception(error)
            else:
                future.set_result(task.result())

        def begin() -> None:
            self.tasks.add(task := self.loop.create_task(work()))
            task.add_done_callback(finish)

        if os.getpid() != self.process:
            raise Invalid("a client cannot be used after a fork: make a new one")
        with self.lock:
            if self.closed:
                raise Invalid("the client is closed")
            self.loop.call_soon_threadsafe(begin)
        return future

    def run(self, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        self.check_may_wait()
        return self.start(work).result()

    def check_may_wait(self) -> None:
        if threading.current_thread() is self.thread:
            raise Invalid("a future's callback cannot wait for the client: use submit")

    def close(self, clean_up: Callable[[], Coroutine[Any, Any, None]]) -> None:
        async def cancel_others() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        async def end() -> None:
            await cancel_others()
            await clean_up()
            await cancel_others()

        self.check_may_wait()
        with self.lock:
            if self.closed or os.getpid() != self.process:
                return
            self.closed = True
        try:
            asyncio.run_coroutine_threadsafe(end(), self.loop).result()
        finally:
            self.loop.call_soon_threadsafe(self.loop.stop)
            self.thread.join()
            self.loop.close()
