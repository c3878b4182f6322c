"""The examples of the README and the manual, typed into a shell. Each test has a folder that stands for the
checkout, so its `keel dev` cluster is nobody else's. test_runbook.py and test_package.py run the runbook and
the Python page."""

import json
import os
import re
import shutil
import socket
import subprocess
from contextlib import nullcontext

import pytest

from conftest import ISOLATED
from harness import BUILD, network, wait_for
from manual import ROOT, blocks, scripts
from test_images import Workshop, tool
from test_services import example_program

TELLER = "keel vm create teller --program build/teller --http 8080"
SETTLE = "keel vm create teller --program build/guests/settle"


def guide(name):
    return scripts(f"docs/guide/{name}.md")


def operations(name):
    return scripts(f"docs/operations/{name}.md")


@pytest.fixture
def shell(tmp_path):
    """Runs scripts as one, stops at the first command that fails, and gives their output."""
    (tmp_path / "build").mkdir()
    for name, target in {"build/bin": BUILD / "bin", "build/guests": BUILD / "guests",
                         "examples": ROOT / "examples", "include": ROOT / "include",
                         "scripts": ROOT / "scripts"}.items():
        (tmp_path / name).symlink_to(target)
    environment = {name: value for name, value in os.environ.items()
                   if not name.startswith("KEEL_") and not name.lower().endswith("_proxy")}

    def run(*parts, path=f"{BUILD}/bin:/usr/bin"):
        # Files, since a pipe would stay open for as long as any server that has inherited it.
        with open(tmp_path / "output", "w+") as output:
            subprocess.run(["bash", "-exc", "\n".join(parts)], cwd=tmp_path, env=environment | {"PATH": path},
                           stdin=subprocess.DEVNULL, stdout=output, check=True, timeout=600)
        return (tmp_path / "output").read_text()

    with network.fresh_network() if ISOLATED else nullcontext():
        yield run
        if (tmp_path / ".keel/profile.toml").exists():
            run("keel dev down --delete")
        if (tmp_path / "build/bank").exists():
            run("scripts/local-bank down")


@pytest.fixture(scope="module")
def teller(tmp_path_factory):
    return example_program("go", tmp_path_factory.mktemp("teller"))


@pytest.fixture
def local(shell, teller, tmp_path):
    """The shell of a reader who has a cluster running, and has built the teller."""
    shutil.copy(teller, tmp_path / "build/teller")
    shell("keel dev up")
    return shell


def bodies(output):
    return re.findall(r"^Content-Length: \d+\n\n(.*)", output, re.M)


def address(shell, server):
    return re.search(rf"^{server} .*?(127\S+)", shell("keel dev status"), re.M)[1]


def until(check):
    return f"until {check}\ndo sleep 0.1; done"


def show(shell, vm):
    return json.loads(shell(f"keel vm show {vm} --json"))


def test_the_readme(shell):
    assert bodies(shell(scripts("README.md")[1], path="/usr/bin")) == ["100", "alice 100"]


def test_the_first_failover(shell, tmp_path):
    output = shell(*guide("first-failover"), path="/usr/bin")
    first, second, third = ({"id": n, "reference": f"invoice-{n}", "to": "bob", "amount": 100}
                            for n in (1, 2, 3))
    answers = [json.loads(line) for line in re.findall(r'^(?:\[?\{".*|\d)$', output, re.M)]
    assert answers == [first, second, second, 2, third, [first, second, third]]
    assert re.search(r"^payments +\w+ +h[234] ", output, re.M)
    paid = re.findall(r"^(invoice-\d) +\d+ +(\d+)$", output, re.M)
    assert paid == [("invoice-1", "1"), ("invoice-2", "1"), ("invoice-3", "1")]
    assert not (tmp_path / ".keel/profile.toml").exists() and not (tmp_path / "build/bank").exists()


def test_services(local):
    assert bodies(local(*guide("services"))) == ["100", "alice 100"]
    assert show(local, "teller")["concurrency"] == 200


def test_guests(local, tmp_path):
    (tmp_path / "counter.c").write_text(blocks("docs/guide/guests.md", "c")[0])
    assert local(*guide("guests")).rstrip().endswith("request 1")


def test_restarts(local, tmp_path):
    restart, owed = guide("restarts")
    local(restart, owed.splitlines()[0])
    assert "TZ" not in show(local, "teller")["program"]["env"]
    local("keel vm set teller --safe-to-end none", *guide("ending"))
    assert show(local, "teller")["program"]["safe_to_end"] == "between-requests"


def test_jobs(local, tmp_path):
    job = guide("jobs")[0]
    (tmp_path / "pay.c").write_text('#include <stdio.h>\n#include <stdlib.h>\n'
                                    'int main(void) { printf("paid %s\\n", getenv("KEEL_RUN")); }\n')
    output = local("cc -static pay.c -o pay", job, job.splitlines()[-1], "keel vm logs payroll")
    assert re.findall("^paid (.*)", output, re.M) == ["2027-01", "2027-02"]


