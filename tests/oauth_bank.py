"""A bank with idempotency keys that demands OAuth. The server side of oauthlib judges the token requests."""

import base64
import json
import threading
import time
from collections import Counter
from types import SimpleNamespace
from urllib.parse import unquote_plus

from oauthlib.oauth2 import BackendApplicationServer, RequestValidator

from https_receiver import Receiver, response

SECRET = "open+sesame:0123/456789"
KEYS = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400\n'


class Validator(RequestValidator):
    def __init__(self, bank):
        self.bank = bank

    def authenticate_client(self, request):
        if basic := request.headers.get("Authorization"):
            name, secret = map(unquote_plus, base64.b64decode(basic.split()[1]).decode().split(":", 1))
        else:
            name, secret = request.client_id, request.headers.get("Certificate")
        request.client = SimpleNamespace(client_id=name)
        return secret is not None and self.bank.clients.get(name) == secret

    def validate_grant_type(self, client_id, grant_type, client, request):
        return True

    def get_default_scopes(self, client_id, request):
        return ["pay"]

    def validate_scopes(self, client_id, scopes, client, request):
        return set(scopes) <= {"pay", "read"}

    def save_bearer_token(self, token, request):
        self.bank.tokens[token["access_token"]] = (request.client_id, time.monotonic() + token["expires_in"])


class OauthBank(Receiver):
    """Any path without a script takes payments, and /v1/token gives tokens."""

    def __init__(self, cluster, folder):
        self.clients = {"keel": SECRET}  # The proof of each: a secret, or the name in its certificate.
        self.tokens, self.token_life, self.delay, self.is_down = {}, 3600, 0, False
        self.paid, self.refused, self.keys, self.lock = Counter(), 0, set(), threading.Lock()
        self.oauth = BackendApplicationServer(Validator(self), token_expires_in=lambda _: self.token_life)
        super().__init__(cluster, folder)
        self.token_url = f"https://{self.ip}:{self.server_address[1]}/v1/token"
        self.token_requests = self.arrivals["/v1/token"]
        (folder / "secret").write_text(f"\ufeff{SECRET}\r\n")

    def unscripted(self, request):
        return self.give_token(request) if request.path == "/v1/token" else self.pay(request)

    def give_token(self, request):
        headers = dict(request.headers) | ({"Certificate": request.subject} if request.subject else {})
        _, body, status = self.oauth.create_token_response(self.token_url, request.method,
                                                           request.body.decode(), headers)
        return response(status, body.encode(), "Content-Type: application/json")

    def pay(self, request):
        """Each client has keys of its own."""
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        client, expiry = self.tokens.get(token, (None, 0))
        if self.is_down:
            return response(503, b"maintenance")
        with self.lock:
            if expiry < time.monotonic():
                self.refused += 1
                return response(401, b"", 'WWW-Authenticate: Bearer error="invalid_token"')
            key = request.headers.get("Idempotency-Key")
            if key is None or (client, key) not in self.keys:
                self.keys.add((client, key))
                self.paid[request.body.decode()] += 1
        time.sleep(self.delay)
        return response()

    def outlet(self, name, more=KEYS):
        """For a program that gets its own tokens."""
        return self.table(name).split("headers =")[0] + more + "\n"

    def oauth_outlet(self, name, more=KEYS, **settings):
        settings = {"token_url": self.token_url, "client_id": "keel", "secret_file": f"{self.folder}/secret",
                    "scope": "pay read"} | settings
        oauth = ", ".join(f"{key} = {json.dumps(value)}" for key, value in settings.items() if value)
        return self.outlet(name, f"oauth = {{ {oauth} }}\n{more}")
