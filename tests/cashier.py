"""A VM that runs guests/cashier.go."""

import base64

import pytest

from declarations import ON_EXIT
from harness import wait_for
from test_languages import GO, SOURCES, output
from test_owed_swaps import ask, refusal
from test_restart import keel, start, started

FINISHING = ("--env", "FINISHES=1", *ON_EXIT)  # Without the variable, it finishes only what it has queued.


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cashier")
    output(GO, "build", "-o", folder / "cashier", SOURCES / "cashier.go")
    return folder


def swapped(c):
    """The names of the payments that the bank has made."""
    return [base64.b64decode(entry["key"]).decode().split("@")[0]
            for entry in c.audit() if entry["kind"] == "applied"]


class Cashier:
    def __init__(self, c, name="till"):
        self.c, self.name = c, name

    def create(self, folder, *options):
        started(self.c, "create", self.name, "--root", folder, "--disk", 64, "--memory", 128, "--http", 8080,
                *options, program="/cashier")
        return self

    def ask(self, path):
        ask(self.c, self.name, path)

    def crash(self):
        keel(self.c, "vm", "send", self.name, "", "--path", "/crash")

    def restart(self, *options):
        return start(self.c, "restart", self.name, *options, program="/cashier")

    def refusal(self, *options):
        return refusal(self.c, self.name, *options, program="/cashier")

    def console(self):
        return keel(self.c, "vm", "logs", self.name).stdout

    def await_console(self, text):
        wait_for(lambda: text in self.console(), f"{self.name} to say: {text}")

    def booked(self):
        return [name for line in self.console().splitlines() if line.startswith("booked ")
                for name in line.split()[1:]]

    def wait(self, condition):
        return self.c.wait_for_vm(self.name, condition)
