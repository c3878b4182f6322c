"""Backups in a folder that is a share, which a host may lack."""

import subprocess

import pytest

from backup_store import Store, await_backups
from harness import BUILD, keel, wait_for
from test_backup_stores import books_in
from test_backups import create, pay_and_back_up
from test_data_dir import in_mounts_of, restart_with_mounts
from test_old_lease_store import wait_until_status_says_why
from test_restart import keel as attempt

GUEST = {"program": BUILD / "guests/bookkeeper", "memory": 8, "disk": 1}


class Share:
    """A cluster whose store is at `point`, where the hosts that are given `mount` find `folder`."""

    def __init__(self, start_cluster, hosts=3):
        self.c = start_cluster(hosts=hosts, racks=hosts, lease_members=1)
        self.point, self.folder = self.c.directory / "point", self.c.directory / "share"
        self.point.mkdir()
        self.folder.mkdir()
        self.mount = f"mount --bind {self.folder} {self.point}"

    def start(self, *hosts, mount=None, below="."):
        for host in hosts:
            restart_with_mounts(self.c, host, mount or self.mount)
        self.c.add_settings(Store(self.c.directory / "key", self.point / below).make_key())
        return self.c

    def init(self):
        keel("backup", "init", self.folder)

    def strays(self):
        return [path for path in self.point.iterdir() if not path.name.startswith(".keel-greeting-")]

    def await_refusal(self, vm="teller"):
        self.c.wait_for_vm(vm, lambda view: self.strays() or "is not a store" in str(view["backup"]))
        assert not self.strays()

    def books(self):
        return books_in(Store(self.c.directory / "key", self.folder), self.c, "teller")


def test_nothing_goes_into_the_bare_folder_of_a_share_that_is_unmounted(start_cluster):
    share = Share(start_cluster)
    c = share.start("h1", "h2", "h3")

    def on_each_host(command):
        for host in c.hosts:
            subprocess.run(["nsenter", f"--target={c.server(host)['pid']}", "--mount", *command.split()],
                           check=True)

    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    on_each_host(f"umount --lazy {share.point}")
    assert c.send("teller", "pay unmounted") == "paid 2"
    c.wait_for_vm("teller", lambda vm: vm["backup"]["lag_s"] > 0 and "mounted" in vm["backup"]["trouble"])
    on_each_host(share.mount)
    pay_and_back_up(c, "teller", 3)
    assert share.books() == "sound 3"
    assert not list(share.point.iterdir())


@pytest.mark.parametrize("under_systemd", [False, True])
def test_nothing_goes_into_a_bare_folder_that_hosts_find_at_their_start(start_cluster, under_systemd):
    share = Share(start_cluster)
    (mounts := share.c.directory / "mounts").write_text(share.mount)
    c = share.start("h1", "h2", "h3", mount=f". {mounts}")
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    mounts.write_text(f"mount --bind {share.point} {share.point}" * under_systemd)  # As ReadWritePaths does.
    c.dev("restart", *c.hosts)
    assert c.send("teller", "pay unmounted") == "paid 2"
    share.await_refusal()
    assert not list(share.point.iterdir())
    for host in c.hosts:
        in_mounts_of(c, host)(share.mount)
    pay_and_back_up(c, "teller", 3)
    assert share.books() == "sound 3"


def test_nothing_goes_into_the_bare_folder_of_a_host_that_never_had_the_share(start_cluster):
    share = Share(start_cluster)
    c = share.start("h1")  # Whichever backup is chosen lacks it.
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **GUEST)
    share.await_refusal()
    share.init()
    wait_for(lambda: [*share.point.glob("teller.*/9*"), *share.folder.glob("teller.*/9*")], "a base")
    assert not share.strays()


def test_a_vm_whose_hosts_all_lack_the_share_says_so_and_is_sent_once_they_have_it(start_cluster):
    share = Share(start_cluster, hosts=4)
    c = share.start("h4")
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **GUEST)
    share.await_refusal()
    for host in ("h1", "h2", "h3"):
        restart_with_mounts(c, host, share.mount)
        c.wait_until_protected("teller")
    pay_and_back_up(c, "teller", 1)
    assert not share.strays()
    assert share.books() == "sound 1"


def test_hosts_may_mount_one_share_at_different_depths(start_cluster):
    share = Share(start_cluster, hosts=4)
    for top in (share.folder, share.point):
        (top / "keel").mkdir()
    restart_with_mounts(share.c, "h4", f"mount --bind {share.folder}/keel {share.point}/keel")
    c = share.start("h1", "h2", "h3", below="keel")
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **GUEST)
    wait_for(lambda: list(share.folder.glob("keel/teller.*/9*")), "a base")


@pytest.mark.parametrize("down", [False, True], ids=["its host is up", "its host is down"])
def test_nothing_goes_into_a_bare_folder_after_the_lease_store_has_gone_back(start_cluster, down):
    share = Share(start_cluster, hosts=4)
    snapshot = share.c.dev("snapshot", "lease-store")["snapshot"]
    share.init()
    c = share.start("h4")
    c.keel("vm", "create", "first", hosts="h4,h1,h2", **GUEST)
    await_backups(c, "first")
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store")
    wait_until_status_says_why(c, "h1")
    pay_and_back_up(c, "first", 1)
    wait_for(lambda: attempt(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    if down:
        c.dev("kill", "h4")
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **GUEST)
    share.await_refusal()


def test_the_machine_that_serves_the_share_needs_no_mount(start_cluster):
    share = Share(start_cluster)
    share.init()
    c = share.start("h1")
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **GUEST)
    pay_and_back_up(c, "teller", 1)
    c.dev("kill", "h1")
    share.point.rename(c.directory / "bare")
    share.point.symlink_to(share.folder)
    pay_and_back_up(c, "teller", 2)


def test_a_folder_that_no_host_has_marked_yet_lists_as_empty(tmp_path):
    assert keel("backup", "list", store=tmp_path)["vms"] == []


def test_init_makes_no_folder(tmp_path):
    done = subprocess.run([BUILD / "bin/keel", "backup", "init", tmp_path / "absent"], capture_output=True)
    assert done.returncode != 0 and b"No such file" in done.stderr and not list(tmp_path.iterdir())


@pytest.mark.parametrize("restarts", [False, True])
def test_a_bare_folder_that_an_earlier_release_wrote_into_gets_nothing_more(start_cluster, restarts):
    share = Share(start_cluster)
    for folder in (share.point, share.folder):  # That release left no marker in either.
        (folder / "earlier.0123456789abcdef").mkdir()
    (mounts := share.c.directory / "mounts").write_text(share.mount)
    c = share.start("h1", "h2", "h3", mount=f". {mounts}")
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    wait_for(lambda: len(list(c.directory.rglob("backup-store-marked"))) == 3, "each host to see a marker")
    if restarts:
        mounts.write_text("")
        c.dev("restart", *c.hosts)
    else:
        for host in c.hosts:
            in_mounts_of(c, host)(f"umount --lazy {share.point}")
    assert c.send("teller", "pay unmounted") == "paid 2"
    c.wait_for_vm("teller", lambda vm: len(share.strays()) > 1 or "is not a store" in str(vm["backup"]))
    assert len(share.strays()) == 1
