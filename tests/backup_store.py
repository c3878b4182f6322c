"""What the tests of backups share."""

import json
import subprocess
import time

import pytest

from harness import BUILD, s3, wait_for
from harness.cluster import flags, run

needs_s3 = pytest.mark.skipif(not s3.WEED.exists(), reason="needs micromamba, and then scripts/setup test")


class Store:
    """A folder or an S3 server, with the operator's key."""

    def __init__(self, key, folder=None, server=None):
        self.folder, self.server = folder, server
        self.options = {"key": key, "store": folder}
        if server:
            self.options |= {"store": server.url, "ca": server.ca, "credentials": server.folder / "reader"}

    def make_key(self):
        """Gives the table for the hosts' settings."""
        half = run(BUILD / "bin/keel", "backup", "keygen", self.options["key"])
        table = f'\n[backup]\nstore = "{self.options["store"]}"\npublic_key = "{half.strip()}"\n'
        if self.server:
            table += f'ca = "{self.server.ca}"\ncredentials = "{self.server.folder / "host"}"\n'
        return table

    def variables(self):
        return "".join(f"export KEEL_BACKUP_{name.upper()}={value}\n" for name, value in self.options.items())

    def run(self, *arguments, into=None, exits=0, **options):
        """Runs `keel --json backup`, and gives what it printed."""
        options = self.options | {"profile": into and into.profile} | options
        done = subprocess.run([BUILD / "bin/keel", "--json", "backup", *map(str, arguments), *flags(options)],
                              capture_output=True, text=True, timeout=300)
        assert done.returncode == exits, done.stderr + done.stdout
        return json.loads(done.stdout)

    def of_one(self, *arguments, **options):
        [vm] = self.run(*arguments, **options)["vms"]
        return vm


def await_backups(cluster, *names):
    """Until the store has all that these VMs have committed by now. Gives their views."""
    due = {}

    def stored():
        time.sleep(len(names) / 400)  # A long list is dear.
        vms = {vm["name"]: vm for vm in cluster.get("/v1/vms")["vms"] if vm["name"] in names and vm["backup"]}
        done = [(vm["backup"]["checkpoint"] or 0) >= due.setdefault(name, max(vm["checkpoint"], 1))
                for name, vm in vms.items()]
        return done.count(True) == len(names) and vms
    return wait_for(stored, "the backups", 120)
