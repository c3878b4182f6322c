"""What the clients, the programs and the operator saw, as plain data."""

from dataclasses import dataclass, field

VMS = ["east", "west", "north"]
PLACES = 4  # Each VM's concurrency. It has more clients, so calls find every place held.
LARGE = 1_000_000  # Nearly the most that a response may have.
PATIENCE_S = 120  # For a state that must come. No check rests on how soon.


@dataclass(frozen=True)
class Parcel:
    reference: str
    route: tuple[str, ...]  # The client asks the first, and each calls the next.
    size: int  # Of the response's load.
    work_ms: int  # Before the first call.
    keyed: bool  # One without a key is sent only once.


@dataclass(frozen=True)
class Answer:
    parcel: Parcel
    sent: float
    answered: float
    status: int
    runs: tuple[str, ...]  # The words of its first line.
    digest: str  # Of the rest.


@dataclass(frozen=True)
class Run:
    """A line of a program's book. It names each run at random."""
    vm: str
    name: str
    reference: str
    hop: int
    caller: str


@dataclass(frozen=True)
class Spell:
    """A time in which every VM had to serve."""
    fault: str
    start: float
    end: float


@dataclass
class Record:
    parcels: list[Parcel] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    runs: list[Run] = field(default_factory=list)
    spells: list[Spell] = field(default_factory=list)
    unsettled: list[str] = field(default_factory=list)  # What the VMs still had open at the end.
    stuck: str = ""
