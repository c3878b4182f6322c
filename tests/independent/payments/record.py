"""What the clients, the guests and the banks saw, as plain data."""

from dataclasses import dataclass, field
from typing import Literal

VMS = ["a", "b", "c"]
KEYED, PLAIN = "keyed", "plain"  # The banks, with idempotency keys and without.

Route = tuple[str, ...]  # The VMs that a payment goes through, and then its bank.
Harm = Literal["planned", "failure", "power cut"]


@dataclass(frozen=True)
class Try:
    reference: str
    route: Route
    altered: bool  # It has an answered payment's key, and another body.
    sent: float
    answered: float
    status: int  # 0 if no response came.
    body: bytes


@dataclass(frozen=True)
class Entry:
    """A line of a guest's book."""
    vm: str
    reference: str
    step: int
    caller: str
    marks: str
    status: int  # Of the call that the guest made.
    id: int  # The bank's, or 0 if the guest was told none.


@dataclass(frozen=True)
class Row:
    """Of a bank's table of payments."""
    bank: str
    id: int
    reference: str
    marks: str
    step: int


@dataclass(frozen=True)
class Arrival:
    bank: str
    reference: str
    key: str | None
    body: bytes


@dataclass(frozen=True)
class Fault:
    name: str
    harm: Harm
    start: float
    end: float


@dataclass
class Record:
    tries: list[Try] = field(default_factory=list)
    entries: list[Entry] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    arrivals: list[Arrival] = field(default_factory=list)
    listed: list[tuple[str, str]] = field(default_factory=list)  # The VM and reference of each call in doubt.
    faults: list[Fault] = field(default_factory=list)
    failovers: list[tuple[str, float, float]] = field(default_factory=list)  # The VM, its claim, its resume.
    stalls: list[tuple[float, float]] = field(default_factory=list)  # When a host stood still for seconds.
    stuck: str = ""
