"""Every guard, against every kind of output whose receiver is silent."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from cashier import FINISHING, Cashier, root  # noqa: F401
from declarations import BETWEEN_REQUESTS, ON_EXIT
from harness import wait_for
from https_receiver import Gate, Receiver, reconfigure, response
from open_bugs import open_bug
from test_apply import write_vms
from test_calls import connect, dropping
from test_owed_swaps import acknowledge, owed
from test_restart import REFUSED, keel
from test_waiting_work import stalled_bank

UNKNOWN = 5
KINDS = {"swap": {}, "keyed call": {"OUTLET": "keyed", "KEYED": "1"}, "keyless call": {"OUTLET": "plain"},
         "call to a VM": {"OUTLET": "ledger"}}


def add_vm_outlets(c, *names):
    reconfigure(c, "".join(f'[outlets.{name}]\nkind = "vm"\nvm = "{name}"\n' for name in names))


class Payer(Cashier):
    def __init__(self, c, folder, receiver, env, *options):
        super().__init__(c)
        self.folder, self.receiver, self.env = folder, receiver, env
        self.answers = ()  # The methods that an HTTPS receiver answers even in a silence.
        self.outlet = env.get("OUTLET", "default")
        if self.outlet == "ledger":
            Cashier(c, "ledger").create(folder)
            add_vm_outlets(c, "ledger")
        self.create(folder, "--outlet", self.outlet, *(f"--env={name}={env[name]}" for name in env), *options)

    @contextmanager
    def silence(self):
        if self.outlet == "default":
            with stalled_bank(self.c):
                yield
        elif self.outlet == "ledger":
            self.c.keel("vm", "stop", "ledger")
            try:
                yield
            finally:
                self.c.keel("vm", "start", "ledger")
        else:
            gate = Gate()
            self.receiver.scripts["/v1/credit"] = [
                lambda request: response() if request.method in self.answers else gate(request)] * 5000
            try:
                yield
            finally:
                gate.open()

    def await_output(self):
        self.wait(lambda vm: vm["swaps_issued"] > vm["swaps_answered"] or vm["open_calls"])

    def declare(self, directory, name, **keys):
        return write_vms(directory, name=name, root=str(self.folder), program="/cashier", disk=64, memory=128,
                         http=8080, outlets=[self.outlet], **keys)


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture(params=KINDS)
def till(request, c, root, tmp_path_factory):  # noqa: F811
    with Receiver(c, tmp_path_factory.mktemp("receiver")) as receiver:
        yield Payer(c, root, receiver.add_outlets(), KINDS[request.param])


@pytest.mark.parametrize("path, reason", [("/queue", "undeclared"), ("/pay", "swaps_owed")])
def test_no_delete_prune_or_restart_drops_it_and_the_status_names_it(c, till, tmp_path, path, reason):
    if path == "/pay":
        c.keel("vm", "set", "till", *BETWEEN_REQUESTS)
    with ThreadPoolExecutor() as pool, till.silence():
        asked = pool.submit(c.call, "PUT", f"/v1/vms/till/inbox/desk/1?path={path}?alice", timeout=120)
        till.await_output()
        answer = c.call("DELETE", "/v1/vms/till", patience=30)
        assert (answer.status, json.loads(answer.body).get("reason")) == (409, "output_pending")
        prune = ["apply", till.declare(tmp_path, "other"), "--yes", "--watch=0", "--prune=name=till"]
        for command in (["vm", "delete", "till"], prune):
            refused = keel(c, *command)
            assert refused.returncode == REFUSED and "--accept-loss" in refused.stderr
        assert till.refusal() == reason
        [pending] = c.vm("till")["pending_outputs"]
        assert (pending["outlet"], pending["open_swaps"] + pending["open_calls"]) == (till.outlet, 1)
        assert pending["awaited"]
        wait_for(lambda: any(one.get("vm") == "till" for one in c.keel("status")["problems"]), "the status")
        till.ask("/health")
    till.await_console("booked alice")
    assert asked.result().status == 200
    if path == "/queue":
        assert keel(c, "vm", "delete", "till").returncode == REFUSED
        acknowledge(c, "till")
    c.keel("vm", "delete", "till")


def test_a_crash_leaves_it_owed_and_the_next_program_held(c, till):
    with till.silence():
        till.ask("/queue?alice")
        till.await_output()
        till.crash()
        assert till.refusal() == "held"
    wait_for(lambda: [swap["outcome"] for swap in owed(c, "till")["swaps"]] == ["made"], "its outcome")
    assert keel(c, "vm", "delete", "till").returncode == REFUSED
    c.keel("vm", "delete", "till", "--accept-loss")


def test_the_review_of_a_copy_holds_it_back(c, till, tmp_path):
    with till.silence():
        till.ask("/queue?alice")
        till.await_output()
        till.ask("/health")  # Its answer shows that the payment is committed.
        c.keel("vm", "export", "till", tmp_path / "export")
    till.await_console("booked alice")
    till.ask("/pay?bob")
    keel(c, "vm", "import", "copy", tmp_path / "export")
    assert [keel(c, "vm", verb, "copy").returncode for verb in ("accept", "start")] == [REFUSED] * 2
    doubts = [(call["state"], call["body"]) for call in c.keel("vm", "calls", "copy")["calls"]]
    assert doubts == ([] if till.outlet == "default" else [("in_doubt", "alice")])
    assert [(swap["value"], swap["outcome"]) for swap in owed(c, "copy")["swaps"]] == [
        ("alice", "in_doubt" if doubts else "made")]


@pytest.mark.parametrize("declared", [True, False])
def test_a_program_that_waits_for_it_outlasts_its_grace(till, declared):
    """Undeclared, it is not known to have finished, so the next one waits."""
    if declared:
        till.c.keel("vm", "set", "till", *ON_EXIT)
    for name in ("alice", "bob"):
        till.ask(f"/keep?{name}")
    with ThreadPoolExecutor() as pool, till.silence():
        restart = pool.submit(till.restart, "--grace", 3, "--timeout", 90)
        till.await_output()
        time.sleep(10)
    assert (restart.result().returncode, till.booked()) == (0 if declared else REFUSED, ["alice", "bob"])
    assert [swap["value"] for swap in owed(till.c, "till")["swaps"]] == ([] if declared else ["alice", "bob"])


def test_a_rollout_does_not_blame_its_release_for_it(c, till, tmp_path):
    file = till.declare(tmp_path, "till", env=till.env | {"HEALTH_PAYS": "1"}, health="/health",
                        start_within_s=8, up_after_s=0)
    with till.silence():
        rollout = keel(c, "apply", file, "--yes")
    assert rollout.returncode == UNKNOWN and "waiting for an outlet" in rollout.stderr


@pytest.fixture
def poller(c, root, tmp_path_factory):  # noqa: F811
    with Receiver(c, tmp_path_factory.mktemp("receiver")) as receiver:
        receiver.add_outlets()
        yield lambda *options, **env: Payer(c, root, receiver, KINDS["keyed call"] | env, *options)


@pytest.mark.parametrize("answers", [(), ("GET",)], ids=["timed out", "answered"])
def test_reads_beside_a_payment_do_not_get_it_killed(poller, answers):
    payer = poller(POLL_MS="300")
    payer.answers = answers
    test_a_program_that_waits_for_it_outlasts_its_grace(payer, declared=True)


def test_an_unanswered_poll_does_not_stop_the_grace(poller):
    till = poller(*BETWEEN_REQUESTS, POLL_MS="600000", STUBBORN="1")
    with till.silence():
        assert till.restart("--grace", 1, "--up-after", 0, "--timeout", 15).returncode == 0


def test_a_long_poll_does_not_stop_the_grace(poller):
    till, held = poller(*BETWEEN_REQUESTS, POLL_MS="600000", STUBBORN="1"), []

    def hold(request):
        held.append(request)
        time.sleep(8)
        return response(204, b"")

    till.receiver.scripts["/v1/credit"] = [hold] * 100
    wait_for(lambda: len(held) > 1, "the poll's renewal")
    assert till.restart("--grace", 1, "--up-after", 0, "--timeout", 15).returncode == 0


@pytest.mark.parametrize("declared, code", [(ON_EXIT, 0), ((), REFUSED)], ids=["declared", "undeclared"])
def test_a_read_on_which_a_confirmed_payment_waits_outlasts_the_grace(poller, declared, code):
    till = poller(*declared, CHECKED_MS="2500")
    with ThreadPoolExecutor() as pool, till.silence():
        till.ask("/check?alice")
        till.await_output()
        restart = pool.submit(till.restart, "--grace", 3, "--up-after", 0, "--timeout", 90)
        till.await_console("closing")
        time.sleep(4)
    assert (restart.result().returncode, till.booked()) == (code, ["alice"])


def test_a_slow_bank_does_not_excuse_a_release_that_answers_badly(c, root, tmp_path):  # noqa: F811
    till = Payer(c, root, None, {})
    c.bank("behave", reply_ms=[1500, 1501])
    file = till.declare(tmp_path, "till", env={"V": "2"}, health="/missing", start_within_s=8,
                        reconciles=True, up_after_s=0)  # A rehearsal would refuse it before it met the bank.
    c.keel("vm", "set", "till", "--reconciles")
    with ThreadPoolExecutor() as pool:
        rollout = pool.submit(keel, c, "apply", file, "--yes")
        till.wait(lambda vm: vm["program"]["env"] == {"V": "2"})
        till.ask("/transfer")
    assert (rollout.result().returncode, c.vm("till")["program"]["env"]) == (REFUSED, {})


def test_a_slow_bank_does_not_get_a_closing_program_killed(c, root):  # noqa: F811
    till = Cashier(c).create(root, *ON_EXIT)
    names = ["alice", "bob", "carol"]
    for name in names:
        till.ask(f"/keep?{name}")
    c.bank("behave", reply_ms=[4000, 4001])
    assert (till.restart("--grace", 3, "--timeout", 90).returncode, till.booked()) == (0, names)
    assert "was killed" not in till.console()


@pytest.mark.apart
def test_closing_swaps_are_not_held_back(c, root):  # noqa: F811
    till = Cashier(c).create(root, "--env", "CLOSE_MS=950", *FINISHING)
    till.ask("/pay?alice")
    till.ask("/keep?bob")
    assert till.restart().returncode == 0
    assert "closing\nbooked bob\n" in till.console()


def test_vms_that_call_each_other_as_they_close_end_in_turn(c, root):  # noqa: F811
    add_vm_outlets(c, "east", "west")
    tills = [Cashier(c, name).create(root, "--outlet", other, "--env", f"OUTLET={other}", *ON_EXIT)
             for name, other in (("east", "west"), ("west", "east"))]
    names = [f"payment-{n}" for n in range(50)]
    for one in tills:
        for name in names:
            one.ask(f"/keep?{name}")
    with ThreadPoolExecutor() as pool:
        restarts = list(pool.map(lambda one: one.restart("--up-after", 0), tills))
    assert [(done.returncode, done.stderr) for done in restarts if done.returncode] == []
    assert [one.booked() for one in tills] == [names, names]


def test_a_restart_lets_in_the_call_back_for_which_a_request_waits(c, root):  # noqa: F811
    add_vm_outlets(c, "till", "ledger")
    till = Cashier(c).create(root, "--outlet", "ledger", "--env", "OUTLET=ledger", *BETWEEN_REQUESTS)
    Cashier(c, "ledger").create(root, "--outlet", "till", "--env", "OUTLET=till", "--env", "CALLS_BACK=1")
    c.keel("vm", "stop", "ledger")
    with ThreadPoolExecutor() as pool:
        paid = pool.submit(till.ask, "/pay?alice")
        till.wait(lambda vm: vm["open_calls"])
        restart = pool.submit(till.restart, "--up-after", 0)
        till.wait(lambda vm: vm["restarting"] == "finishing")
        c.keel("vm", "start", "ledger")
        paid.result()
    assert (restart.result().returncode, till.booked()) == (0, ["alice"])


@open_bug("a restart waits for ever for a callee that calls back a program whose port is closed")
def test_a_call_back_to_a_program_that_has_closed_its_port_does_not_hang_its_restart(c, root):  # noqa: F811
    add_vm_outlets(c, "till", "ledger")
    till = Cashier(c).create(root, "--outlet", "ledger", "--env", "OUTLET=ledger", *ON_EXIT)
    Cashier(c, "ledger").create(root, "--outlet", "till", "--env", "OUTLET=till", "--env", "CALLS_BACK=1")
    till.ask("/keep?alice")
    assert till.restart("--up-after", 0, "--grace", 1, "--timeout", 15).returncode != UNKNOWN


def test_a_slow_callee_that_also_calls_this_vm_does_not_get_it_killed(c, root):  # noqa: F811
    add_vm_outlets(c, "till", "ledger")
    till = Cashier(c).create(root, "--outlet", "ledger", "--env", "OUTLET=ledger", *ON_EXIT)
    # It takes far longer than the grace.
    Cashier(c, "ledger").create(root, "--outlet", "till", "--env=OUTLET=till", "--env=POLL_MS=600000",
                                "--env=CREDIT_MS=9000")
    till.ask("/keep?alice")
    restart = till.restart("--up-after", 0, "--grace", 2, "--timeout", 90)
    assert (restart.returncode, till.booked()) == (0, ["alice"])


def delete_in_doubt(c):
    """The lease store dies between a delete's read and its write. Gives the primary of the VM, counter."""
    primary = c.create_vm("counter", guest="counter")["primary"]
    assert c.send("counter", "count") == "1"
    writes = f"ip daddr {c.ip(c.lease_members[0])} ip length > 550"  # Reads are shorter.
    with closing(connect(c, primary)) as link, dropping("writes", writes):
        link.request("DELETE", "/v1/vms/counter")
        assert link.getresponse().status >= 500
        c.dev("kill", "lease-store")
    return primary


@pytest.mark.network_faults
def test_a_vm_whose_delete_is_in_doubt_says_so_and_goes_on_with_the_lease_store(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    primary = delete_in_doubt(c)
    c.wait_for_vm("counter", lambda vm: vm["state"] == "paused" and "a delete" in vm["reason"], via=[primary])
    c.dev("heal")
    assert c.send("counter", "count") == "2"
