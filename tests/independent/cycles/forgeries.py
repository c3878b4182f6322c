"""Ways to falsify a sound record, each of which one named check must notice."""

from collections.abc import Iterator
from dataclasses import replace

from independent.cycles.judge import PIECE, digest_of_load
from independent.cycles.record import LARGE, VMS, Record


def forgeries(record: Record) -> Iterator[tuple[str, str, Record]]:
    """Gives the check, what was falsified, and the false record."""
    def swapped(name: str, old: object, *new: object) -> Record:
        return replace(record, **{name: [*(item for item in getattr(record, name) if item != old), *new]})

    answer = next(one for one in record.answers if one.parcel.size == LARGE)
    yield "went_on", "a cluster that stuck", replace(record, stuck="waited")
    yield "went_on", "a call left open", replace(record, unsettled=["open_calls"])
    yield "went_on", "no answer", swapped(
        "parcels", None, replace(answer.parcel, reference="new", keyed=True))
    for vm in VMS:
        spell = record.spells[-1]
        late = [replace(one, answered=spell.end + 1) if one.parcel.route[0] == vm and one.sent > spell.start
                else one for one in record.answers]
        yield "went_on", f"{vm} standing still", replace(record, answers=late)
    for what, wrong in [("an error", replace(answer, status=504)),
                        ("an undone run's answer", replace(answer, runs=("new", *answer.runs[1:]))),
                        ("a part", replace(answer, digest=digest_of_load(answer.runs[-1], LARGE - PIECE)))]:
        yield "answers", f"{what} for a repeat", swapped("answers", None, wrong)
    for run in (run for run in record.runs if run.reference == answer.parcel.reference):
        yield "went_on", f"no hop {run.hop}", swapped("runs", run)
        yield "answers", f"hop {run.hop} undone", swapped("runs", run, replace(run, name="new"))
        yield "ran_once", f"hop {run.hop} twice", swapped("runs", None, replace(run, name="new"))
        yield "ran_once", "a run unasked", swapped("runs", None, replace(run, reference="new"))
        yield "ran_once", "another caller", swapped("runs", run, replace(run, caller=run.vm))
        yield "ran_once", "another VM", swapped("runs", run, replace(run, vm="new"))
