"""A small client of the HTTP API that moves on to another host when one is silent."""

import http.client
import ssl
import time
from dataclasses import dataclass
from pathlib import Path

RETRY_STATUSES = (429, 503, 504)


@dataclass
class Response:
    status: int
    body: bytes
    headers: http.client.HTTPMessage


def tls_context(folder: Path) -> ssl.SSLContext:
    """For the certificate that `keel init` or `keel cert issue` wrote to this folder."""
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    return context


class Api:
    """Keeps one connection open. For one thread."""

    def __init__(self, addresses: list[str], context: ssl.SSLContext, patience: float) -> None:
        """`patience` is how many seconds a host may be silent before the next is asked."""
        self.connections = [
            http.client.HTTPSConnection(address, context=context, timeout=patience) for address in addresses
        ]

    def close(self) -> None:
        self.connections[0].close()

    def once(self, method: str, target: str, body: bytes = b"") -> Response:
        connection = self.connections[0]
        connection.request(method, target, body)
        response = connection.getresponse()
        return Response(response.status, response.read(), response.headers)

    def call(self, method: str, target: str, body: bytes = b"", timeout: float = 30) -> Response:
        """Repeats the request until some host gives an answer that is final."""
        deadline = time.monotonic() + timeout
        while True:
            try:
                response = self.once(method, target, body)
                if response.status not in RETRY_STATUSES:
                    return response
                problem = repr(response.body)
            except (OSError, http.client.HTTPException) as error:
                problem = repr(error)
            self.close()
            self.connections.append(self.connections.pop(0))
            if time.monotonic() > deadline:
                raise TimeoutError(f"{method} {target}: {problem}")
            time.sleep(0.02)
