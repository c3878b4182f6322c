"""Ways to falsify a sound record, each of which one named check must notice."""

from collections.abc import Iterator
from dataclasses import replace

from independent.transfers.judge import Judge
from independent.transfers.record import BUSY, GO, KEYED, LEDGER, PLAIN, PYTHON, SWAPS, Ending, Line, Record


def forgeries(record: Record) -> Iterator[tuple[str, str, Record]]:
    """Gives the check, what was falsified, and the false record."""
    judge = Judge(record)

    def swapped(name: str, old: object, *new: object) -> Record:
        return replace(record, **{name: [*(item for item in getattr(record, name) if item != old), *new]})

    def plainly_paid_at(outlet: str) -> Line:
        return next(told for told in judge.lines["told"]
                    if judge.outlets[told.reference] == outlet and told.status < 300
                    and told.reference not in record.doubts
                    and len(judge.arrivals[told.reference]) == 1 and judge.amounts[told.reference] == {100})

    answer = next(one for one in record.answers if one.vm == GO and one.status == 200)
    cut_off = replace(answer, status=502, error="abandoned")
    yield "answers", "a cluster that stuck", replace(record, stuck="waited")
    yield "answers", "an answer that was undone", swapped("lines", judge.answered[answer.text])
    yield "answers", "a changed status", swapped("answers", answer, replace(answer, status=500))
    yield "answers", "an answer, and then none", swapped("answers", None, cut_off)
    yield "answers", "another's answer", swapped(
        "answers", None, replace(answer, order=replace(answer.order, request="new")))
    yield "harm_caused", "a plain restart between two legs", replace(
        record, answers=[cut_off], doubts=[], endings=[Ending(GO, False, answer.sent - 1, answer.sent + 1)])

    for run, what in (answer.text, "a request"), (plainly_paid_at(LEDGER).text, "a call to a VM"):
        yield "run_once", f"{what} run twice", swapped("lines", None, replace(judge.began[run], run="new"))
        yield "run_once", f"{what} from nobody", swapped("lines", None, replace(judge.began[run], text="new"))

    for outlet in KEYED, PLAIN, SWAPS, LEDGER:
        told = plainly_paid_at(outlet)
        yield "legs_finished", f"a lost outcome of {outlet}", swapped("lines", told)
        yield "booked_or_owed", f"a payment at {outlet} on no list", replace(
            record, owed=[], doubts=list(judge.paid - {told.reference}),
            lines=[line for line in record.lines
                   if line.kind != "owed" and (line.kind, line.reference) != ("told", told.reference)])
        for what, untrue in [("a wrong receipt", replace(told, text="0")),
                             ("a proxy's status", replace(told, status=502)),
                             ("a doubt on no list", replace(told, error="in-doubt")),
                             ("a payment called unsent", replace(told, error="not-sent")),
                             ("a success called gone", replace(told, error="response-gone")),
                             ("a false status, gone", replace(told, status=502, error="response-gone")),
                             ("a true retry refused", replace(told, error="key-reused")),
                             ("nothing called made", replace(told, reference="new", error="already-made"))]:
            yield "told_the_truth", f"{what} at {outlet}", swapped("lines", told, untrue)
        if outlet == LEDGER:
            continue
        [arrival] = judge.arrivals[told.reference]
        yield "told_the_truth", f"a payment lost at {outlet}", swapped("arrivals", arrival)
        yield "halves_owed", f"half a transfer at {outlet}, listed only as read", replace(
            record, owed=[Line(told.vm, "read", reference=told.reference, text="made")],
            lines=[line for line in record.lines
                   if line.kind != "owed" and (line.kind, line.run) != ("answered", arrival.run)])
        yield "paid_once", f"two payments at {outlet}", swapped("arrivals", None, arrival)
        yield "paid_once", "a payment unasked", swapped("arrivals", None, replace(arrival, reference="new"))
        yield "paid_once", "an undone run's leg", swapped("arrivals", arrival, replace(arrival, run="new"))
        yield "sent_once", f"a resend to {outlet}", swapped("arrivals", None, replace(arrival, sent="new"))

    told = plainly_paid_at(KEYED)
    [arrival] = judge.arrivals[told.reference]
    yield "told_the_truth", "another amount", swapped("arrivals", arrival, replace(arrival, sent="new"))
    gone = replace(told, status=500, error="response-gone")
    yield "told_the_truth", "a response dropped at once", replace(
        swapped("arrivals", None, replace(arrival, status=500, paid=False)),
        lines=[judge.began[told.run], gone])
    yield "told_the_truth", "an old refusal for a retry", replace(
        swapped("arrivals", None, replace(arrival, status=BUSY)),
        lines=record.lines + [replace(told, status=BUSY)] * 2)
    yield "booked_or_owed", "a false entry", swapped("owed", None, Line(GO, "owed", "", "new", text="made"))
    yield "not_all_refused", "a Keel that refuses every restart", replace(record, restarted=[])
    yield "held", "a program that did not wait", swapped("holds", None, (PYTHON, 1))
    yield "harm_caused", "a doubt in spite of keys", swapped("doubts", None, told.reference)
    yield "harm_caused", "a doubt at a ledger that ran on", replace(
        record, answers=[one for one in record.answers if not one.error], endings=[],
        doubts=[plainly_paid_at(LEDGER).reference])
