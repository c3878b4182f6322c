"""Ways to falsify a sound record, each of which one named check must notice."""

from collections.abc import Iterator
from dataclasses import replace

from independent.payments.judge import IN_DOUBT, KEY_MISMATCH, PAID, PASSED_ON, Judge
from independent.payments.record import KEYED, PLAIN, Entry, Fault, Harm, Record


def forgeries(record: Record) -> Iterator[tuple[str, str, Record]]:
    """Gives the check, what was falsified, and the false record."""
    judge = Judge(record)

    def paid_at(bank: str) -> list[Entry]:
        return next(hops for reference, hops in judge.hops.items()
                    if len(hops) == 2 and hops[1].status == PAID and judge.rows[reference][0].bank == bank)

    def swapped(name: str, old: object, *new: object) -> Record:
        return replace(record, **{name: [*(item for item in getattr(record, name) if item != old), *new]})

    def doubted(entry: Entry, harm: Harm) -> Record:
        return replace(swapped("entries", entry, replace(entry, status=IN_DOUBT, id=0)),
                       faults=[Fault("forged", harm, 0, float("inf"))], failovers=[], stalls=[])

    caller, keyed = paid_at(KEYED)
    _, plain = paid_at(PLAIN)
    answer = next(one for one in judge.tries[keyed.reference] if one.status == PASSED_ON)
    anothers = next(one for one in judge.tries[plain.reference] if one.status == PASSED_ON)

    yield "answers", "a cluster that stuck", replace(record, stuck="waited")
    yield "answers", "no answer", swapped("tries", None, replace(answer, reference="new", status=504))
    yield "answers", "another's answer", swapped("tries", None, replace(answer, body=anothers.body))
    yield "answers", "an answer to another body", swapped("tries", None, replace(answer, altered=True))
    yield "answers", "a true repeat refused", swapped("tries", None, replace(answer, status=KEY_MISMATCH))
    yield "answers", "an answer that was undone", swapped("entries", caller)

    for entry, what in (caller, "a request"), (keyed, "a call to a VM"):
        again = replace(entry, step=1 + sum(one.vm == entry.vm for one in record.entries))
        yield "run_once", f"{what} run twice", swapped("entries", None, again)
        yield "run_once", f"{what} from nobody", swapped("entries", None, replace(again, reference="new"))
        yield "run_once", f"{what} lost", swapped("entries", entry)
    yield "run_once", "memory behind the disk", swapped("entries", keyed, replace(keyed, step=keyed.step - 1))
    yield "run_once", "a false caller", swapped("entries", keyed, replace(keyed, caller=keyed.vm))
    yield "run_once", "a call from an undone run", swapped("entries", caller, replace(caller, marks="/other"))
    yield "run_once", "another call's response", swapped("entries", caller, replace(caller, id=caller.id + 1))

    for entry in keyed, plain:
        [row] = judge.rows[entry.reference]
        yield "paid_once", "a payment lost", swapped("rows", row)
        yield "paid_once", "a payment made twice", swapped("rows", None, replace(row, id=0))
        yield "paid_once", "a payment that nobody made", swapped("rows", None, replace(row, reference="new"))
        yield "paid_once", "a payment from an undone run", swapped("rows", row, replace(row, marks="/other"))
        yield "paid_once", "a false receipt", swapped("rows", row, replace(row, id=row.id + 1))
        yield "paid_once", "a call in doubt paid twice", replace(
            doubted(entry, "power cut"), rows=[*record.rows, replace(row, id=0)])

    with_key, without = (next(one for one in record.arrivals if one.reference == entry.reference)
                         for entry in (keyed, plain))
    yield "sent_once", "a resend without keys", swapped("arrivals", None, without)
    yield "sent_once", "an arrival overlooked", swapped("arrivals", without)
    yield "sent_once", "a resend with a new key", swapped("arrivals", None, replace(with_key, key="new"))
    yield "sent_once", "a resend with new bytes", swapped("arrivals", None, replace(with_key, body=b"new"))
    yield "sent_once", "a key used twice", swapped("arrivals", None, replace(with_key, reference="new"))
    yield "sent_once", "a key left out", swapped("arrivals", with_key, replace(with_key, key=None))

    yield "doubts_listed", "a doubt forgotten", doubted(plain, "failure")
    yield "doubts_listed", "an answered call listed", swapped("listed", None, (plain.vm, plain.reference))
    yield "doubts_caused", "a doubt after a planned move", doubted(plain, "planned")
    yield "doubts_caused", "a doubt in spite of keys", doubted(keyed, "failure")
    yield "doubts_caused", "a doubt between VMs", doubted(caller, "power cut")
