"""Clusters of an earlier release, and those that a past has left (stored.py)."""

from contextlib import contextmanager

import pytest

from harness import BUILD, wait_for
from upgrade.servers import Site, erase_data, released_build, write_folders
from upgrade.stored import OLDEST_ROLLING


@contextmanager
def opened(directory, build):
    try:
        with Site.open(directory, build) as site:
            yield site
            assert all(process.poll() is None for process in site.processes.values()), "a server ended"
    finally:
        erase_data(directory)


@pytest.fixture
def site(tmp_path, request):
    """A running cluster of the release that is given, or else of the oldest that upgrades host by host."""
    released = released_build(getattr(request, "param", OLDEST_ROLLING))
    write_folders(released / "bin/keel", tmp_path / "prod")
    with opened(tmp_path / "prod", released) as site:
        site.start_all()
        yield site


@pytest.fixture
def crashed(past, tmp_path):
    """The past's cluster, with this build's programs and nothing running yet."""
    past.restore(tmp_path)
    with opened(tmp_path / "prod", BUILD) as site:
        past.recall(site, tmp_path)
        yield site


@pytest.fixture
def lifted(crashed):
    """The same, once its VMs are back, at the lowest level that this build has."""
    crashed.start_all()
    wait_for(lambda: all(vm["protected"] for vm in crashed.cluster.get("/v1/vms")["vms"]), "protection", 120)
    return crashed


@pytest.fixture
def upgraded(lifted):
    lifted.cluster.keel("host", "raise-level")
    return lifted
