"""Holds a record against docs/guide/calls.md and docs/guide/gateway.md. Each check yields what it
finds wrong."""

import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import TypeVar

from independent.payments.payers import UNDECIDED
from independent.payments.record import KEYED, PLAIN, VMS, Arrival, Entry, Record, Row, Try

PASSED_ON, PAID, KEY_MISMATCH, IN_DOUBT = 200, 201, 422, 504

T = TypeVar("T", Try, Entry, Row, Arrival)


def by_reference(items: Iterable[T]) -> dict[str, list[T]]:
    groups: dict[str, list[T]] = defaultdict(list)
    for item in items:
        groups[item.reference].append(item)
    return dict(groups)


class Judge:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.tries = by_reference(record.tries)
        self.hops = by_reference(sorted(record.entries, key=lambda entry: len(entry.marks)))
        self.rows = by_reference(record.rows)

    def verdict(self) -> list[str]:
        checks = [self.answers, self.run_once, self.paid_once, self.sent_once, self.doubts_listed,
                  self.doubts_caused]
        return [f"{check.__name__}: {line}" for check in checks for line in islice(check(), 10)]

    def answers(self) -> Iterator[str]:
        """Every payment is answered, always with the line that its VM has on its disk."""
        if self.record.stuck:
            yield self.record.stuck
        for reference, tries in self.tries.items():
            if all(one.status != PASSED_ON for one in tries):
                yield f"{reference} was never answered"
            for one in tries:
                if one.status not in (*UNDECIDED, KEY_MISMATCH if one.altered else PASSED_ON):
                    yield f"a wrong status: {one}"
                elif one.status == PASSED_ON:
                    if [Entry(one.route[0], **json.loads(one.body))] != self.hops.get(reference, [])[:1]:
                        yield f"{one} is not what was booked: {self.hops.get(reference)}"

    def run_once(self) -> Iterator[str]:
        """Each request and each call between VMs ran once, and caller and callee agree on it."""
        for vm in VMS:
            steps = sorted(entry.step for entry in self.record.entries if entry.vm == vm)
            if steps != list(range(1, len(steps) + 1)):
                yield f"the steps on {vm}'s disk have a gap or a repeat"
        for reference in self.hops.keys() - self.tries.keys():
            yield f"no client asked for {self.hops[reference]}"
        for reference, tries in self.tries.items():
            vms, hops = tries[0].route[:-1], self.hops.get(reference, [])
            if [(hop.caller, hop.vm) for hop in hops] != list(zip(("", *vms), vms)):
                yield f"{reference} should have run once in each of {vms}: {hops}"
            for caller, callee in zip(hops, hops[1:]):
                told = (callee.marks.rpartition("/")[0], PASSED_ON, callee.id)
                if (caller.marks, caller.status, caller.id) != told:
                    yield f"{caller} disagrees with its callee's {callee}"

    def paid_once(self) -> Iterator[str]:
        """The banks have each payment once, as its guest remembers it. One in doubt may be missing."""
        for reference in self.rows.keys() - self.hops.keys():
            yield f"no guest remembers {self.rows[reference]}"
        for reference in self.hops.keys() & self.tries.keys():
            last, rows = self.hops[reference][-1], self.rows.get(reference, [])
            if last.status == IN_DOUBT and not rows:
                continue
            number = rows[0].id if last.status == IN_DOUBT else last.id
            due = Row(self.tries[reference][0].route[-1], number, reference, last.marks, last.step)
            if rows != [due] or last.status not in (PAID, IN_DOUBT):
                yield f"for {last} the banks have {rows}"

    def sent_once(self) -> Iterator[str]:
        """No call reached the bank without keys twice. At the other, a resend has the same key and bytes."""
        arrived = by_reference(self.record.arrivals)
        for reference in self.rows.keys() - arrived.keys():
            yield f"{reference} was paid, but its arrival was not recorded"
        owners: dict[str, str] = {}
        for reference, arrivals in arrived.items():
            first = arrivals[0]
            if len(arrivals if first.bank == PLAIN else set(arrivals)) > 1:
                yield f"sent again, with no key or not the same: {arrivals}"
            owner = first.key and owners.setdefault(first.key, reference)
            if first.bank == KEYED and owner != reference:
                yield f"{first} has no key of its own"

    def in_doubt(self) -> list[Entry]:
        return [entry for entry in self.record.entries if entry.status == IN_DOUBT]

    def doubts_listed(self) -> Iterator[str]:
        """`keel vm calls` lists just the calls whose guests were told that they are in doubt."""
        told = {(entry.vm, entry.reference) for entry in self.in_doubt()}
        for call in told.symmetric_difference(self.record.listed):
            yield f"{call} is in doubt only for {'its guest' if call in told else 'the operator'}"

    def doubts_caused(self) -> Iterator[str]:
        """A busy machine can freeze a host or cause a failover unasked, even in a planned move."""
        for entry in self.in_doubt():
            if not (tries := self.tries.get(entry.reference)):
                continue
            start = tries[0].sent
            end = next((one for one in tries if one.status == PASSED_ON), tries[-1]).answered
            met = {fault.harm for fault in self.record.faults if fault.start < end and start < fault.end}
            failovers = [(began, ended) for vm, began, ended in self.record.failovers if vm == entry.vm]
            if any(began < end and start < ended for began, ended in failovers + self.record.stalls):
                met.add("failure")
            if entry.marks.count("/") < len(tries[0].route) - 1:
                yield f"a call to a VM is in doubt: {entry}"
            elif "power cut" not in met and not ("failure" in met and tries[0].route[-1] == PLAIN):
                yield f"{entry} is in doubt, though from {start:.3f} to {end:.3f} it met only {sorted(met)}"
