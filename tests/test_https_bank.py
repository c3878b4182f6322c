"""The example's bank, by which other tests judge Keel."""

import base64
import http.client
import json
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import wait_for
from harness.https_bank import HttpsBank


def connect(bank):
    return http.client.HTTPSConnection(bank.address, bank.port,
                                       context=ssl.create_default_context(cafile=bank.ca))


def send(bank, reference, key, amount=5, token=None):
    connection = connect(bank)
    payment = {"reference": reference, "to": "bob", "amount": amount}
    connection.request("POST", "/v1/payments", json.dumps(payment),
                       {"Authorization": f"Bearer {token or bank.secret}", "Idempotency-Key": key})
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


def test_with_oauth_only_a_token_pays_and_only_until_it_expires(tmp_path):
    def ask_for_token(secret, form="grant_type=client_credentials&scope=payments"):
        credentials = base64.b64encode(f"clearing-house:{secret}".encode()).decode()
        with closing(connect(bank)) as connection:
            connection.request("POST", "/oauth/token", form, {"Authorization": f"Basic {credentials}"})
            return json.load(connection.getresponse())

    with HttpsBank.start(tmp_path / "bank", token_s=3600) as bank:
        assert ask_for_token("wrong") == {"error": "invalid_client"}
        assert ask_for_token(bank.secret, "grant_type=password") == {"error": "unsupported_grant_type"}
        assert ask_for_token(bank.secret, "grant_type=client_credentials") == {"error": "invalid_scope"}
        token = ask_for_token(bank.secret)["access_token"]
        assert [pay(bank, "first", "k1", token=one)[0] for one in (bank.secret, token)] == [401, 201]
        bank.sql("update tokens set expires = expires - interval '3600 s'")
        assert (pay(bank, "late", "k2", token=token)[0], bank.expired_tokens()) == (401, 1)
        assert bank.paid() == {"first": 1}


def test_without_keys_each_arrival_pays(tmp_path):
    with HttpsBank.start(tmp_path / "bank", keys=False) as bank:
        assert [pay(bank, "twice", "k")[0] for _ in range(2)] == [201, 201]
        assert bank.paid() == {"twice": 2}
