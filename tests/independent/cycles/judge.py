"""Holds a record against calls.md and gateway.md in docs/guide. Each check yields what it finds wrong."""

import hashlib
from collections import Counter
from collections.abc import Iterator
from itertools import islice

from independent.cycles.record import VMS, Record

PIECE = 1000


def digest_of_load(run: str, size: int) -> str:
    pieces = (run + str(at).rjust(PIECE - len(run)) for at in range(0, size, PIECE))
    return hashlib.sha256("".join(pieces).encode()).hexdigest()


class Judge:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.routes = {parcel.reference: parcel.route for parcel in record.parcels}
        self.names = {(run.reference, run.hop): run.name for run in record.runs}

    def verdict(self) -> list[str]:
        checks = [self.went_on, self.ran_once, self.answers]
        return [f"{check.__name__}: {line}" for check in checks for line in islice(check(), 10)]

    def runs_of(self, reference: str) -> tuple[str, ...]:
        return tuple(self.names.get((reference, hop), "") for hop in range(len(self.routes[reference])))

    def went_on(self) -> Iterator[str]:
        """Through each fault, new parcels came back to each VM. None stopped on its way, awaited or not."""
        yield from filter(None, [self.record.stuck, *self.record.unsettled])
        firsts = {one.parcel: one for one in reversed(self.record.answers)}
        for spell in self.record.spells:
            routes = {one.parcel.route for one in firsts.values()
                      if spell.start < one.sent and one.answered < spell.end}
            for vm in set(VMS) - {first for first, *rest in routes if first in rest}:
                yield f"nothing came back to {vm} in {spell}"
        for parcel in self.record.parcels:
            runs = self.runs_of(parcel.reference)
            if any(runs) and not all(runs):
                yield f"{parcel} had only the runs {runs}"
            if parcel.keyed and parcel not in firsts:
                yield f"{parcel} was never answered"

    def ran_once(self) -> Iterator[str]:
        """No request and no call ran twice, at another VM, for another caller, or unasked."""
        for step, count in Counter((run.reference, run.hop) for run in self.record.runs).items():
            if count > 1:
                yield f"{step} ran {count} times"
        for run in self.record.runs:
            if ("", *self.routes.get(run.reference, ()))[run.hop:][:2] != (run.caller, run.vm):
                yield f"nobody asked for {run}"

    def answers(self) -> Iterator[str]:
        """Each answer, and each to a repeat, is the whole response of the runs that the disks have."""
        for one in self.record.answers:
            runs = self.runs_of(one.parcel.reference)
            if (one.status, one.runs, one.digest) != (200, runs, digest_of_load(runs[-1], one.parcel.size)):
                yield f"{one} is not what {runs} gave"
