"""A failed read whose error page is over 8 KiB counts as answered."""
import time

import pytest

from cashier import Cashier
from harness import wait_for
from https_receiver import Gate, Receiver, response
from open_bugs import open_bug
from test_languages import GO, output
from test_restart import keel
from test_slow_reads import CHANGER

OPEN = open_bug("the retry of a read with a large error page passes for a poll", race=True)


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("changer")
    retry = 'for call("GET", "/rate?yen", "") >= 500 {}'
    (folder / "changer.go").write_text(
        CHANGER.replace(retry, 'os.WriteFile("/tmp/log", []byte("debited"), 0644)\n' + retry))
    output(GO, "build", "-o", folder / "cashier", folder / "changer.go")
    return folder


@pytest.mark.parametrize("page", [pytest.param(12000, marks=OPEN), 1000])
@pytest.mark.parametrize("end", ["restart", "delete"])
def test_retry_after_error_page(steady_cluster, root, tmp_path, end, page):
    c, gate = steady_cluster, Gate()
    with Receiver(c, tmp_path) as bank:
        bank.add_outlets().scripts["/v1/rate?yen"] = [
            lambda _: time.sleep(1) or response(504, b"x" * page), gate]
        till = Cashier(c).create(root, "--outlet", "plain")
        till.ask("/convert")
        wait_for(lambda: len(bank.arrivals["/v1/rate?yen"]) == 2, "the retry")
        till.restart("--up-after", 0) if end == "restart" else keel(c, "vm", "delete", till.name)
        gate.open()
        time.sleep(3)
        paid = [seen.body for seen in bank.arrivals["/v1/pay"]]
        assert len(paid) == 2
