"""Fixtures for tests on real processes. lab/harness has the classes that they give."""

import itertools
import json
import shutil
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import pytest

from harness import BUILD, Cluster, network, wait_for
from harness.cluster import WITH_CORES, run
from post_mortem import describe_server, pytest_runtest_makereport, watching  # noqa: F401

pytest_plugins = ["schedule"]

ISOLATED = network.leave_the_machines_network()
WORKLOADS = Path(__file__).parent / "workloads"


def pytest_addoption(parser):
    parser.addoption("--fault-seconds", type=float, default=0, help="lengthens tests/independent to this")
    parser.addoption("--fault-seed", type=int, default=1, help="chooses its faults and its requests")
    parser.addoption("--fault", action="append", default=[], help="limits it to the faults of these names")
    parser.addoption("--stand-ins", action="store_true", help="leaves stand-ins on in every test")
    parser.addoption("--rollouts", type=int, default=2, help="how many good and bad ones Java goes through")


def pytest_configure(config):
    config.addinivalue_line("markers", "network_faults: cuts or slows links, which needs user namespaces")
    config.addinivalue_line(
        "markers", "no_stand_ins: scripts what each of a VM's three hosts has, or looks at it while one is "
        "away. A stand-in would take that host's place within a second")


def pytest_runtest_setup(item):
    if item.get_closest_marker("network_faults") and not ISOLATED:
        pytest.skip("this machine forbids user namespaces")


def has_stand_ins(request):
    return request.config.getoption("stand_ins") or not request.node.get_closest_marker("no_stand_ins")


@contextmanager
def running_cluster(directory, stand_ins=True, **options):
    """Its logs stay in the directory, and its data does not."""
    with network.fresh_network() if ISOLATED else nullcontext():
        try:
            with (Cluster.start(directory, no_stand_ins=not stand_ins, **options) as cluster,
                  watching(cluster)):
                yield cluster
                ended = "\n".join(describe_server(Path(server["log"]).parent)
                                  for server in cluster.dev("status")["servers"]
                                  if server["state"] == "exited")
                assert not ended, f"a server ended by itself, or a test killed it for good\n{ended}"
        finally:
            for data in [*directory.glob("servers/*/data"), *directory.glob("snapshots")]:
                shutil.rmtree(data)


@pytest.fixture
def start_cluster(tmp_path, request):
    """start_cluster(hosts=6, racks=3) takes the options of `keel dev up`. Only the latest can be reached."""
    numbers = itertools.count(1)
    usual = {"stand_ins": has_stand_ins(request)}
    with ExitStack() as clusters:
        yield lambda **options: clusters.enter_context(
            running_cluster(tmp_path / f"cluster{next(numbers)}", **usual | options))


@pytest.fixture
def cluster(start_cluster):
    """Four hosts on four racks, with three lease store members and the bank."""
    return start_cluster()


@pytest.fixture
def steady_cluster(tmp_path_factory):
    """The same, outside tmp_path, once it has a controller and every host has heard from all the others.

    Each test has its own, so none can depend on another's VMs or bank keys, or on their order.
    """
    def has_settled(host):
        status = cluster.get("/v1/status", via=[host])
        return status["controller"] and status["hosts"]["up"] == len(cluster.hosts)

    with running_cluster(tmp_path_factory.mktemp("steady") / "cluster") as cluster:
        for host in cluster.hosts:
            wait_for(lambda: has_settled(host), f"{host} to hear from all")
        yield cluster


@pytest.fixture
def bench():
    """bench(NAME) gives the report of tests/workloads/NAME.toml, whose checks and limits must all hold."""
    def run_workload(name):
        return json.loads(run(*WITH_CORES, BUILD / "bin/keel", "--json", "bench", WORKLOADS / f"{name}.toml",
                              timeout=600))
    return run_workload
