"""What the clients, the programs, the banks and the operator saw, as plain data.

A transfer's reference is its client's. Its legs add .0 and .1 to that, and a leg's reference is also its key.
A run is one execution of a request by a program, which names it at random.
"""

from dataclasses import dataclass, field

# The first reconciles, the second is in Python, and both call the third.
GO, PYTHON, LEDGER = VMS = ["go", "python", "ledger"]
KEYED, PLAIN, SWAPS = "keyed", "plain", "default"  # The banks: with keys, without, and Keel's own.
PATIENCE_S = 120  # For a state that must come. No check rests on how soon.
BUSY = 429  # The one refusal of the banks and the ledger.


@dataclass(frozen=True)
class Order:
    request: str  # The client's key. A transfer that is ordered again has a new one.
    reference: str
    amount: int
    legs: tuple[str, ...]  # Each is an outlet, or "ledger>OUTLET".
    patience_ms: int  # The program's first timeout.


@dataclass(frozen=True)
class Answer:
    """A final one, to a client."""
    vm: str
    order: Order
    sent: float
    answered: float
    status: int
    error: str  # Keel's own.
    text: str  # The run, if the program wrote it.


@dataclass(frozen=True)
class Line:
    """Of a program's book.

    started: a new program. began: a run, whose text is its request. told: a response to one of its legs.
    answered: its end. owed: an entry of the owed list, whose text is the outcome. read: an entry that
    holds nothing up.
    """
    vm: str
    kind: str
    run: str = ""
    reference: str = ""
    status: int = 0
    error: str = ""
    text: str = ""


@dataclass(frozen=True)
class Arrival:
    """A leg at its receiver, and the receiver's own answer, which its proxy may then have lost."""
    outlet: str
    reference: str
    run: str
    paid: bool  # By this arrival.
    status: int  # 0 if the proxy kept it from the bank.
    receipt: str
    sent: str = ""  # Its key and body.


@dataclass(frozen=True)
class Ending:
    """A time in which a VM's program was made to end."""
    vm: str
    rough: bool  # By a crash, or a restart that waits for nothing.
    start: float
    end: float


@dataclass
class Record:
    answers: list[Answer] = field(default_factory=list)
    lines: list[Line] = field(default_factory=list)
    arrivals: list[Arrival] = field(default_factory=list)
    owed: list[Line] = field(default_factory=list)  # From `keel vm swaps`, with those that had been read.
    holds: list[tuple[str, int]] = field(default_factory=list)  # A VM with an owed list, and its lines then.
    doubts: list[str] = field(default_factory=list)  # From `keel vm calls`.
    not_sent: list[str] = field(default_factory=list)  # Those that the operator resolved so.
    endings: list[Ending] = field(default_factory=list)
    restarted: list[str] = field(default_factory=list)  # By a plain restart that exited with 0.
    stuck: str = ""
