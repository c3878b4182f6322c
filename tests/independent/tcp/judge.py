"""Holds a record against docs/guide/connections.md. Each check yields what it finds wrong."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import islice

from independent.tcp.record import VMS, Record

Check = Callable[[Record], Iterator[str]]


def unbroken(record: Record) -> Iterator[str]:
    """Every connection outlasts every fault."""
    yield from record.breaks
    ways = Counter(client for client, _ in {(one.client, one.connection) for one in record.payments})
    yield from (f"{client} reached the bank on {count} connections" for client, count in ways.items()
                if count > 1)


def once_in_order(record: Record) -> Iterator[str]:
    """The bank has read exactly what each client has written."""
    for client in {one.client for one in record.orders} | {one.client for one in record.payments}:
        sent = [(one.number, one.digest) for one in record.orders if one.client == client]
        paid = [(one.number, one.digest) for one in record.payments if one.client == client]
        if sent != paid:
            yield f"the {len(paid)} payments of {client} are not its {len(sent)} orders"


def never_undone(record: Record) -> Iterator[str]:
    """The bank, the client, the guest's memory and its disk have all seen the same run of each order."""
    runs = {(one.client, one.number): f"{one.receipt} {one.mark}" for one in record.payments}
    for order in record.orders:
        if order.answer != (run := runs.get((order.client, order.number))):
            yield f"{order} was paid as {run}"
    if sorted(record.booked) != sorted(runs.values()):
        yield "the guests' books differ from the bank's"
    for vm in VMS:
        clients = {order.client for order in record.orders if order.vm == vm}
        steps = sorted(one.step for one in record.payments if one.client in clients)
        if not steps or steps != list(range(1, len(steps) + 1)):
            yield f"the steps of {vm} have a gap or a repeat"


def verdict(record: Record) -> list[str]:
    return [f"{check.__name__}: {line}" for check in (unbroken, once_in_order, never_undone)
            for line in islice(check(record), 10)]


def forgeries(record: Record) -> Iterator[tuple[Check, str, Record]]:
    """Gives the check that must notice, what was falsified, and the false record."""
    first, *rest = record.payments
    order, *orders = record.orders

    yield unbroken, "a reset", replace(record, breaks=["reset"])
    yield unbroken, "a second dial", replace(record, payments=[replace(first, connection=-1), *rest])
    yield once_in_order, "a payment lost", replace(record, payments=rest)
    yield once_in_order, "a payment made twice", replace(record, payments=[first, first, *rest])
    yield once_in_order, "a payment overtaken", replace(record, payments=[*rest, first])
    yield once_in_order, "a changed byte", replace(record, payments=[replace(first, digest=""), *rest])
    yield never_undone, "a run undone", replace(record, payments=[replace(first, mark=""), *rest])
    yield never_undone, "memory set back", replace(record, payments=[replace(first, step=0), *rest])
    yield never_undone, "a disk set back", replace(record, booked=record.booked[:-1])
    yield never_undone, "an answer lost", replace(record, orders=[replace(order, answer=""), *orders])
