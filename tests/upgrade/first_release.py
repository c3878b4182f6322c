"""Gives a cluster of 0.1.0 a past, and notes what its users were told."""

import base64
import json
import os
import subprocess
import sys
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from harness import wait_for
from harness.api import Api, tls_context
from harness.cluster import Json
from upgrade.servers import ADDRESSES, H1, H2, H3, H4, HOSTS, Site
from upgrade.stored import guest

PAGES = 1024  # That `bulk` writes, in its memory and on its disk.
FULL_PAGES = 4  # The others get only a word, since these bytes do not compress.
BLOCKS_AT_ONCE = 256
COMPUTATION = ["mixed", "2000000"]  # Several seconds of malloc, mmap, exceptions and floating point.


class Request(NamedTuple):
    vm: str
    client: str  # Has a certificate of the same name.
    number: int
    text: str


@dataclass
class Told:
    replies: dict[Request, str] = field(default_factory=dict)  # That clients were given.
    open: dict[Request, str] = field(default_factory=dict)  # The replies that they are still owed.
    salaries: dict[str, str | None] = field(default_factory=dict)
    digests: dict[str, str] = field(default_factory=dict)  # Of `bulk`.
    vms: dict[str, Json] = field(default_factory=dict)
    audit: list[Json] = field(default_factory=list)

    def as_notes(self) -> Json:
        return vars(self) | {"replies": list(self.replies.items()), "open": list(self.open.items())}

    @classmethod
    def from_notes(cls, notes: Json) -> "Told":
        return cls(**notes | {key: {Request(*request): reply for request, reply in notes[key]}
                              for key in ("replies", "open")})


def api_of(site: Site, client: str, patience: float) -> Api:
    return Api([ADDRESSES[host] for host in HOSTS if host in site.processes],
               tls_context(site.directory / "clients" / client), patience)


def send(site: Site, request: Request, patience: float = 10, timeout: float = 90) -> str:
    with closing(api_of(site, request.client, patience)) as api:
        target = f"/v1/vms/{request.vm}/inbox/{request.client}/{request.number}"
        response = api.call("PUT", target, request.text.encode(), timeout)
    assert response.status == 200, (request, response.body)
    return response.body.decode()


def pay_salaries(site: Site, packages: Path, *keys: str, timeout: float = 90) -> dict[str, str | None]:
    folder = site.directory / "clients/payroll"
    command = [sys.executable, "-B", Path(__file__).with_name("payroll.py"), folder / "profile.toml",
               folder / "journal", str(timeout), *keys]
    environment = os.environ | {"PYTHONPATH": str(packages)}
    return dict(json.loads(subprocess.check_output(list(map(str, command)), env=environment)))


def audit(site: Site) -> list[Json]:
    entries: list[Json] = []
    with closing(Api([ADDRESSES["bank"]], site.cluster.tls, 10)) as api:
        page: Json = {"next": 0}
        while (page := api.call("GET", f"/v1/audit?from={page['next']}").json())["entries"]:
            entries += page["entries"]
    return entries


def applied_keys(entries: list[Json]) -> list[str]:
    return [base64.b64decode(one["key"]).decode() for one in entries if one["kind"] == "applied"]


