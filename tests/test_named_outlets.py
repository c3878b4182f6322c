"""A cluster with a second bank, which has an authority of its own."""

import base64
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from test_files import fail_over
from test_services import Service, program  # noqa: F401

MADE = (200, "", "")


class London:
    """It shows a certificate that the cluster's authority did not sign, and takes the hosts' own."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.process = cluster, folder, None
        ip = cluster.servers["bank"]["address"].split(":")[0]
        self.address = f"{ip}:7599"
        folder.mkdir()
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=london",
                        "-addext", f"subjectAltName=IP:{ip}", "-keyout", "key.pem", "-out", "cert.pem"],
                       cwd=folder, check=True, capture_output=True)
        (folder / "ca.pem").write_text((folder / "cert.pem").read_text()
                                       + (cluster.directory / "ca.pem").read_text())

    def start(self):
        files = [word for name in ("ca", "cert", "key") for word in (f"--{name}", f"{name}.pem")]
        self.process = subprocess.Popen([BUILD / "bin/keel-bank", "serve", "--data", "data", "--listen",
                                         self.address, *files], cwd=self.folder, stderr=subprocess.DEVNULL)

    def stop(self):
        self.process.kill()
        self.process.wait()

    def tell(self, host, trusted=True, authority="cert.pem"):
        self.cluster.dev("kill", host, only_daemon=True)
        with open(self.cluster.directory / "servers" / host / "keeld.toml", "a") as config:
            config.write(f'[outlets.london]\naddresses = ["{self.address}"]\n')
            config.write(f'ca = "{self.folder}/{authority}"\n' if trusted else "")
        self.cluster.dev("restart", host)

    def keys(self):
        return applied(map(json.loads, run(BUILD / "bin/keel-bank", "audit", "--data",
                                           self.folder / "data").splitlines()))


def applied(audit):
    return [base64.b64decode(one["key"]).decode() for one in audit if one["kind"] in ("applied", "resent")]


@pytest.fixture
def london(cluster, tmp_path):
    with ExitStack() as stack:
        bank = London(cluster, tmp_path / "london")
        bank.start()
        stack.callback(bank.stop)
        yield bank


@pytest.fixture
def start(cluster, program):  # noqa: F811
    return lambda *options: Service(cluster, program, "--env", "LISTEN=:8080", "--hosts", "h1,h2,h3",
                                    "--memory", 128, *options)


def test_each_outlet_has_its_own_stream_and_a_dead_one_holds_up_no_other(cluster, london, start):
    for host in cluster.hosts:
        london.tell(host)
    service = start("--outlet", "london", "--outlet", "default", *BETWEEN_REQUESTS)
    assert service.swap(number=1, key="first", value="v") == MADE
    assert service.swap(number=1, key="first", value="v", outlet="/london") == MADE  # The same swap.
    assert service.swap(number=1, key="home", value="v", outlet="/default") == MADE
    assert service.swap(number=2, key="k", value="v", outlet="/paris")[0] == 404
    assert start().swap(number=1, key="k", value="v", outlet="/london")[0] == 404

    london.stop()
    with ThreadPoolExecutor(1) as pool:
        stuck = pool.submit(service.json, path="/many?count=1200&at_once=1100")
        cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 2 + 512)
        assert service.swap(number=2, key="before", value="v", outlet="/default") == MADE
        fail_over(cluster, service.name)
        assert service.swap(number=3, key="after", value="v", outlet="/default") == MADE
        vm = cluster.wait_for_vm(service.name, lambda vm: "waits for the outlet london" in vm["reason"])
        assert [(one["outlet"], one["swaps_answered"], one["checked"]) for one in vm["streams"]] == [
            ("london", 1, False), ("default", 3, True)]
        london.start()
        assert stuck.result() == {"422": 1, "200": 599, "409": 600}
    assert sorted(london.keys()) == sorted(["first", *(f"many{number}" for number in range(2, 1201))])
    assert applied(cluster.audit()) == ["home", "before", "after"]

    service.restart()
    assert cluster.vm(service.name)["program"]["outlets"] == ["london", "default"]
    for names, message in [(["paris"], "no outlet named paris; it has default, london"),
                           (["london", "london"], "named twice"), (["a.b"], "1 to 32"), ([""], "1 to 32"),
                           ([f"o{number}" for number in range(257)], "at most 256")]:
        with pytest.raises(CommandFailed, match=message):
            service.restart(*(word for name in names for word in ("--outlet", name)))


def test_an_outlets_own_certificate_is_watched_for_its_expiry(cluster, london, start):
    for host in cluster.hosts:
        london.tell(host)
    assert start("--outlet", "london").swap(number=1, key="first", value="v") == MADE
    metrics = cluster.call("GET", "/metrics", via=["h1"]).body
    assert b'keel_peer_certificate_expiry_timestamp_seconds{subject="CN=london"}' in metrics


def test_an_outlets_authority_may_be_an_intermediate_one(cluster, london, start):
    def certify(name, *options):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
                        "-keyout", f"{name}.key", "-out", f"{name}.pem", *options],
                       cwd=london.folder, check=True, capture_output=True)
        return (london.folder / f"{name}.pem").read_text()

    london.stop()
    root = certify("root")
    issuer = certify("issuer", "-CA", "root.pem", "-CAkey", "root.key")
    leaf = certify("leaf", "-CA", "issuer.pem", "-CAkey", "issuer.key",
                   "-addext", f"subjectAltName=IP:{london.address.split(':')[0]}")
    (london.folder / "cert.pem").write_text(leaf + issuer)
    (london.folder / "leaf.key").replace(london.folder / "key.pem")
    (london.folder / "ca.pem").write_text(root + (cluster.directory / "ca.pem").read_text())
    london.start()
    for host in cluster.hosts:
        london.tell(host, authority="issuer.pem")
    assert start("--outlet", "london").swap(number=1, key="first", value="v") == MADE


def test_an_outlet_is_trusted_only_by_its_own_authority(cluster, london, start):
    for host in cluster.hosts:
        london.tell(host, trusted=False)
    service = start("--outlet", "london")
    cluster.wait_for_vm(service.name, lambda vm: "certificate is refused" in vm["reason"])


def test_a_copy_answers_for_its_originals_swaps_at_every_outlet(cluster, london, start, tmp_path):
    for host in cluster.hosts:
        london.tell(host)
    service = start("--outlet", "default", "--outlet", "london", *BETWEEN_REQUESTS)
    assert service.swap(number=1, key="known", value="v", outlet="/london") == MADE
    london.stop()
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(service.swap, number=2, key="open", value="v", outlet="/london")
        cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 2)
        cluster.keel("vm", "export", service.name, tmp_path / "export")
        london.start()
        assert waiting.result() == MADE
    assert service.swap(number=3, key="later", value="v", outlet="/london") == MADE
    assert service.swap(number=1, key="home", value="v") == MADE
    cluster.keel("vm", "delete", service.name)

    said = run(BUILD / "bin/keel", "--profile", cluster.profile, "vm", "import", service.name,
               tmp_path / "export")
    assert f"keel vm accept {service.name} 1-1,london:3-3\n" in said
    for too_little in ("1-", "london:1-", "1-,london:4-"):
        with pytest.raises(CommandFailed, match="exit 3"):
            cluster.keel("vm", "accept", service.name, too_little)
    cluster.keel("vm", "accept", service.name, "1-1,london:3-3")
    cluster.keel("vm", "start", service.name)
    assert service.swap(number=2, key="open", value="v", outlet="/london") == MADE
    assert service.swap(number=4, key="new", value="v", outlet="/london") == MADE
    assert london.keys() == ["known", "open", "later", "new"]


def test_a_copy_is_held_for_an_outlet_that_its_original_was_given_later(cluster, london, start, tmp_path):
    for host in cluster.hosts:
        london.tell(host)
    service = start(*BETWEEN_REQUESTS)
    cluster.keel("vm", "export", service.name, tmp_path / "export")
    service.restart("--outlet", "london")
    assert service.swap(number=1, key="k", value="v") == MADE
    cluster.keel("vm", "delete", service.name)
    cluster.keel("vm", "import", "copy", tmp_path / "export")
    wait_for(lambda: "could repeat swaps london:1-1" in cluster.vm("copy")["reason"], "the reason")


def test_a_restored_vm_does_not_wait_for_an_outlet_that_it_never_had(cluster, london, tmp_path):
    for host in cluster.hosts:
        london.tell(host)
    cluster.create_vm("teller")
    cluster.keel("vm", "export", "teller", tmp_path / "export")
    cluster.keel("vm", "delete", "teller")
    cluster.keel("vm", "import", "teller", tmp_path / "export")
    cluster.keel("vm", "start", "teller")
    cluster.keel("vm", "move", "teller")  # So that every replica has applied the import.
    london.stop()
    cluster.dev("kill", *cluster.hosts)
    cluster.dev("restart", *cluster.hosts)
    assert cluster.send("teller", "settle a paid") == "settled 1"
