"""The example's bank, by which other tests judge Keel."""

import http.client
import json
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import wait_for
from harness.https_bank import HttpsBank


def send(bank, reference, key, amount=5, token=None):
    connection = http.client.HTTPSConnection(bank.address, bank.port,
                                             context=ssl.create_default_context(cafile=bank.ca))
    payment = {"reference": reference, "to": "bob", "amount": amount}
    connection.request("POST", "/v1/payments", json.dumps(payment),
                       {"Authorization": f"Bearer {token or bank.token}", "Idempotency-Key": key})
    return closing(connection)


def pay(bank, *arguments, **options):
    with send(bank, *arguments, **options) as connection:
        response = connection.getresponse()
        return response.status, response.read()


def test_a_key_pays_once_through_races_and_a_crash(tmp_path):
    with HttpsBank.start(tmp_path / "bank") as bank, ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(lambda _: pay(bank, "raced", "k1"), range(12)))
        assert {status for status, _ in answers} <= {201, 409}
        assert len({body for status, body in answers if status == 201}) == 1
        assert pay(bank, "raced", "k1", amount=6)[0] == 422
        assert pay(bank, "stranger", "k2", token="wrong")[0] == 401
        assert pay(bank, "negative", "k3", amount=-1)[0] == 400

        bank.set(delay_ms=600_000)
        with send(bank, "unanswered", "k4"):
            wait_for(lambda: "unanswered" in bank.paid(), "the payment")
            bank.kill()
        bank.set(refusal=429)
        bank.serve()
        assert pay(bank, "unanswered", "k4")[0] == 429
        bank.set()
        assert pay(bank, "unanswered", "k4")[0] == 201
        assert bank.paid() == {"raced": 1, "unanswered": 1}
        assert [key for key, _ in bank.arrivals()] == ["k1"] * 13 + ["k2", "k3"] + ["k4"] * 3


def test_without_keys_each_arrival_pays(tmp_path):
    with HttpsBank.start(tmp_path / "bank", keys=False) as bank:
        assert [pay(bank, "twice", "k")[0] for _ in range(2)] == [201, 201]
        assert bank.paid() == {"twice": 2}
