"""An answer of the HTTP API."""

import http.client
import io
import json
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from keel_client import errors

ERRORS: dict[int, type[errors.KeelError]] = {
    400: errors.Invalid, 403: errors.Forbidden, 404: errors.NotFound, 409: errors.Conflict,
    410: errors.TooOld, 413: errors.TooLarge, 428: errors.Invalid, 429: errors.Busy, 431: errors.TooLarge,
    503: errors.Unavailable,
}
VM_REPLACED = "the VM that it was sent to was deleted, and may have run it"


@dataclass
class Response:
    status: int
    head: bytes  # The header lines. Parsing all of them would take longer than the rest of a request.
    body: bytes = b""
    in_doubt: bool = False  # Another attempt at the same request may have taken effect.
    numbered: bool = True  # It is an inbox's, whose conflict holds for every attempt.

    @cached_property
    def headers(self) -> http.client.HTTPMessage:
        return http.client.parse_headers(io.BytesIO(self.head))

    def header(self, name: str) -> str | None:
        _, found, rest = (b"\r\n" + self.head.lower()).partition(b"\r\n%b:" % name.lower().encode())
        return self.head[-len(rest):].partition(b"\r\n")[0].strip().decode("latin-1") if found else None

    def json(self) -> Any:
        return json.loads(self.check().body)

    def reason(self) -> str | None:
        """What tells an error from others of its status, if anything."""
        try:
            return str(json.loads(self.body)["reason"])
        except (ValueError, KeyError, TypeError):
            return None

    def is_from_other_vm(self) -> bool:
        return self.status == 404 and self.reason() == "other_vm"

    def check(self) -> "Response":
        """Raises the error that the status stands for, if any."""
        if self.status >= 300:
            raise self.error()
        return self

    def error(self) -> errors.KeelError:
        try:
            body = json.loads(self.body)
            message, code = str(body["message"]), body.get("error")
        except (ValueError, KeyError, TypeError):
            message, code = f"HTTP status {self.status}", None
        if code == "abandoned":
            return errors.Abandoned(message)
        error = ERRORS.get(self.status, errors.OutcomeUnknown)(message)
        if self.in_doubt and self.numbered and self.is_from_other_vm():
            return errors.Abandoned(VM_REPLACED)
        if self.in_doubt and not self.numbered and self.status == 409:
            # The VM has committed a restart's failure, whichever attempt brought it.
            return error if self.reason() == "keeps_old_program" else doubtful(error)
        return considering(self.in_doubt, error)


def doubtful(error: errors.KeelError) -> errors.KeelError:
    return errors.OutcomeUnknown(f"{error}; but an earlier attempt may have taken effect")


def considering(in_doubt: bool, error: errors.KeelError) -> errors.KeelError:
    """A refusal speaks only for its own attempt, so it cannot settle one that went unanswered."""
    if in_doubt and isinstance(error, errors.Refused):
        return doubtful(error)
    return error
