"""The operator, who sees to owed lists and calls in doubt as the manual says."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import Cluster, wait_for
from harness.cluster import Json
from independent.transfers.record import GO, PATIENCE_S, PLAIN, VMS, Line, Record


class Clerk:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster, self.record = cluster, record
        self.seen: set[tuple[str, str]] = set()

    def ask(self, method: str, target: str) -> bytes:
        def attempt() -> list[bytes]:
            response = self.cluster.call(method, f"/v1/vms/{target}", patience=1, timeout=PATIENCE_S)
            return [response.body] * (response.status == 200)
        return wait_for(attempt, f"{method} {target}", PATIENCE_S)[0]

    def book(self, vm: str) -> list[Line]:
        text = self.ask("GET", f"{vm}/file?path=/book")
        whole_lines = text.split(b"\n")[:-1]
        return [Line(vm, **json.loads(line)) for line in whole_lines]

    def note_owed(self, vm: str) -> None:
        entries = [one for one in json.loads(self.ask("GET", f"{vm}/swaps"))["swaps"]
                   if one["program"] != "present"]
        if any(one["program"] == "ended" for one in entries):
            if vm == GO:
                return  # It sees to those itself.
            self.record.holds.append((vm, len(self.book(vm))))
        self.record.owed += [Line(vm, "read" if one["program"] == "read" else "owed", reference=one["key"],
                                  text=one["outcome"])
                             for one in entries if "key" in one]
        if entries:
            self.ask("POST", f"{vm}/swaps?acknowledge={entries[-1]['id']}")

    def note_doubts(self, vm: str) -> list[Json]:
        calls = [one for one in json.loads(self.ask("GET", f"{vm}/calls"))["calls"]
                 if one["state"] == "in_doubt"]
        self.record.doubts += [call["key"] for call in calls if call["key"] not in self.record.doubts]
        return calls

    def resolve_doubts(self) -> None:
        """Only those that it has seen before, with all hosts up, so that none is still on its way."""
        for vm in VMS:
            for call in self.note_doubts(vm):
                if call["outlet"] == PLAIN and (vm, call["id"]) in self.seen:
                    paid = any(one.paid and one.reference == call["key"] for one in self.record.arrivals)
                    self.record.not_sent += [call["key"]] * (not paid)
                    target = f"/v1/vms/{vm}/calls?resolve={call['id']}&as={'sent' if paid else 'not-sent'}"
                    self.cluster.call("POST", target, timeout=PATIENCE_S)
                self.seen.add((vm, call["id"]))

    @contextmanager
    def on_duty(self) -> Iterator[None]:
        stop = threading.Event()

        def watch(vm: str) -> None:
            while not stop.wait(0.3):
                self.note_owed(vm)
            self.note_owed(vm)
            self.note_doubts(vm)

        with ThreadPoolExecutor(len(VMS)) as pool:
            watches = [pool.submit(watch, vm) for vm in VMS]
            try:
                yield
            finally:
                stop.set()
                for one in watches:
                    one.result()
