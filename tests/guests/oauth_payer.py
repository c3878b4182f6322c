"""Pays what each request names, with requests-oauthlib and the retries that any such client has."""

import os
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import requests
from oauthlib.oauth2 import BackendApplicationClient, OAuth2Error, TokenExpiredError
from requests_oauthlib import OAuth2Session

BANK = os.environ["KEEL_OUTLET_URL"] + "/bank"
TIMEOUT_S = 1
sessions = []  # Those that no request is using.


def pay(session, reference):
    needs_token = not session.authorized
    while True:
        try:
            if needs_token:
                session.fetch_token(BANK + "/token", client_secret=os.environ["SECRET"], timeout=TIMEOUT_S)
                needs_token = False
            status = session.post(BANK + "/pay", data=reference, headers={"Idempotency-Key": reference},
                                  timeout=TIMEOUT_S).status_code
            if status < 500 and status != 401:
                return status
            needs_token = status == 401
        except TokenExpiredError:
            needs_token = True
        except (requests.RequestException, OAuth2Error):
            time.sleep(0.1)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        try:
            session = sessions.pop()
        except IndexError:
            session = OAuth2Session(client=BackendApplicationClient("keel"))
        status = pay(session, self.rfile.read(int(self.headers["Content-Length"])))
        sessions.append(session)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


ThreadingHTTPServer(("", 8080), Handler).serve_forever()
