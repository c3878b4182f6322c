"""Holds a record against calls.md, restarts.md, ending.md and gateway.md in docs/guide, and docs/python.md.
Each check yields what it finds wrong."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import dropwhile, islice

from independent.transfers.record import BUSY, KEYED, LEDGER, PLAIN, PYTHON, SWAPS, Arrival, Line, Record

FINISH_S, GRACE_S = 5, 30  # What a plain restart gives a program, before SIGTERM and after it.
KEPT_RESPONSES = 1024
CUT_OFF = ("abandoned", "no-response")


class Judge:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.lines: dict[str, list[Line]] = defaultdict(list)
        for line in record.lines:
            self.lines[line.kind].append(line)
        self.began = {line.run: line for line in self.lines["began"]}
        self.answered = {line.run: line for line in self.lines["answered"]}
        entries = [(line.reference.rpartition("/")[2], line) for line in record.owed + self.lines["owed"]]
        self.outcomes_listed = {(reference, line.text) for reference, line in entries}
        self.owed = {reference for reference, line in entries if line.kind == "owed"}
        self.orders = {one.order.request: one.order for one in record.answers}
        self.outlets: dict[str, str] = {}  # Of each leg that was ordered.
        self.amounts: dict[str, set[int]] = defaultdict(set)
        for order in self.orders.values():
            for index, leg in enumerate(order.legs):
                self.amounts[f"{order.reference}.{index}"].add(order.amount)
                for depth, outlet in enumerate(leg.split(">")):
                    self.outlets[f"{order.reference}.{index}" + ".0" * depth] = outlet
        self.arrivals: dict[str, list[Arrival]] = defaultdict(list)
        for one in [*record.arrivals, *self.at_the_ledger()]:
            self.arrivals[one.reference].append(one)
        self.paid = {leg for leg, those in self.arrivals.items() if any(one.paid for one in those)}

    def at_the_ledger(self) -> Iterator[Arrival]:
        """To its callers it is one more bank, whose receipts are its runs."""
        for run, line in (self.began | self.answered).items():
            if "." in line.reference:
                yield Arrival(line.vm, line.reference, "", run in self.began, line.status, run)

    def verdict(self) -> list[str]:
        checks = [self.answers, self.run_once, self.paid_once, self.sent_once, self.told_the_truth,
                  self.legs_finished, self.booked_or_owed, self.halves_owed, self.held,
                  self.not_all_refused, self.harm_caused]
        return [f"{check.__name__}: {line}" for check in checks for line in islice(check(), 10)]

    def answers(self) -> Iterator[str]:
        """A request always gets one answer, which its VM has on its disk."""
        if self.record.stuck:
            yield self.record.stuck
        first: dict[str, tuple[int, str]] = {}
        for one in self.record.answers:
            request, reference = one.order.request, one.order.reference
            gist = one.status, one.error or one.text
            if first.setdefault(request, gist) != gist:
                yield f"{one} differs from the first answer, {first[request]}"
            due = (Line(one.vm, "began", one.text, reference, text=request),
                   Line(one.vm, "answered", one.text, reference, one.status))
            if one.error not in CUT_OFF and (self.began.get(one.text), self.answered.get(one.text)) != due:
                yield f"{one} is not what was booked"

    def run_once(self) -> Iterator[str]:
        """No request, and no call to a VM, ran twice or unasked."""
        for request, count in Counter(line.text for line in self.lines["began"]).items():
            if count > 1:
                yield f"{request} ran {count} times"
            if request not in self.orders and self.outlets.get(request) != LEDGER:
                yield f"nobody asked for {request}"

    def paid_once(self) -> Iterator[str]:
        """Whoever retries it, a leg is paid once, and only a run that its VM remembers sends it."""
        for reference, arrivals in self.arrivals.items():
            if sum(one.paid for one in arrivals) > 1:
                yield f"paid twice: {arrivals}"
            for one in arrivals:
                sender, transfer = self.began.get(one.run), reference.rpartition(".")[0]
                if one.outlet != self.outlets.get(reference):
                    yield f"nobody ordered {one}"
                elif one.outlet != LEDGER and (not sender or sender.reference != transfer):
                    yield f"no program remembers sending {one}"

    def sent_once(self) -> Iterator[str]:
        """Without keys only a refusal or an operator lets a leg go again. With them it goes unchanged."""
        for reference, arrivals in self.arrivals.items():
            outlet, unrefused = self.outlets.get(reference), sum(one.status != BUSY for one in arrivals)
            if (outlet == PLAIN and unrefused > 1 + self.record.not_sent.count(reference)
                    or outlet == KEYED and len({one.sent for one in arrivals}) > 1
                    or outlet == SWAPS and len({one.run for one in arrivals}) < len(arrivals)):
                yield f"sent again: {arrivals}"

    def may_be_gone(self, told: Line) -> bool:
        """The status is its receiver's and no success, and so many later calls have pushed the rest out."""
        earlier = self.record.lines[:self.record.lines.index(told)]
        transfer = told.reference.rpartition(".")[0]
        since = dropwhile(lambda line: (line.kind, line.reference) != ("began", transfer),
                          (line for line in earlier if line.vm == told.vm))
        statuses = {one.status for one in self.arrivals.get(told.reference, [])}
        return (told.status >= 300 and told.status in statuses
                and len({line.reference for line in since if line.kind == "told"}) > KEPT_RESPONSES)

    def told_the_truth(self) -> Iterator[str]:
        """A program gets its receiver's own whole answer, never a proxy's, or a true error of Keel's."""
        for told, count in Counter(self.lines["told"]).items():
            given = {(one.status, one.receipt) for one in self.arrivals.get(told.reference, [])
                     if one.outlet != SWAPS or one.run == told.run}
            is_true = {"": (told.status, told.text) in given,
                       "already-made": told.reference in self.paid,
                       "response-gone": told.error == "response-gone" and self.may_be_gone(told),
                       "in-doubt": told.reference in self.record.doubts,
                       "key-reused": len(self.amounts[told.reference]) > 1}
            if not is_true.get(told.error):
                yield f"{told} is untrue: {self.arrivals.get(told.reference)}"
            if told.status == BUSY and count > 1:
                yield f"a retry was not sent, and got the old refusal: {told}"
            order = self.orders.get(self.began[told.run].text) if told.run in self.began else None
            for one in self.arrivals.get(told.reference, []):
                if order and one.sent and one.paid and one.receipt == told.text:
                    if f'"amount":{order.amount},' not in one.sent.replace(" ", ""):
                        yield f"{order} got the receipt of another amount: {one}"

    def legs_finished(self) -> Iterator[str]:
        """A run that answered has an outcome of each leg on its disk."""
        told = {(line.run, line.reference) for line in self.lines["told"] if line.status != BUSY}
        for run in self.began.keys() & self.answered.keys():
            for leg in (f"{self.began[run].reference}.{index}" for index in (0, 1)):
                if leg in self.outlets and (run, leg) not in told:
                    yield f"{self.answered[run]} has no outcome of {leg}"

    def booked_or_owed(self) -> Iterator[str]:
        """A paid leg was booked by the run that sent it, or is on a list. The owed list is true."""
        told = [line for line in self.lines["told"] if not line.error]
        booked = {(run, line.reference, line.text) for line in told for run in (line.run, "")}
        for reference in self.paid - self.owed.union(self.record.doubts):
            for one in self.arrivals[reference]:
                if one.paid and (one.run, reference, one.receipt) not in booked:
                    yield f"{one} is neither booked nor owed"
        for reference, outcome in self.outcomes_listed:
            if outcome == "made" and reference not in self.paid:
                yield f"{reference} is listed as made, and was not"

    def halves_owed(self) -> Iterator[str]:
        """What a run paid before its program's end cut it off is owed, even if the run had booked it."""
        for reference in self.paid - self.owed:
            for one in self.arrivals[reference]:
                if one.paid and one.run in self.began and one.run not in self.answered:
                    yield f"{one} was part of a transfer that was cut off, and is not owed"

    def held(self) -> Iterator[str]:
        """No program ran while its VM had an owed list, unless it reconciles."""
        for vm, count in self.record.holds:
            following = [line for line in self.record.lines if line.vm == vm][count:]
            if following and following[0].kind != "started":
                yield f"{vm} had an owed list, and went on with {following[0]}"

    def not_all_refused(self) -> Iterator[str]:
        """A program that is safe to end between requests is restarted under load, with no operator's help."""
        if PYTHON not in self.record.restarted:
            yield f"no plain restart of {PYTHON} succeeded"

    def may_have_cut(self, vm: str, start: float, end: float) -> bool:
        """On a busy machine even a plain restart can run out of time."""
        allowed = FINISH_S + GRACE_S * (vm != PYTHON)
        return any(one.vm == vm and one.start < end and start < one.end
                   and (one.rough or one.end - one.start > allowed) for one in self.record.endings)

    def harm_caused(self) -> Iterator[str]:
        """Only its program's rough end cuts a transfer off, or puts a call to it in doubt."""
        firsts = {one.order.request: one for one in reversed(self.record.answers)}.values()
        for one in firsts:
            if one.error in CUT_OFF and not self.may_have_cut(one.vm, one.sent, one.answered):
                yield f"nothing ended the program of {one}"
        for reference in self.record.doubts:
            outlet = self.outlets.get(reference)
            if outlet != PLAIN and not (outlet == LEDGER and any(
                    self.may_have_cut(LEDGER, one.sent, one.answered)
                    for one in firsts if one.order.reference == reference.partition(".")[0])):
                yield f"{reference} is in doubt at {outlet} for no reason"
