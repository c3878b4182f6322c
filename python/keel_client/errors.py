"""Errors, grouped by what the caller may conclude from them."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Request:
    """One request to an inbox, with all that a repeat needs. Its number is 0 until it is first sent.

    `key` is its name in the journal, if there is one.
    """

    number: int
    body: bytes
    key: str | None = None
    vm_id: str | None = field(default=None, compare=False)  # Of the VM that it was numbered for.
    vm: str | None = field(default=None, compare=False)
    client: str | None = field(default=None, compare=False)  # Its number means nothing under another name.


class KeelError(Exception):
    request: Request | None = None  # Set for a request that an inbox had taken.


class Refused(KeelError):
    """No attempt took effect, and none will."""


class Invalid(Refused):
    """The request, an argument or the profile is malformed."""


class Forbidden(Refused):
    """The certificate does not allow it, or one side does not trust the other's."""


class NotFound(Refused):
    """There is no such VM, host or route."""


class TooLarge(Refused):
    """It is past a limit."""


class Busy(Refused):
    """The inbox or the cluster stayed full until the timeout."""


class Unavailable(Refused):
    """Until the timeout, no host could be reached or none had a quorum."""


class OutcomeUnknown(KeelError):
    """It may have taken effect, or may yet. Only the same request, sent again, can tell."""


class Conflict(KeelError):
    """The number or key belongs to another body, or the request contradicts the VM's state."""


class Abandoned(Conflict):
    """The guest may have taken the request, and it or its VM ended without a reply. It is never run again."""


class TooOld(KeelError):
    """The VM no longer remembers whether this number ran, and will not run it again."""


class JournalError(KeelError):
    """The journal cannot be used. What it had recorded is still there for the next process."""
