"""What an original may still do once a copy has replaced it."""

from concurrent.futures import ThreadPoolExecutor

from test_restart import keel
from test_vm_outlets import Pair, callee_program, program  # noqa: F401


def test_a_restored_caller_books_nothing_at_a_replaced_callee(
        start_cluster, program, callee_program):  # noqa: F811
    cluster = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    pair = Pair(cluster, program, callee_program)
    teller, ledger = pair.caller.name, pair.callee.name
    assert pair.call("/?tag=early").verdict == (200,)
    for vm in (ledger, teller):
        cluster.keel("backup", "base", vm)
    cluster.keel("vm", "delete", teller, accept_loss=True)
    store = "--key", cluster.directory / "backup.key", "--store", cluster.directory / "backups"
    for vm in (ledger, teller):
        done = keel(cluster, "backup", "restore", vm, *store, "--suffix=-2", "--replace", "--withdrawn",
                    "--start")
        assert done.returncode == 0 or "are held" in done.stderr, done.stderr
    for service in (pair.callee, pair.caller):
        service.name += "-2"
        cluster.keel("vm", "accept", service.name, listed=True, calls=True)
    with ThreadPoolExecutor() as pool:
        late = pool.submit(pair.call, "/?tag=late")
        advice = f"replaced by its copy {ledger}-2"
        cluster.wait_for_vm(pair.caller.name, lambda vm: late.done() or advice in vm["reason"])
        cluster.keel("vm", "delete", ledger, accept_loss=True)
        assert late.result().verdict == (503, "not-sent")
