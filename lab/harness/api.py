"""keel_client, in the form that tests want: chosen hosts, any status, and a timeout as a TimeoutError."""

import ssl
from http import HTTPStatus
from pathlib import Path
from typing import Any

from keel_client import Client, KeelError, Profile, Response

__all__ = ["Api", "Response", "tls_context"]


def tls_context(folder: Path) -> ssl.SSLContext:
    """For the certificate that `keel init` or `keel cert issue` wrote to this folder."""
    return Profile.load(folder / "profile.toml").tls


class Api:
    def __init__(self, addresses: list[str], context: ssl.SSLContext, patience: float) -> None:
        """`patience` is how many seconds a host may be silent before the next is asked."""
        self.client = Client(Profile(addresses, context))
        self.patience = patience

    def close(self) -> None:
        self.client.close()

    def once(self, method: str, target: str, body: bytes = b"") -> Response:
        return self.plainly(method, target, body, timeout=self.patience, repeat=False)

    def plainly(self, method: str, target: str, body: bytes, **options: Any) -> Response:
        """Like a plain HTTP caller, it names a VM's id only when it is told to."""
        response = self.client.call(method, target, body, vm_id="", **options)
        if response.status != HTTPStatus.PRECONDITION_REQUIRED:
            return response
        vm_id = self.client.call("GET", target.partition("/inbox/")[0] + "/id", **options).json()["id"]
        return self.client.call(method, target, body, vm_id=vm_id, **options)

    def call(self, method: str, target: str, body: bytes = b"", timeout: float = 30) -> Response:
        """Repeats the request until some host gives an answer that is final. A timeout of 0 is one try."""
        try:
            if timeout > 0:
                return self.plainly(method, target, body, timeout=timeout, patience=self.patience)
            if (response := self.once(method, target, body)).status in (429, 503, 504):
                raise response.error()
            return response
        except KeelError as error:
            raise TimeoutError(f"{method} {target}: {error}") from error
