"""What a forced recovery leaves beside a VM: hosts that were given up, copies, and work in its memory."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from https_receiver import Receiver
from test_copy_reviews import recover_from, review
from test_languages import GO, output
from test_owed_swaps import ask
from test_restart import keel, start, started

# It pays numbered standing orders by calls. With $SWAPS it also makes swaps, apart from those.
PAYER = """package main
import ("fmt"; "io"; "net/http"; "os"; "strings"; "time")
func post(path, body string) {
    r, err := http.Post(os.Getenv("KEEL_OUTLET_URL")+path, "application/x-www-form-urlencoded",
        strings.NewReader(body))
    if err == nil { io.Copy(io.Discard, r.Body); r.Body.Close() }
    time.Sleep(300 * time.Millisecond)
}
func main() {
    go func() { for n := 1; ; n++ { post(fmt.Sprint("/plain/order-", n), "x") } }()
    go func() {
        for n := 1; os.Getenv("SWAPS") != ""; n++ { post("", fmt.Sprintf("number=%d&key=k%d&value=x", n, n)) }
    }()
    http.ListenAndServe(":8080", nil)
}
"""

# /pay waits for /approve, pays, and answers. At SIGTERM it saves its unfinished orders, which the next pays.
TELLER = """package main
import ("fmt"; "io"; "net/http"; "os"; "os/signal"; "strings"; "sync"; "syscall")
func pay(name string) {
    r, err := http.Post(os.Getenv("KEEL_OUTLET_URL")+"/plain/"+name, "text/plain", strings.NewReader(name))
    if err == nil { io.Copy(io.Discard, r.Body); r.Body.Close() }
}
func main() {
    var open sync.Map
    approved, terms := make(chan bool), make(chan os.Signal, 1)
    signal.Notify(terms, syscall.SIGTERM)
    if saved, err := os.ReadFile("/saved"); err == nil { pay(string(saved)); os.Remove("/saved") }
    http.HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) {
        if name := r.URL.RawQuery; r.URL.Path == "/pay" {
            open.Store(name, 1); fmt.Println("has", name); <-approved; pay(name); open.Delete(name)
        } else if r.URL.Path == "/approve" { close(approved) }
    })
    go http.ListenAndServe(":8080", nil)
    <-terms
    open.Range(func(name, _ any) bool {
        fmt.Println("saved", name); os.WriteFile("/saved", []byte(name.(string)), 0o600); return true })
}
"""


def create(c, tmp_path, *options):
    (tmp_path / "payer.go").write_text(PAYER)
    output(GO, "build", "-o", tmp_path / "payer", tmp_path / "payer.go")
    started(c, "create", "payer", "--memory", 128, "--http", 8080, "--outlet", "plain", "--hosts", "h1,h2,h3",
            *options, program=tmp_path / "payer")
    c.wait_until_protected("payer")


def await_new_orders(bank):
    before = len(bank.arrivals)
    wait_for(lambda: len(bank.arrivals) > before + 10, "ten new orders")


def paid_twice(bank):
    return [path for path, arrivals in list(bank.arrivals.items()) if len(arrivals) > 1]


@pytest.mark.network_faults
@pytest.mark.parametrize("fate", ["halted", "deleted", "name-reused"])
def test_a_recovered_vms_copy_waits_for_the_hosts_that_were_given_up(start_cluster, tmp_path, fate):
    c, rest = start_cluster(hosts=5, stand_ins=False), ["h3", "h4", "h5"]
    with Receiver(c, tmp_path) as bank:
        bank.add_outlets()
        create(c, tmp_path, *["--outlet", "default", "--env", "SWAPS=1"] * (fate == "halted"))
        c.dev("partition", "h1", "h2", from_=[*rest, "lease-store"])
        away = "|".join(c.servers[host]["address"] for host in ("h1", "h2"))
        c.profile.write_text(re.sub(f".*({away}).*\n", "", c.profile.read_text()))
        await_new_orders(bank)

        def recovered():
            if plan := json.loads(keel(c, "vm", "recover", "payer", "--json").stdout).get("plan"):
                keel(c, "vm", "recover", "payer", "--accept-loss", "--plan", plan, "--timeout", 3)
            return c.events(kind="claimed", detail="forced")
        wait_for(recovered, "the recovery", 60)
        c.wait_for_vm("payer", via=rest, timeout=60, condition=lambda vm: (
            vm["state"] == "halted" and vm["committed"] == vm["checkpoint"] if fate == "halted"
            else vm["protected"] and vm["held_for_calls"]))
        c.keel("vm", "export", "payer", tmp_path / "export")
        if fate != "halted":
            c.keel("vm", "delete", "payer", accept_loss=True)
        name = "payer" if fate == "name-reused" else "copy"
        c.keel("vm", "import", name, tmp_path / "export", hosts=",".join(rest))
        report = review(c, name, "--listed", "--calls")
        if not report["held"]:
            c.keel("vm", "start", name)
        await_new_orders(bank)  # h1 and h2 go on paying.
        assert report["held"] and report["original_may_run"], (
            {key: value for key, value in report.items() if key != "risks"}, paid_twice(bank))
        assert report["given_up_hosts"] == ["h1", "h2"]
        c.dev("heal")
        wait_for(lambda: not review(c, name, "--listed", "--calls")["held"], "h1 and h2 to let go of it")


def test_a_recovered_vm_is_told_of_the_copy_that_replaced_it(start_cluster, tmp_path):
    c = start_cluster(hosts=6, racks=6, stand_ins=False)
    with Receiver(c, tmp_path) as bank:
        bank.add_outlets()
        create(c, tmp_path)
        c.keel("vm", "export", "payer", tmp_path / "export")
        c.dev("kill", "h1", "h2", wipe=True)
        c.dev("restart", "h1", "h2", "h3")
        for copy in "copy", "control":
            c.keel("vm", "import", copy, tmp_path / "export", hosts="h4,h5,h6")
            c.wait_for_vm(copy, lambda vm: vm["protected"])
        assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
        c.keel("vm", "start", "copy")
        assert review(c, "control", "--replace", "--withdrawn", "--calls")["held"]  # A second copy is told.
        asking = "vm", "recover", "payer", "--json"
        plan = wait_for(lambda: json.loads(keel(c, *asking).stdout).get("plan"), "a plan", 60)
        recovery = keel(c, "vm", "recover", "payer", "--accept-loss", "--plan", plan, "--timeout", 60)
        assert c.vm("payer")["generation"] > 1, recovery.stderr
        c.wait_for_vm("payer", lambda vm: vm["protected"] and vm["held_for_calls"])
        report = review(c, "payer", "--listed", "--calls")
        before = paid_twice(bank)
        await_new_orders(bank)
        assert report["held"], (sorted(set(paid_twice(bank)) - set(before)), report)
        assert "a copy has replaced" in recovery.stderr
        assert not review(c, "payer", "--calls", "--beside-original")["held"]


def test_a_plan_that_is_shown_just_after_the_survivor_has_started_can_be_carried_out(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, stand_ins=False)
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.dev("kill", "h3")
    c.dev("kill", "h1", "h2", wipe=True)
    c.dev("restart", "h1", "h2", "h3")

    def shown():
        answer = c.call("GET", "/v1/vms/teller/recover", via=["h3"], patience=30)
        return answer.status == 200 and json.loads(answer.body)
    plan = wait_for(shown, "a plan")
    c.call("POST", "/v1/vms/teller/recover?generation={generation}&plan={plan}".format(**plan), via=["h3"],
           patience=30).check()
    c.wait_until_protected("teller")


def test_dropping_a_recovered_vms_memory_does_not_run_its_program(start_cluster, tmp_path):
    (tmp_path / "teller.go").write_text(TELLER)
    output(GO, "build", "-o", tmp_path / "root/teller", tmp_path / "teller.go")
    c = start_cluster(hosts=3, stand_ins=False)
    with Receiver(c, tmp_path) as bank, ThreadPoolExecutor() as pool:
        bank.add_outlets()
        started(c, "create", "till", "--root", tmp_path / "root", "--disk", 64, "--memory", 128,
                "--http", 8080, "--outlet", "plain", program="/teller")
        survivor = next(host for host in c.hosts if host != c.wait_until_protected("till")["primary"])
        order = pool.submit(ask, c, "till", "/pay?alice")
        wait_for(lambda: "has alice" in keel(c, "vm", "logs", "till").stdout, "the order to be taken")
        ask(c, "till", "/")
        c.wait_until_protected("till")
        c.dev("kill", survivor, only_daemon=True)
        ask(c, "till", "/approve")
        order.result()
        assert sum(map(len, bank.arrivals.values())) == 1

        assert recover_from(c, "till", survivor)["held_for_calls"]
        assert len(review(c, "till")["taken_requests"]) == 1
        # The bank shows that one as paid, so the runbook says to drop the memory, thus:
        c.keel("vm", "stop", "till")
        assert not review(c, "till", "--listed", "--with-taken", "--calls")["held"]
        done = start(c, "restart", "till", "--kill", "--finish-within", 0, program="/teller")
        assert done.returncode == 0, done.stderr
        c.keel("vm", "start", "till")
        ask(c, "till", "/")
        assert sum(map(len, bank.arrivals.values())) == 1, keel(c, "vm", "logs", "till").stdout
