"""Images whose programs start processes, made of this machine's Debian packages."""

import base64
import re
import shutil
import time
from pathlib import Path

import pytest

from declarations import BETWEEN_REQUESTS
from harness import java, wait_for
from test_files import console, fail_over, install
from test_images import tool
from test_languages import SOURCES
from test_owed_swaps import owed
from test_restart import repeating, started
from test_run import keel_run
from test_services import EXAMPLES, parsed

SHELL_TOOLS = """bash sh cat cut dirname echo env expr grep ls mkdir rm sed seq sleep sort timeout tr tty
    uname xargs"""

PIPELINES = """#!/bin/bash
echo "$(echo hello | tr a-z A-Z | sed s/L/_/)"
for i in 1 2; do (exit $i) || echo "subshell $?"; done
seq 20000 | sort -rn | sed 3q | xargs
cat <(seq 2) - <<< three | while read -r line; do echo "got $line"; done
sleep 1000 & kill -KILL $!; wait $! 2>/dev/null; echo "killed $?"
timeout 0.1 sleep 1000; echo "timeout $?"
missing 2>/dev/null; echo "missing $?"
exec env -i sh -c 'exit 7'
"""

# Its children inherit one counter. The first has its outcome and is killed before it can note that.
FORKER = """
import http.client, os, signal, socket, urllib.parse
outlet = urllib.parse.urlsplit(os.environ["KEEL_OUTLET_URL"])
listener = socket.create_server(("", 8080))
for number, key, dies in (1, "lost", True), (1, "lost", False), (2, "booked", False):
    if os.fork() == 0:
        call = http.client.HTTPConnection(outlet.netloc)
        call.request("POST", outlet.path, f"number={number}&key={key}&value=paid")
        print(key, call.getresponse().status, flush=True)
        os.kill(os.getpid(), signal.SIGKILL) if dies else os._exit(0)
    os.wait()
signal.pause()
"""


def make_shell_root(root):
    install(root, *(f"/usr/bin/{name}" for name in SHELL_TOOLS.split()))
    (root / "bin").symlink_to("usr/bin")
    shutil.copytree(SOURCES / "images", root / "app")
    (root / "etc").mkdir(exist_ok=True)
    (root / "etc/passwd").write_text("root:x:0:0::/:\nwww-data:x:33:33::/tmp:\n")
    (root / "etc/group").write_text("root:x:0:\nwww-data:x:33:\n")
    return root


def add_gunicorn(root):
    tool(EXAMPLES / "python/make-root", root)
    packages = Path("/usr/lib/python3/dist-packages")
    tool("cp", "-rL", "--parents", "/usr/bin/gunicorn", *packages.glob("gunicorn*"),
         packages / "pkg_resources", root)


def gunicorn(root):
    add_gunicorn(root)
    command = "gunicorn --bind :8080 --threads 4 books"
    return ["--config.user=www-data", "--config.workingdir=/app",
            *(f"--config.cmd={word}" for word in command.split())]


def nginx(root):
    add_gunicorn(install(root, "/usr/sbin/nginx"))
    (root / "var/lib/nginx").mkdir(parents=True)
    return ["--config.entrypoint=/app/start-nginx"]


def tomcat(root):
    java.make_root(jdk := root.with_name("jdk"))
    shutil.copytree(jdk, root, dirs_exist_ok=True, copy_function=shutil.move,
                    ignore=shutil.ignore_patterns("jmods", "classes_nocoops.jsa", "ct.sym"))
    shutil.copytree("/usr/share/tomcat10", root / "usr/share/tomcat10")
    tool("javac", "-cp", root / "usr/share/tomcat10/lib/servlet-api.jar", root / "app/Books.java")
    return ["--config.entrypoint=/app/start-tomcat", "--config.env=LISTEN=0.0.0.0:8080",
            f"--config.env=JAVA_HOME={java.JDK}", "--config.env=JAVA_OPTS=-XX:TieredStopAtLevel=1"]


def cobol(root):
    app = root / "app"
    tool("cobc", "-x", "-free", "-o", app / "batch", app / "batch.cob")
    tool("cc", "-I", EXAMPLES / "../include", "-o", app / "swap", app / "swap.c")
    install(root, *re.findall(r"=> (/\S+)", tool("ldd", app / "batch")))
    return ["--config.cmd=/app/batch"]


def make_image(fill, folder):
    root, image = make_shell_root(folder / "root"), f"--image={folder}/image:latest"
    settings = fill(root)
    tool("umoci", "init", "--layout", folder / "image")
    tool("umoci", "new", image)
    tool("umoci", "insert", "--rootless", image, root, "/")
    tool("umoci", "config", image, "--config.exposedports=8080", *settings)
    shutil.rmtree(root)
    return folder / "image"


