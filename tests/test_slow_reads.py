"""A read between two payments is no long poll merely because its bank is slow."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_languages import GO, output
from test_restart import REFUSED, keel

CHANGER = """package main

import ("io"; "net/http"; "os"; "strings"; "time")

func call(method, path, body string) int {
    request, _ := http.NewRequest(method, os.Getenv("KEEL_OUTLET_URL")+"/plain"+path, strings.NewReader(body))
    response, err := http.DefaultClient.Do(request)
    if err != nil { panic(err) }
    io.Copy(io.Discard, response.Body)
    response.Body.Close()
    return response.StatusCode
}

func main() {
    http.HandleFunc("/quote", func(_ http.ResponseWriter, r *http.Request) {
        call("GET", "/rate?"+r.URL.RawQuery, "")
    })
    http.HandleFunc("/convert", func(http.ResponseWriter, *http.Request) {
        go func() {
            call("POST", "/pay", "debit")
            for call("GET", "/rate?yen", "") >= 500 {}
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
    http.HandleFunc("/both", func(http.ResponseWriter, *http.Request) {
        go func() {
            rate := make(chan int)
            go func() { rate <- call("GET", "/rate?yen", "") }()
            call("POST", "/pay", "debit")
            <-rate
            call("POST", "/pay", "credit")
        }()
    })
    http.HandleFunc("/subscribe", func(http.ResponseWriter, *http.Request) {
        go func() { for { call("GET", "/news", "") } }()
    })
    http.HandleFunc("/pay", func(_ http.ResponseWriter, r *http.Request) {
        call("POST", "/pay", "fee")
        work, _ := time.ParseDuration(r.URL.RawQuery)
        for began := time.Now(); time.Since(began) < work; {}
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


@pytest.fixture
def bank(steady_cluster, tmp_path):
    with Receiver(steady_cluster, tmp_path) as receiver:
        yield receiver.add_outlets()


@pytest.fixture
def changer(bank, root):
    return Cashier(bank.cluster).create(root, "--outlet", "plain")


def check_that_it_is_spared_until(gate, changer, bank):
    assert changer.refusal() == "swaps_owed"
    assert keel(changer.c, "vm", "delete", changer.name).returncode == REFUSED
    gate.open()
    wait_for(lambda: len(bank.arrivals["/v1/pay"]) == 2, "the credit")


def test_nor_is_the_retry_of_one_that_failed_slowly(changer, bank):
    bank.scripts["/v1/rate?yen"] = [lambda _: time.sleep(1) or response(504), gate := Gate()]
    changer.ask("/convert")
    wait_for(lambda: len(bank.arrivals["/v1/rate?yen"]) == 2, "the retry")
    check_that_it_is_spared_until(gate, changer, bank)


def test_nor_one_that_another_client_had_answered_during_the_debit(changer, bank):
    quoted, debited, gate = Gate(), Gate(), Gate()
    bank.scripts.update({"/v1/rate?yen": [quoted, gate], "/v1/pay": [debited]})
    with ThreadPoolExecutor() as pool:
        pool.submit(changer.ask, "/quote?yen")
        wait_for(lambda: bank.arrivals["/v1/rate?yen"], "the quote")
        time.sleep(0.5)
        changer.ask("/convert")
        wait_for(lambda: bank.arrivals["/v1/pay"], "the debit")
        quoted.open()
    debited.open()
    wait_for(lambda: len(bank.arrivals["/v1/rate?yen"]) == 2, "the transfer's read")
    check_that_it_is_spared_until(gate, changer, bank)


def test_nor_one_that_was_sent_beside_the_debit(changer, bank):
    bank.scripts["/v1/rate?yen"] = [gate := Gate()]
    changer.ask("/both")
    wait_for(lambda: bank.arrivals["/v1/pay"] and bank.arrivals["/v1/rate?yen"], "both")
    check_that_it_is_spared_until(gate, changer, bank)


@pytest.mark.parametrize("items", [1, 2])
def test_news_that_comes_while_a_handler_works_keeps_nothing_owed(changer, bank, items):
    news = Gate()
    bank.scripts["/v1/news"] = [news] * items + [Gate()]
    bank.scripts["/v1/pay"] = [lambda _: threading.Timer(0.3, news.open).start() or response()]
    changer.ask("/subscribe")
    wait_for(lambda: bank.arrivals["/v1/news"], "the poll")
    for work in ("2s", "0s", "0s"):
        changer.ask(f"/pay?{work}")
    wait_for(lambda: len(bank.arrivals["/v1/news"]) > items, "the last poll")
    assert changer.restart().returncode == 0