class Builder:
    def __init__(self, site: Site, folder: Path) -> None:
        self.site = site
        self.folder = folder
        self.cluster = site.cluster
        self.past = Told()

    def request(self, vm: str, client: str, text: str) -> Request:
        return Request(vm, client, next(self.cluster.numbers), text)

    def ask(self, vm: str, client: str, text: str) -> str:
        request = self.request(vm, client, text)
        self.past.replies[request] = send(self.site, request)
        return self.past.replies[request]

    def create(self, vm: str, program: str, hosts: list[str], memory: int = 16, disk: int = 0) -> None:
        self.site.keel("vm", "create", vm, "--program", guest(self.folder, program, self.site.build),
                       "--hosts", ",".join(hosts), "--memory", memory, "--disk", disk, "--timeout", 120)

    def create_vms(self) -> None:
        for client in ("east", "west", "payroll"):
            self.site.keel("cert", "issue", client, "--vm", "*", "--dir", self.site.directory)
        self.create("teller", "settle", [H2, H1, H4])
        self.create("ledger", "ledger", [H2, H3, H1], memory=32, disk=64)
        self.create("bulk", "probe", [H3, H1, H2], memory=128, disk=64)
        self.create("stopped", "settle", [H1, H2, H3])
        self.create("deleted", "settle", [H1, H3, H4])

    def trade(self, batch: str) -> None:
        for n in range(10):
            for client in ("east", "west"):  # West's are refused.
                self.ask("teller", client, f"settle {batch}-{n} by-{client}")
                self.ask("ledger", client, f"pay {batch}-{client}-{n} a{n % 3} b{n % 4} {n + 1}")

    def fill_bulk(self) -> None:
        """Block N gets page N. Memory then changes, so that a page cannot pass for its block."""
        self.ask("bulk", "east", f"scribble 0 {PAGES} 1 8 1")
        self.ask("bulk", "east", f"scribble 0 {PAGES} {PAGES // FULL_PAGES} 4096 1")
        self.past.digests["disk"] = self.ask("bulk", "east", f"digest 0 {PAGES}")
        for first in range(0, PAGES, BLOCKS_AT_ONCE):
            assert self.ask("bulk", "east", f"write {first} {first} {BLOCKS_AT_ONCE}") == "0"
        self.change_bulk("exported", f"scribble 0 {PAGES} 2 8 2")
        self.site.keel("vm", "export", "bulk", self.site.directory / "bulk.export")

    def change_bulk(self, digest: str, request: str) -> None:
        self.ask("bulk", "east", request)
        self.past.digests[digest] = self.ask("bulk", "east", f"digest 0 {PAGES}")

    def stop_one_and_delete_another(self) -> None:
        """H4 is down by then, so only the tombstone can tell it to delete its replica."""
        for vm in ("stopped", "deleted"):
            self.ask(vm, "east", f"settle {vm}-1 paid")
            self.site.keel("vm", "stop", vm)
        self.site.keel("vm", "export", "deleted", self.site.directory / "deleted.export")
        self.past.vms["deleted"] = self.cluster.vm("deleted")
        self.site.crash(H4)
        self.site.keel("vm", "delete", "deleted")

    def stop_in_the_middle_of_a_computation(self) -> None:
        self.site.keel("vm", "create", "sums", "--program", guest(self.folder, "compute"), "--hosts",
                       f"{H1},{H2},{H3}", "--memory", 32, "--timeout", 120, "--", *COMPUTATION)
        self.cluster.wait_for_vm("sums", lambda now: now["committed"] > 2)
        self.site.keel("vm", "stop", "sums")
        assert not self.cluster.call("GET", "/v1/vms/sums/console").body, "it has finished already"

    def open_swap(self, request: Request) -> int:
        """Returns the swap's number, once it is committed."""
        number: int = self.cluster.vm(request.vm)["swaps_issued"] + 1

        def issued() -> bool:
            with suppress(TimeoutError):
                send(self.site, request, patience=0.2, timeout=0)
            return bool(self.cluster.vm(request.vm)["swaps_issued"] == number)
        wait_for(issued, f"the swap of {request}")
        self.await_commit(request.vm)
        return number

    def await_commit(self, vm: str) -> None:
        checkpoint = self.cluster.vm(vm)["checkpoint"]
        self.cluster.wait_for_vm(vm, lambda now: now["committed"] >= checkpoint)

    def leave_swaps_open(self, batch: str) -> list[str]:
        """One each for `teller` and `ledger`. Returns their keys."""
        settle = self.request("teller", "east", f"settle {batch} paid")
        pay = self.request("ledger", "west", f"pay {batch} a0 b0 5")
        self.past.open |= {settle: f"settled {self.open_swap(settle)}", pay: "settled"}
        self.open_swap(pay)
        return [batch, f"payment/{batch}"]

    def unanswered(self, vm: str) -> int:
        now = self.cluster.vm(vm)
        return int(now["swaps_issued"] - now["swaps_answered"])

    def crash_the_bank_before_it_answers(self) -> None:
        """A host soon asks again about an answer that is late, so on a slow machine this takes more tries."""
        for attempt in range(20):
            self.cluster.bank("behave", reply_ms=[30000, 30000])
            keys = self.leave_swaps_open(f"applied-{attempt}")
            wait_for(lambda: set(keys) <= set(applied_keys(audit(self.site))), "the bank's decisions")
            self.past.audit = audit(self.site)
            self.site.crash("bank")
            if self.unanswered("teller") and self.unanswered("ledger"):
                return
            self.site.start("bank")
            self.site.await_start("bank")
        raise TimeoutError("the hosts learned every outcome before the bank could be crashed")

    def open_a_salary(self) -> None:
        issued = self.cluster.vm("teller")["swaps_issued"]

        def taken() -> bool:
            packages = self.site.build / "python"
            self.past.salaries |= pay_salaries(self.site, packages, "salary-2", timeout=0.5)
            return bool(self.cluster.vm("teller")["swaps_issued"] > issued)
        wait_for(taken, "the salary's swap")
        self.await_commit("teller")


def open_swaps(site: Site, folder: Path) -> Json:
    builder = Builder(site, folder)
    past = builder.past
    builder.create_vms()
    builder.trade("first")
    site.keel("vm", "move", "teller", "--to", H1)
    builder.fill_bulk()
    builder.stop_in_the_middle_of_a_computation()
    builder.stop_one_and_delete_another()
    builder.trade("second")  # H4's replica of `teller` lacks these.
    past.salaries = pay_salaries(site, site.build / "python", "salary-1")
    builder.crash_the_bank_before_it_answers()
    builder.leave_swaps_open("unsent")
    builder.open_a_salary()
    past.vms |= {vm: site.cluster.vm(vm) for vm in ("teller", "ledger", "bulk", "stopped")}
    # The crash comes while these patches are in the hosts' logs, and not yet in their images.
    builder.change_bulk("memory", f"scribble 0 {PAGES} 3 16 3")
    return past.as_notes()
