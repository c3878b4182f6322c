"""The live page, in a real browser."""

import json
import os
import re
import subprocess
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import Teller
from test_operator_decisions import delete_record


@contextmanager
def relay(cluster, host, edit):
    """Shows the operator's certificate, which a headless browser cannot be given without root."""
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            response = cluster.call("GET", self.path, via=[host])
            if self.path == "/v1/overview":
                response.body = json.dumps(edit(response.json())).encode()
            self.send_response(response.status)
            del response.headers["Content-Length"]
            for header in response.headers.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(response.body)

        def log_request(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def browse(cluster, host, folder, *options, edit=lambda overview: overview):
    """The page's text after a few refreshes."""
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
             "--disable-background-networking", "--disable-component-update", f"--user-data-dir={folder}",
             "--virtual-time-budget=9000", *(["--no-sandbox"] if os.geteuid() == 0 else []), *options]
    with relay(cluster, host, edit) as url:
        page = subprocess.run(["chromium", *flags, "--dump-dom", url], capture_output=True, text=True,
                              check=True, timeout=120).stdout
    return " ".join(re.sub("<[^>]*>", " ", page).split())


@pytest.mark.no_stand_ins
def test_the_page_shows_a_failover_protection_and_latency(cluster, tmp_path):
    cluster.create_vm("moved", hosts=["h1", "h2", "h3"])
    for number in range(5):
        cluster.create_vm(f"spared{number}", hosts=["h2", "h3", "h4"])
    cluster.dev("kill", "h1")
    cluster.send("moved", "count", via=["h4"])
    with Teller(cluster, "spared0", via=["h2"], per_s=1000):
        page = browse(cluster, "h4", tmp_path / "browser")
    for expected in ("Lease store quorum", "Hosts up 3 of 4", "VMs running 6 of 6", "VMs protected 5 of 6",
                     "Failovers 1 ", "r1 h1 down", "took over 1", "not protected: h1 is unreachable",
                     "spared4 running h2 1 h2, h3, h4"):
        assert expected in page
    assert re.search(r"Reply p99 ≤ [\d.]+ ms \d+ a second", page)


def test_the_page_puts_the_worst_of_4000_vms_first_and_shows_text_as_text(cluster, tmp_path):
    """A real overview is multiplied, since that many guests would need a large machine."""
    def fleet(overview):
        host, vm = overview["hosts"][0], overview["vms"][0]
        hosts = [host | {"name": f"h{n}", "rack": f"r{n % 10}"} for n in range(1, 201)]
        vms = [vm | {"name": f"vm{n}", "primary": f"h{1 + n % 200}"} for n in range(4000)]
        vms[-1] |= {"state": "halted", "reason": "<b>as typed</b>"}
        return overview | {"hosts": hosts, "vms": vms}

    cluster.create_vm("model")
    page = browse(cluster, "h1", tmp_path / "browser", edit=fleet)
    assert "the worst 200 of 4000" in page and "h200" in page
    assert re.search(r"because vm3999 halted h200 1 [h\d, ]+&lt;b&gt;as typed&lt;/b&gt; vm0 running", page)


@pytest.mark.no_stand_ins
def test_the_page_shows_suspects_and_replicas_that_no_record_explains(cluster, tmp_path):
    cluster.create_vm("waiting", hosts=["h1", "h2", "h3"])
    vm_id = cluster.create_vm("forgotten", hosts=["h2", "h3", "h4"])["id"]
    delete_record(cluster, "forgotten")
    cluster.dev("kill", "h1", "h2", "h3")
    cluster.dev("restart", "h2", "h3")
    cluster.wait_for_vm("waiting", lambda vm: vm["awaited"], via=["h4"])
    page = browse(cluster, "h4", tmp_path / "browser")
    for expected in (f"forgotten {vm_id} h2, h3, h4", "h1, h2 (suspect), h3 (suspect)", "keel host lost h1"):
        assert expected in page