def keys_at_bank(cluster):
    applied = [entry for entry in cluster.audit() if entry["kind"] == "applied"]
    return sorted(base64.b64decode(entry["key"]).decode() for entry in applied)


def move(cluster, vm):
    cluster.wait_until_protected(vm)
    cluster.keel("vm", "move", vm)


def wait_until_quiet(cluster, vm):
    """Until it has sent under 50 KiB a second for two of an idle guest's longest epochs."""
    primary, samples = cluster.wait_until_protected(vm)["primary"], []

    def quiet():
        sent, now = cluster.metric(primary, "keel_checkpoint_bytes_total"), time.monotonic()
        samples.append((now, sent))
        return any(now - then > 11 and sent - before < 11 * (50 << 10) for then, before in samples)

    wait_for(quiet, "an idle rate of under 50 KiB a second", 120)


def test_a_script_with_pipelines_prints_what_it_would_on_linux(tmp_path):
    root = make_shell_root(tmp_path / "root")
    (root / "script").write_text(PIPELINES)
    done = keel_run("--root", root, "--program", "/script")
    assert done.stderr == tool("sh", "-c", f"bash {root}/script; echo keel: the program exited with code $?")


@pytest.mark.parametrize("fill", [gunicorn, nginx, tomcat])
def test_a_service_keeps_its_books_through_a_move_a_crash_and_a_restart(cluster, tmp_path, fill):
    c, image, confirmed = cluster, make_image(fill, tmp_path), []
    c.keel("vm", "create", "shop", *BETWEEN_REQUESTS, image=image, memory=384, start_within=300, timeout=110)

    def ask(path, client="auditor"):
        answer = c.call("PUT", f"/v1/vms/shop/inbox/{client}/{next(c.numbers)}?path={path}", timeout=120)
        assert answer.status == 200 and parsed(answer.body).status == 200, (answer.body, console(c, "shop"))
        return parsed(answer.body).body.decode()

    def pay(client, turn):
        ask(f"/pay?c{client}-{turn}", f"c{client}")
        confirmed.append(f"c{client}-{turn}")

    def restart(*_):
        c.wait_until_protected("shop")
        c.keel("vm", "restart", "shop", image=image, start_within=300, timeout=110)

    with repeating(pay, 3):
        for fault in move, fail_over, restart, move:
            wanted = len(confirmed) + 10
            wait_for(lambda: len(confirmed) >= wanted, "payments", 120)
            fault(c, "shop")
    assert sorted(ask("/ledger").split()) == sorted(confirmed) == keys_at_bank(c)
    assert owed(c, "shop")["swaps"] == []
    wait_until_quiet(c, "shop")


def test_a_cobol_batch_pays_through_a_script_once_for_each_run(cluster, tmp_path):
    c, image, booked = cluster, make_image(cobol, tmp_path), []
    for verb, month in ("create", "jan"), ("restart", "may"):
        c.keel("vm", verb, "batch", image=image, kind="job", run=month, env=f"MONTH={month}")
        for paid, fault in (10, move), (30, fail_over), (50, move):
            wait_for(lambda: len(keys_at_bank(c)) > len(booked) + paid - 10, "payments", 120)
            fault(c, "batch")
            if (month, paid) == ("may", 50):
                wait_until_quiet(c, "batch")
            assert c.send("batch", "go") == "on"
        assert c.wait_for_vm("batch", lambda vm: vm["state"] == "exited")["exit"] == {"code": 0, "signal": 0}
        booked += re.findall(rf"booked ({month}\S+)", console(c, "batch"))
    assert len(booked) == 120 and booked == keys_at_bank(c)


def test_a_swap_and_its_outcome_belong_to_one_process(cluster, tmp_path):
    tool(EXAMPLES / "python/make-root", tmp_path / "root")
    started(cluster, "create", "vm", "--root", tmp_path / "root", "--http", 8080, "--memory", 128, "--", "-c",
            FORKER, program="/usr/bin/python3")
    wait_for(lambda: "booked" in console(cluster, "vm"), "the last child")
    assert console(cluster, "vm").splitlines()[-3:] == ["lost 200", "lost 422", "booked 200"]
    wait_for(lambda: [swap["key"] for swap in owed(cluster, "vm")["swaps"]] == ["lost"], "one owed swap")
    assert keys_at_bank(cluster) == ["booked", "lost"]
