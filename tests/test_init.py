"""`keel init` and `keel cert issue`, used as docs/operations/install.md says."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, keel, wait_for
from harness.api import Api, tls_context


def cluster_file(hosts=3):
    servers = [f'[[host]]\nname = "h{n}"\nrack = "r{n}"\naddress = "127.0.7.{n}"\n'
               for n in range(1, hosts + 1)]
    servers.append('[[lease_member]]\nname = "lease1"\nrack = "r1"\naddress = "127.0.7.1"\n')
    return 'name = "test"\nstate_dir = "state"\n' + "".join(servers) + '[bank]\naddress = "127.0.7.2"\n'


def init(folder, text):
    (folder / "cluster.toml").write_text(text)
    return keel("init", folder / "cluster.toml", dir=folder / "out")


@pytest.fixture
def start_server():
    with ExitStack() as servers:
        def start(server):
            if (config := Path(server["folder"]) / "keeld.toml").exists():
                subprocess.run([BUILD / "bin/keeld", "init-disk", "--config", config], check=True)
            process = servers.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", server["folder"] + "/run"], stderr=subprocess.DEVNULL,
                env=os.environ | {"PATH": f"{BUILD}/bin:{os.environ['PATH']}"}))
            servers.callback(process.kill)
        yield start


def wait_for_hosts(profile, count):
    def up():
        try:
            return keel("--profile", profile, "status")["hosts"]["up"] == count
        except CommandFailed:
            return False
    wait_for(up, f"{count} hosts")


def test_the_written_folders_run_a_cluster_that_a_host_can_join(tmp_path, start_server):
    written = init(tmp_path, cluster_file())
    for server in written["servers"]:
        start_server(server)
    wait_for_hosts(written["profile"], 3)
    assert (tmp_path / "state/h1/data").is_dir()

    start_server(init(tmp_path, cluster_file(hosts=4))["servers"][-1])
    wait_for_hosts(written["profile"], 4)


def test_keys_are_private_and_no_server_gets_the_authoritys(tmp_path):
    init(tmp_path, cluster_file())
    keys = list((tmp_path / "out").glob("**/key.pem"))
    assert len({key.read_text() for key in keys}) == len(keys) == 7
    assert {key.stat().st_mode & 0o077 for key in keys} == {0}


def test_a_missing_authority_is_not_replaced(tmp_path):
    init(tmp_path, cluster_file())
    (tmp_path / "out/authority").rename(tmp_path / "safe")
    with pytest.raises(CommandFailed, match="authority"):
        init(tmp_path, cluster_file())


@pytest.mark.parametrize("old, new, message", [
    ('name = "h2"', 'name = "h1"', "already the name"),
    ('name = "h2"', 'name = "../h2"', "name"),
    ('rack = "r3"', 'rack = "r2"', "three racks"),
    ("127.0.7.3", "127.0.7.2", "two servers"),
    ("127.0.7.3", "0.0.0.0", "IP address"),
    ("127.0.7.3", "127.0.7.3:7400", "without a port"),
    ("state_dir", "stat_dir", "stat_dir"),
    ("[bank]", '[[lease_member]]\nname = "lease2"\nrack = "r2"\naddress = "127.0.7.2"\n[bank]', "5, 3 or 1"),
])
def test_a_bad_cluster_file_is_refused_and_nothing_is_written(tmp_path, old, new, message):
    with pytest.raises(CommandFailed, match=message) as failure:
        init(tmp_path, cluster_file().replace(old, new))
    assert failure.value.code == 2
    assert not (tmp_path / "out").exists()


def test_a_client_certificate_reaches_only_its_vms(cluster):
    for name in ("mine", "other"):
        cluster.create_vm(name)
    keel("cert", "issue", "branch-7", vm="mine", dir=cluster.directory)
    api = Api([cluster.servers["h1"]["address"]], tls_context(cluster.directory / "clients/branch-7"), 10)
    assert api.call("PUT", "/v1/vms/mine/inbox/branch-7/1", b"count").status == 200
    assert api.call("PUT", "/v1/vms/other/inbox/branch-7/1", b"count").status == 403
    assert api.call("GET", "/v1/vms").status == 403