def test_files_and_logs(local, tmp_path):
    local("examples/python/make-root root", "mkdir -p root/app update/app",
          "mv root/settle.py root/app/service.py", "tar -C root -cf root.tar .",
          "(cat root/app/service.py; echo '# newer') > update/app/service.py", "echo EUR,1.1 > rates.csv")
    create, releases, *rest = guide("files")
    local(create, releases, "keel vm cp shop:/app/service.py - | cmp - examples/python/settle.py")
    assert "EUR,1.1\n" in local(*rest, operations("logs")[0].splitlines()[0])
    for folder in ("app", "app-copy"):
        local(f"cmp {folder}/service.py update/app/service.py")  # It has gone back to that release.
    local("rm -r root root.tar backup")


def test_images_and_processes(local, teller, tmp_path):
    workshop = Workshop(tmp_path)
    tool("cp", "-L", "--parents", "/bin/sh", *re.findall(r"(/\S+) \(0x", tool("ldd", "/bin/sh")),
         workshop.context)
    shutil.copy(teller, workshop.context / "serve")
    workshop.script("migrate", "#!/bin/sh\necho migrated\n")
    workshop.build("shop", 'FROM scratch\nCOPY . /\nEXPOSE 8080\nCMD ["/serve"]\n')
    workshop.buildah("push", "shop", "docker-archive:shop-2.tar")
    local("docker() { cat shop-2.tar; }", *guide("images"))
    assert show(local, "shop")["program"]["env"]["DATABASE"] == "live"
    assert "migrated" in local("keel vm delete shop", *guide("processes"), "keel vm logs shop")


def test_redis_through_a_tunnel(local, tmp_path):
    # The package redis-server only adds this link, and a service.
    server = tmp_path / "redis-server"
    server.symlink_to("/usr/bin/redis-check-rdb")
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    example = guide("connections")[0].replace("/usr/bin/redis-server", str(server))
    *create, connect = example.replace("16379", str(port)).splitlines()
    local(*create, f"{connect} &", "tunnel=$!", "trap 'kill $tunnel' EXIT",
          until(f"redis-cli -p {port} ping"), f"redis-cli -p {port} -r 100 incr n > counts",
          "keel vm restart cache --root redis 2> refusal || true",
          f"keel vm restart cache --program {server}")
    assert (tmp_path / "counts").read_text().split() == [str(n) for n in range(1, 101)]
    assert "give --program, even if it is unchanged" in (tmp_path / "refusal").read_text()
    assert re.search(rf"^program +{re.escape(str(server))}$", local("keel vm show cache"), re.M)


def test_the_gateway(local):
    (example,) = guide("gateway")
    assert local(example, example.splitlines()[-1]).endswith("\n100\n100\n")


def test_the_api_and_the_profile(local, tmp_path):
    def here(text):
        return re.sub(r"10\.[\d.]+:7401", address(local, "h1"), text)

    assert bodies(local(TELLER, "cd .keel", here(*guide("http-api")))) == ["100"]
    (tmp_path / ".keel/sample.toml").write_text(here(blocks("docs/operations/configuration.md", "toml")[1]))
    assert "teller" in local("cd .keel", "cp certificate.pem operator.pem", "cp key.pem operator.key",
                             "keel --profile sample.toml vm list")


def test_the_bank(local):
    example = re.sub(r"--bank \S+", f"--bank {address(local, 'bank')}", *guide("bank-protocol"))
    local("cp .keel/servers/h1/*.pem .", "mv certificate.pem host.pem", "mv key.pem host.key",
          example.rstrip() + " --swaps 100")
    assert "keel-load-" in local(*guide("keel-bank"))


def test_the_command(local):
    assert "settled" in local(*operations("cli"))
    assert show(local, "teller")["goal"]["run"] is False


def test_monitoring_and_maintenance(local):
    overview, browser, by_key, trace = operations("monitoring")
    local(SETTLE, "keel vm send teller 'settle acct-1 100' --client branch-7 --number 41")
    assert 'applied: the key "acct-1"' in local(trace)
    assert "unknown" in local("keel vm label teller app=teller", by_key)
    status, *others = overview.splitlines()
    assert "teller" in local(until(status), *others)
    local("cd .keel", browser.rstrip() + " -passout pass:")
    drain, check, uncordon = operations("placement")[0].splitlines()
    local(drain, until(check), uncordon)


def test_security(local):
    *examples, encryption = operations("security")
    assert "cryptsetup" in encryption and "cryptsetup" not in "".join(examples)
    local("ln -s .keel prod", "echo abc > token.txt")
    assert "cert revoke holder=client:branch-7" in local(*examples)
    assert show(local, "teller")["program"]["secrets"] == ["API_TOKEN"]


def test_backups(shell):
    shell(*operations("backups"))
    assert show(shell, "teller-drill")["drill"]


def test_sites(shell):
    shell(*operations("sites"))
    wait_for(lambda: re.search(r"^s1 +down ", shell("keel site list"), re.M), "the site to show as down")


def test_the_local_cluster(shell):
    faults, _, alone = operations("local-cluster")
    assert "settled" in shell(faults)
    assert "settled" in shell(alone)


@pytest.mark.network_faults
def test_the_private_network(shell):
    isolate, inside = operations("local-cluster")[1].splitlines()
    assert "fault 1" in shell(f"{isolate} <<END", inside, "keel dev down --delete", "END")
