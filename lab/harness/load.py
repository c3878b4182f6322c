"""Load with every confirmed reply checked. `teller` settles at the bank, and `counter` only replies."""

import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from harness.cluster import Cluster, Json
from harness.teller import Teller, tally

VMS = ("counter", "teller")
MEMBERS = ("h1", "h2", "h3")


class Load:
    """One client of each VM for each of the `entries`, which are the hosts that a client may ask."""

    @classmethod
    @contextmanager
    def start(cls, cluster: Cluster, *entries: Sequence[str]) -> Iterator["Load"]:
        """Creates the VMs on h1 (their primary), h2 and h3. They must end protected, with nothing lost."""
        cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
        cluster.create_vm("teller", hosts=MEMBERS)
        load = cls(cluster, entries or [()])
        with ExitStack() as running:
            for client in load.clients:
                running.enter_context(client)
            yield load
            load.wait_for_progress()
            load.wait_until_protected()
        load.check()

    def __init__(self, cluster: Cluster, entries: Sequence[Sequence[str]]) -> None:
        self.cluster = cluster
        self.clients = [Teller(cluster, vm, via, per_s=100, name=f"client{number}")
                        for vm in VMS for number, via in enumerate(entries)]

    def of(self, vm: str) -> list[Teller]:
        return [client for client in self.clients if client.vm == vm]

    def entering_at(self, entry: int) -> list[Teller]:
        return [self.of(vm)[entry] for vm in VMS]

    def wait_for_progress(self, replies: int = 5, clients: Sequence[Teller] = ()) -> None:
        for client in clients or self.clients:
            client.wait_for_progress(replies)
            self.check_no_count_repeats()

    def wait_until_protected(self, via: Sequence[str] = ()) -> list[Json]:
        return [self.cluster.wait_until_protected(vm, via) for vm in VMS]

    def outage_s(self, since_ns: int) -> float:
        return max(client.outage_s(since_ns) for client in self.clients)

    def assert_unanswered(self, since_ns: int, for_s: float, clients: Sequence[Teller] = ()) -> None:
        """Of what the clients send from then on, nothing is answered while this waits."""
        time.sleep(for_s)
        self.check_no_count_repeats()
        for client in clients or self.clients:
            client.raise_failure()
            late = [one for one in client.answered if one.sent_ns > since_ns]
            assert not late, f"{client.vm} gave {len(late)} replies while it had to wait"

    def counts(self) -> list[int]:
        return sorted(int(one.reply) for client in self.of("counter") for one in client.answered)

    def check_no_count_repeats(self) -> None:
        counts = self.counts()
        twice = [count for count, times in Counter(counts).items() if times > 1]
        assert not twice, f"the counter had reached {counts[-1]}, and counted again from {twice[0]}"

    def check(self) -> None:
        """Once the clients have stopped."""
        self.check_no_count_repeats()
        sent = sum(client.sent for client in self.of("counter"))
        assert [*self.counts(), int(self.cluster.send("counter", "last"))] == list(range(1, sent + 2))
        settled = tally(self.cluster, *self.of("teller"))
        assert settled.exactly_once(), settled
        assert self.cluster.send("teller", "count") == f"settled {settled.sent} refused 0"
