"""What the clients, the bank and the guests saw, as plain data."""

from dataclasses import dataclass, field

TUNNELLED, ROUTED = VMS = ["tunnelled", "routed"]


@dataclass(frozen=True)
class Order:
    vm: str
    client: str
    number: int
    digest: str  # Of its filling.
    answer: str  # Empty if none came.


@dataclass(frozen=True)
class Payment:
    """A line that the bank read."""
    connection: int
    client: str
    number: int
    digest: str
    step: int
    mark: str
    receipt: str


@dataclass
class Record:
    orders: list[Order] = field(default_factory=list)
    payments: list[Payment] = field(default_factory=list)  # In the order of their arrival.
    booked: list[str] = field(default_factory=list)  # The lines on the guests' disks.
    breaks: list[str] = field(default_factory=list)  # Connections that failed, and waits that never ended.
