"""A VM that runs guests/veteran.c."""

from types import SimpleNamespace

from harness import wait_for
from test_open_services import reply_to
from test_services import parsed
from upgrade.servers import PLACES
from upgrade.stored import guest

KEYED = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400'


def create(site, folder, name, *options):
    """With the site's own command."""
    places = () if "--hosts" in options else PLACES
    site.keel("vm", "create", name, "--program", guest(folder, "veteran"), "--http", 8080, *places, *options)
    return Veteran(site.cluster, name)


class Veteran:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name

    def ask(self, path, body=b""):
        answer = reply_to(self.cluster, self.name, f"east/{next(self.cluster.numbers)}", body, path, 90)
        assert answer.status == 200, answer.body
        return parsed(answer.body)

    def pay(self, path, key, how="/call"):
        request = f"POST /swaps{path} HTTP/1.1\r\nIdempotency-Key: {key}\r\nContent-Length: 3\r\n\r\npay"
        return self.ask(how, request.encode()).body

    def call(self, path, key):
        """Gives the status, and Keel's error if there is one."""
        response = parsed(self.pay(path, key))
        return (response.status, *response.headers.get_all("Keel-Error", []))

    def call_and_leave(self, path, key, reads=0):
        self.pay(path, key, f"/leave?{reads}")

    def calls(self):
        return self.cluster.get(f"/v1/vms/{self.name}/calls")["calls"]

    def await_doubt(self):
        return wait_for(lambda: [each for each in self.calls() if each["state"] == "in_doubt"], "a doubt", 90)

    def crash(self):
        self.ask("/exit")
        self.cluster.wait_for_vm(self.name, lambda vm: vm["program"] and vm["program"]["restarts"] == 1)


def place(bank, outlet, name, *script):
    """A path of its own at an https_receiver."""
    bank.scripts[f"/v1/{name}"] = list(script)
    return SimpleNamespace(path=f"/{outlet}/{name}", arrivals=bank.arrivals[f"/v1/{name}"])
