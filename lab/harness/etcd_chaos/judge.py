"""Replays etcd's history against what the clients sent and were told.

A reply names its swap's number, and etcd writes that number's outcome in the same revision as the swap. So
each revision must hold just what its instructions do to the keys as they then stood. The refusals
with which a revision begins may name an earlier revision, at which they were due and their keys were read.
"""

import bisect
import itertools
import re
from collections import Counter, defaultdict
from dataclasses import dataclass

from harness.etcd_chaos.history import Write


@dataclass
class Instruction:
    stream: str
    key: str
    expected: str | None
    value: str
    sent_s: float = 0
    answered_s: float = 0
    reply: str = ""


class Judge:
    def __init__(self, instructions: list[Instruction]) -> None:
        self.problems: defaultdict[str, list[str]] = defaultdict(list)
        self.values: defaultdict[str, list[tuple[int, str]]] = defaultdict(list)  # With their revisions.
        self.answers: list[tuple[int, float]] = []  # When the client heard of each revision.
        self.decided_at: Counter[str] = Counter()
        self.tokens: dict[str, str] = {}
        self.last: Counter[str] = Counter()
        self.undecided: dict[tuple[str, int], Instruction] = {}
        for instruction in instructions:
            number = re.match(r"(?:settled|refused) (\d+)", instruction.reply)
            swap = (instruction.stream, int(number[1]) if number else 0)
            if self.undecided.setdefault(swap, instruction) is not instruction:
                self.problems["lost"].append(f"{instruction} has no swap of its own")

    def replay(self, revision: int, writes: list[Write]) -> None:
        written: dict[str, str] = {}
        wanted: dict[str, str] = {}
        read_at, read_up_to = 0, 0
        for write in writes:
            match write.key.split("/"):
                case ["keys", key]:
                    written[key] = write.value
                case ["streams", stream, "outcomes", number]:
                    as_of = read_at if int(number) <= read_up_to else revision
                    if as_of < self.decided_at[stream] or (as_of != revision and write.value == "swapped"):
                        self.problems["out_of_order"].append(f"{write} is dated back to revision {as_of}")
                    wanted |= self.decide(stream, int(number), write.value, as_of, revision)
                case ["streams", _, "read"]:
                    read_at, read_up_to = map(int, write.value.split())
                case ["streams", stream, "token"]:
                    if write.value < self.tokens.get(stream, ""):
                        self.problems["unfenced"].append(f"{write} lowers the token")
                    self.tokens[stream] = write.value
        if written != wanted:
            self.problems["wrong_writes"].append(f"revision {revision} wrote {written}, and not {wanted}")
        for key, value in written.items():
            self.values[key].append((revision, value))
        for write in writes:
            if "/outcomes/" in write.key:
                self.decided_at[write.key.split("/")[1]] = revision

    def decide(self, stream: str, number: int, outcome: str, as_of: int, revision: int) -> dict[str, str]:
        """Returns what the swap must have written."""
        if number != self.last[stream] + 1:
            self.problems["out_of_order"].append(f"swap {number} of {stream} follows {self.last[stream]}")
        self.last[stream] = number
        instruction = self.undecided.pop((stream, number), None)
        if not instruction:
            self.problems["duplicated"].append(f"swap {number} of {stream} is no instruction's first")
            return {}
        later = self.answers[bisect.bisect_right(self.answers, as_of, key=lambda each: each[0]):]
        if any(answered_s < instruction.sent_s for _, answered_s in later):
            self.problems["out_of_order"].append(f"{instruction} is dated back to before it was sent")
        self.answers.append((revision, instruction.answered_s))
        values = self.values[instruction.key]
        known = bisect.bisect_right(values, as_of, key=lambda each: each[0])
        held = values[known - 1][1] if known else None
        if held == instruction.expected:
            right = ("swapped", f"settled {number}")
        elif held is None:
            right = ("absent", f"refused {number}: the key is absent")
        else:
            right = (f"found {held}", f"refused {number}: the key holds {held}")
        if (outcome, instruction.reply) != right:
            self.problems["wrong_outcomes"].append(f"{instruction} got {outcome!r}; the key held {held!r}")
        return {instruction.key: instruction.value} if held == instruction.expected else {}


def judge(instructions: list[Instruction], writes: list[Write]) -> dict[str, list[str]]:
    """The broken promises, by kind."""
    court = Judge(instructions)
    for revision, together in itertools.groupby(writes, lambda write: write.revision):
        court.replay(revision, list(together))
    for instruction in court.undecided.values():
        court.problems["lost"].append(f"{instruction} is not in the history")
    return dict(court.problems)
