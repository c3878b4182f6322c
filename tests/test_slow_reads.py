"""A read between two payments is no long poll merely because its bank is slow."""

import time

import pytest

from cashier import Cashier
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_languages import GO, output
from test_restart import keel

CHANGER = """package main

import ("io"; "net/http"; "os"; "strings"; "time")

func call(method, path, body string) {
    request, _ := http.NewRequest(method, os.Getenv("KEEL_OUTLET_URL")+"/plain"+path, strings.NewReader(body))
    response, err := http.DefaultClient.Do(request)
    if err != nil { panic(err) }
    io.Copy(io.Discard, response.Body)
    response.Body.Close()
}

func main() {
    http.HandleFunc("/quote", func(_ http.ResponseWriter, r *http.Request) {
        call("GET", "/rate?"+r.URL.RawQuery, "")
    })
    http.HandleFunc("/convert", func(http.ResponseWriter, *http.Request) {
        go func() {
            call("POST", "/pay", "debit")
            call("GET", "/rate?yen", "")
            call("POST", "/pay", "credit")
        }()
    })
    http.HandleFunc("/insist", func(_ http.ResponseWriter, r *http.Request) {
        limit, _ := time.ParseDuration(r.URL.RawQuery)
        client := http.Client{Timeout: limit}
        go func() {
            call("POST", "/pay", "debit")
            for {
                if _, err := client.Get(os.Getenv("KEEL_OUTLET_URL") + "/plain/rate"); err == nil { break }
            }
            call("POST", "/pay", "credit")
        }()
    })
    panic(http.ListenAndServe(":8080", nil))
}
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("changer")
    (folder / "changer.go").write_text(CHANGER)
    output(GO, "build", "-o", folder / "cashier", folder / "changer.go")
    return folder


@pytest.mark.parametrize("end", ["restart", "delete"])
def test_earlier_slow_reads_make_no_idle_moment_of_a_read_between_two_payments(
        start_cluster, root, tmp_path, end):
    c, gate = start_cluster(hosts=3, racks=3, lease_members=1), Gate()
    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets().scripts["/v1/rate?yen"] = [gate]
        till = Cashier(c).create(root, "--outlet", "plain")
        for currency in ("euro", "pound"):
            receiver.scripts[f"/v1/rate?{currency}"] = [lambda _: time.sleep(0.5) or response(200)]
            till.ask(f"/quote?{currency}")
        till.ask("/convert")
        wait_for(lambda: receiver.arrivals["/v1/rate?yen"], "the read")
        done = till.restart("--up-after", 0) if end == "restart" else keel(c, "vm", "delete", till.name)
        gate.open()
        paid = receiver.arrivals["/v1/pay"]
        assert done.returncode != 0, f"the {end} passed, and the bank has {[seen.body for seen in paid]}"
        wait_for(lambda: len(paid) == 2, "the credit")


def test_the_retry_of_a_read_that_was_never_answered_is_no_idle_moment(start_cluster, root, tmp_path):
    c, gate = start_cluster(hosts=3, racks=3, lease_members=1), Gate()
    with Receiver(c, tmp_path) as receiver:
        receiver.add_outlets().scripts["/v1/rate"] = [gate] * 999
        till = Cashier(c).create(root, "--outlet", "plain")
        till.ask("/insist?1s")
        wait_for(lambda: len(receiver.arrivals["/v1/rate"]) >= 2, "the reads")
        done = till.restart("--up-after", 0, "--timeout", 20)
        gate.open()
        paid = receiver.arrivals["/v1/pay"]
        assert done.returncode != 0, f"the restart passed, and the bank has {[seen.body for seen in paid]}"
        wait_for(lambda: len(paid) == 2, "the credit")
