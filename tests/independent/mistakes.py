"""What operators do by mistake. None of it may cost a reply."""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness import BUILD, keel, wait_for
from harness.api import Api, tls_context
from independent.stage import PAST_THE_LEASE_S, REFUSED, Fault, Stage, digests_at_rest

REBUILD = "/v1/lease-store/rebuild"


class Mistakes(Stage):
    def faults(self) -> list[Fault]:
        return [self.second_daemon, self.folder_copied_while_running, self.one_lease_member_restored,
                self.one_key_deleted, self.old_record_put_back, self.needless_rebuild,
                self.two_rebuilds_at_once, self.interrupted_rebuild, self.restart_with_a_failing_program,
                self.import_twice, self.another_holders_name, self.live_host_declared_lost,
                self.another_hosts_disk, self.store_restored_twice, self.old_root_over_new_data,
                self.old_data_under_a_new_root]

    def second_daemon(self) -> None:
        """In the same folder, and then from a copy at another address."""
        began, daemon = time.time_ns(), self.cluster.server(self.primary)["pid"]
        with self.window("serving"):
            again = subprocess.run([BUILD / "bin/keeld", "--config", self.home(self.primary) / "keeld.toml"],
                                   capture_output=True, timeout=30)
            self.expect("a second daemon in its folder fails", again.returncode != 0, True)
            with self.clone(self.primary, wipe=self.random.random() < 0.5) as clone:
                self.await_exit(clone)
            first = self.cluster.server(self.primary)
            self.expect("the first daemon", (first["state"], first["pid"]), ("up", daemon))
            if self.cluster.vm(self.vm)["primary"] != self.primary:
                self.expect("it lost its VM only to a stall of its own", self.stalled_since(began), True)

    def folder_copied_while_running(self) -> None:
        """The host is later restored from that copy, and given the VM."""
        host, copy = self.backups[0], self.folder / "copy"
        with self.window("serving"):
            subprocess.run(["cp", "-r", self.home(host) / "data", copy])
            self.dev("kill", host)
            self.put_in_place(copy, host)
            self.dev("heal")
            self.await_protection()
            self.cluster.keel("vm", "move", self.vm, to=host, timeout=60)

    def put_in_place(self, copy: Path, host: str) -> None:
        """The folder stays the same one, so that the copy is for the protocol to judge."""
        data = self.home(host) / "data"
        subprocess.run(["find", data, "-mindepth", "1", "!", "-name", "place", "-delete"], check=True)
        subprocess.run(["cp", "-rn", f"{copy}/.", data], check=True)
        shutil.rmtree(copy)

    def old_root_over_new_data(self) -> None:
        self.put_back_some_files(lambda name: not name.startswith("data"))

    def old_data_under_a_new_root(self) -> None:
        self.put_back_some_files(lambda name: name.startswith("data"))

    def put_back_some_files(self, chosen: Callable[[str], bool]) -> None:
        """As a slow copy leaves them. The VM is stopped, since new writes would show up its old pages."""
        host = max(self.backups, key=lambda one: sum(one in self.members(vm) for vm in self.clients.vms))
        data, settings = self.home(host) / "data", self.home(host) / "keeld.toml"
        usual = settings.read_text()
        settings.write_text(re.sub(r"log_mib = \d+", "log_mib = 16", usual))  # For frequent cleaning.
        self.dev("kill", host, only_daemon=True)
        old = {file: file.read_bytes() for file in data.iterdir() if chosen(file.name)}
        assert old
        self.dev("heal")
        self.await_protection()
        settings.write_text(usual)
        self.await_service()
        self.cluster.keel("vm", "stop", self.vm)
        digests_at_rest(self.cluster, self.vm)
        with self.clients.rushing():
            for _ in range(2):
                before = (data / "root-b").read_bytes()
                wait_for(lambda: (data / "root-b").read_bytes() != before, "a round of cleaning", 60)
        self.dev("kill", host)
        for file, contents in old.items():
            file.write_bytes(contents)
        self.dev("heal")
        self.cluster.call("GET", "/readyz", via=[host])
        self.cluster.keel("vm", "move", self.vm, to=host, timeout=60)
        self.cluster.keel("vm", "start", self.vm)

    def another_hosts_disk(self) -> None:
        """One host is restored from another's backup. It must refuse that, and upset no other."""
        source, host = self.random.sample(self.others(), 2)
        with self.window("serving"):
            self.dev("restart", source)  # So that it has lived more often than the other.
            self.await_protection()
            self.dev("kill", host)
            self.dev("pause", source)
            subprocess.run(["cp", "-r", self.home(source) / "data", self.folder / "copy"], check=True)
            self.put_in_place(self.folder / "copy", host)
            self.dev("heal")
            self.await_exit(host)
            self.expect("the lease store's error", self.cluster.get("/v1/vms")["lease_store_error"], None)
            self.dev("kill", host, wipe=True)

    def store_restored_twice(self) -> None:
        """The runbook is followed again, with the same snapshot. A host then gets that old a disk back."""
        store, disk = self.old_copy("lease-store"), self.old_copy(self.primary)
        self.cluster.keel("vm", "move", self.vm, timeout=60)
        for _ in range(2):
            self.dev("kill", "lease-store", restore=store, by_etcd=self.random.random() < 0.5)
            self.revive("lease-store")
            wait_for(lambda: bool(self.cluster.get("/v1/vms")["lease_store_error"]), "a host to notice")
            self.rebuild()
            self.await_service()
            self.await_protection()
        with self.window("serving"):
            self.dev("kill", self.primary, restore=disk)

    def one_lease_member_restored(self) -> None:
        member = self.random.choice(self.cluster.lease_members)
        snapshot = self.old_copy(member)
        with self.window("serving"):
            self.cluster.keel("vm", "move", self.vm, timeout=60)
            self.dev("kill", member, restore=snapshot)
            self.revive(member)
            self.dev("kill", self.cluster.vm(self.vm)["primary"])
            time.sleep(PAST_THE_LEASE_S)
            self.await_service()

    def mend_if_asked(self) -> None:
        """An operator who does only what `keel status` says must get a cluster that fails over again."""
        with self.window("serving"):
            time.sleep(2 * PAST_THE_LEASE_S)
            self.await_service()
        status = subprocess.run([BUILD / "bin/keel", "--profile", self.cluster.profile, "status"],
                                capture_output=True, text=True)
        if "rebuild" in status.stdout + status.stderr:
            self.rebuild()
        self.await_protection()
        self.ride_out("kill", self.cluster.vm(self.vm)["primary"])

    def one_key_deleted(self) -> None:
        key = self.random.choice([f"/keel/vms/{self.vm}", "/keel/seal", f"/keel/disks/{self.primary}",
                                  f"/keel/hosts/{self.primary}"])
        print(f"  {key}", flush=True)
        self.expect(f"keys deleted as {key}", self.etcdctl("del", key).strip(), "1")
        self.mend_if_asked()

    def old_record_put_back(self) -> None:
        key = f"/keel/vms/{self.vm}"
        old = self.etcdctl("get", "--print-value-only", key).strip()
        self.cluster.keel("vm", "move", self.vm, to=self.random.choice(self.others()), timeout=60)
        self.await_protection()
        self.etcdctl("put", key, old)
        self.mend_if_asked()

    def needless_rebuild(self) -> None:
        with self.window("serving"), self.window("pinned"):
            for lost in (None, self.primary):
                self.expect("the rebuild", self.exit_code("lease-store", "rebuild", lost=lost), REFUSED)

    def empty_the_store(self) -> None:
        self.dev("delete-records")
        with self.window("serving"):
            time.sleep(PAST_THE_LEASE_S)

    def two_rebuilds_at_once(self) -> None:
        self.empty_the_store()
        self.expect("a rebuild that calls a live host lost",
                    self.exit_code("lease-store", "rebuild", lost=self.primary), REFUSED)

        def insist(host: str) -> None:
            wait_for(lambda: b"in service" in self.cluster.call(
                "POST", REBUILD, via=[host], patience=20).body, "the rebuild")
        with ThreadPoolExecutor() as pool:
            list(pool.map(insist, self.random.sample(self.cluster.hosts, 2)))

    def interrupted_rebuild(self) -> None:
        """The host that runs it loses power, once the guests stand still."""
        self.empty_the_store()
        host = self.random.choice(self.cluster.hosts)
        self.dev("slow-net", host, delay_ms=50)
        with ThreadPoolExecutor() as pool:
            pool.submit(self.cluster.call, "POST", REBUILD, via=[host], patience=4, timeout=0)
            wait_for(lambda: "rebuilding" in self.etcdctl("get", "/keel/seal"), "the rebuild to begin")
            time.sleep(self.random.uniform(0, 1.5))
            self.dev("kill", host)
            self.dev("heal")
        wait_for(lambda: self.exit_code("lease-store", "rebuild") in (0, REFUSED), "the rebuild")

    def live_host_declared_lost(self) -> None:
        """It is refused while the host answers. Once it is cut off with a backup, the two go on serving."""
        declare = ["host", "lost", self.primary, "--accept-loss"]
        with self.window("serving"):
            self.expect("declaring a host lost that answers", self.exit_code(*declare), REFUSED)
        cut_off = [self.primary, self.backups[0]]
        rest = [host for host in self.cluster.hosts if host not in cut_off]
        self.dev("partition", *cut_off, from_=[*rest, "lease-store"])
        with self.window("serving", [self.vm]):
            target = f"/v1/hosts/{self.primary}/lost"

            def plan() -> str:
                planned = self.cluster.call("GET", target, via=rest, patience=10)
                return str(json.loads(planned.body).get("as_of", ""))
            as_of = wait_for(plan, "the other side to miss it")
            answer = self.cluster.call("POST", f"{target}?as_of={as_of}", via=rest, patience=10)
            self.expect(f"declaring it lost from the other side: {answer.body!r}", answer.status, 200)
            time.sleep(PAST_THE_LEASE_S)
            self.await_service([self.vm])
        with self.window("serving"):
            self.dev("heal")
            self.await_exit(self.primary)
            self.await_service()
            self.dev("restart", self.primary)

    def restart_with_a_failing_program(self) -> None:
        """The last one writes over the disk and asks for a swap first, and meets a crash of the primary."""
        restart = ["vm", "restart", self.vm, "--program", BUILD / "guests/starter", "--"]
        harmful = ["write=7", "swap=trial", "sleep=300", "exit=1"]
        with self.window("serving"):
            for arguments in (["abort-before-main"], harmful):
                self.expect(f"a restart with {arguments}", self.exit_code(*restart, *arguments), REFUSED)
                self.await_service()
        with ThreadPoolExecutor() as pool:
            code = pool.submit(self.exit_code, *restart, *harmful)
            time.sleep(self.random.uniform(0.1, 0.4))
            self.dev("kill", self.primary)
            self.expect("a failing restart in a crash succeeds", code.result() == 0, False)

    def import_twice(self) -> None:
        """The original has gone on, so neither copy may run, nor may the original notice."""
        with self.window("serving"):
            folder = self.export(self.vm, time.time())
            self.await_service()
            for copy in ("copy", "twin"):
                self.cluster.keel("vm", "import", copy, folder)
                self.exit_code("vm", "start", copy, timeout=1)
                self.expect("accepting nothing", self.exit_code("vm", "accept", copy), REFUSED)
                too_little = self.exit_code("vm", "accept", copy, "1-2", "--beside-original")
                self.expect("accepting too little", too_little, REFUSED)
            self.expect("an import over it", self.exit_code("vm", "import", self.vm, folder), REFUSED)
            self.exit_code("vm", "import", "copy", folder)
        self.ride_out("kill", self.cluster.vm("copy")["primary"])
        self.dev("heal")
        for copy in ("copy", "twin"):
            self.expect(f"{copy} runs", self.cluster.vm(copy)["state"] == "running", False)
            self.cluster.keel("vm", "delete", copy)
        shutil.rmtree(folder.parent)

    def another_holders_name(self) -> None:
        """Before a failover and after it."""
        keel("cert", "issue", "other", dir=self.cluster.directory, vm="*")
        tls = tls_context(self.cluster.directory / "clients/other")
        for host in (self.primary, *self.backups):
            with closing(Api([self.cluster.servers[host]["address"]], tls, 20)) as api:
                for number in (1, 2**64 - 1):
                    response = api.call("PUT", f"/v1/vms/{self.vm}/inbox/{self.vm}-0/{number}", b"swap")
                    self.expect(f"another holder's number {number}", response.status, 403)
            if host == self.primary:
                self.ride_out("kill", self.primary)
