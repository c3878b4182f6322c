"""Mistakes that show before they cost anything: a host with other outlets, and a release that cannot load."""

import json
import os
import signal

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from https_receiver import Receiver
from test_http_outlets import c  # noqa: F401
from test_processes import add_gunicorn
from test_restart import REFUSED, keel
from test_services import Service

APPLICATION = """
import os, urllib.request
def well(environment, start):
    start("200 OK", [])
    return [str(os.getpid()).encode()]
def broken(environment, start):
    import a_missing_package
def asks_its_bank(environment, start):
    urllib.request.urlopen(os.environ["KEEL_OUTLET_URL"] + "/plain/status")
    return well(environment, start)
"""


def odd_hosts(cluster):
    return {each["host"]: each["what"] for each in cluster.keel("status")["outlets"]["odd"]}


def doctors_word(cluster, host):
    done = keel(cluster, "--json", "doctor", "--config", cluster.directory / "servers" / host / "keeld.toml")
    [check] = [check for check in json.loads(done.stdout)["checks"] if check["check"] == "hosts' outlets"]
    return check["verdict"], check["found"]


def test_a_host_whose_outlets_differ_is_named(c, tmp_path):  # noqa: F811
    def edit(host, old, new):
        config = c.directory / "servers" / host / "keeld.toml"
        assert old in config.read_text()
        config.write_text(config.read_text().replace(old, new))

    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets()
        assert odd_hosts(c) == {} and doctors_word(c, "h1")[0] == "ok"
        edit("h1", "key_lifetime_s = 86400", "key_lifetime_s = 86400\nhttp2 = true")
        edit("h2", "key_lifetime_s = 86400", "key_lifetime_s = 3600")
        edit("h3", "[outlets.plain]", "[outlets.plane]")
        assert doctors_word(c, "h2") == ("warning", "this file: its outlet keyed differs from other hosts'")

        for host in c.hosts:
            os.kill(c.server(host)["pid"], signal.SIGHUP)
        wait_for(lambda: len(odd_hosts(c)) == 3, "all hosts to read their files")
        differs = "its outlet keyed differs from other hosts'"
        assert odd_hosts(c) == {"h1": f"{differs} in http2, timeout_s or idle_s", "h2": differs,
                                "h3": "it lacks the outlet plain; most hosts lack its outlet plane"}
        assert "it lacks the outlet plain" in keel(c, "status").stdout
        verdict, found = doctors_word(c, "h1")
        assert verdict == "warning" and "h2" in found and "h3" in found
        assert "this file: its outlet keyed differs from other hosts' in http2" in found


def test_a_local_cluster_takes_its_outlets_from_a_file(start_cluster, tmp_path):
    file = tmp_path / "outlets.toml"
    file.write_text('[outlets.ledger]\nkind = "vm"\nvn = "ledger"\n')
    with pytest.raises(CommandFailed, match="outlets.toml") as refused:
        run(BUILD / "bin/keel", "dev", "--dir", tmp_path / "none", "up", "--outlets", file)
    assert refused.value.code == 2 and not (tmp_path / "none").exists()

    file.write_text('\ufeff[outlets.ledger]\r\nkind = "vm"\r\nvm = "ledger"\r\n')
    outlets = start_cluster(outlets=file).keel("status")["outlets"]
    assert (sorted(outlets["usual"]), outlets["odd"]) == (["default", "ledger"], [])


@pytest.fixture
def shop(c, tmp_path):  # noqa: F811
    add_gunicorn(tmp_path / "root")
    (tmp_path / "root/shop.py").write_text(APPLICATION)
    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets()
        yield Service(c, "/usr/bin/gunicorn", "--root", tmp_path / "root", "--memory", 128, "--health", "/",
                      "--outlet", "plain", "--", "--bind", ":8080", "shop:well")


def test_a_release_that_listens_but_cannot_serve_is_refused_while_the_old_one_does(c, shop):  # noqa: F811
    def restart(application, *options):
        return keel(c, "vm", "restart", shop.name, "--program", shop.program, *options,
                    "--", "--bind", ":8080", application)

    worker = shop.ask().body
    for application, options, complaint in [
            ("missing:well", [], "before it was up"),
            ("shop:broken", ["--start-within", 8], "did not pass its health path within 8 s")]:
        done = restart(application, *options)
        assert done.returncode == REFUSED and complaint in done.stderr, done
        assert c.vm(shop.name)["program"]["release"] == 1 and shop.ask().body == worker

    # Its health path fails in the rehearsal, where no call is made.
    done = restart("shop:asks_its_bank")
    assert done.returncode == 0, done
