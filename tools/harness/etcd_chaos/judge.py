"""Replays etcd's history against what the clients sent and were told.

A reply names its swap's number, and etcd writes that number's outcome in the same revision as the swap. So
each revision must hold just what its instructions do to the keys as they then stood.
"""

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
        self.keys: dict[str, str] = {}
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
        for write in writes:
            match write.key.split("/"):
                case ["keys", key]:
                    written[key] = write.value
                case ["streams", stream, "outcomes", number]:
                    wanted |= self.decide(stream, int(number), write.value)
                case ["streams", stream, "token"]:
                    if write.value < self.tokens.get(stream, ""):
                        self.problems["unfenced"].append(f"{write} lowers the token")
                    self.tokens[stream] = write.value
        if written != wanted:
            self.problems["wrong_writes"].append(f"revision {revision} wrote {written}, and not {wanted}")
        self.keys |= written

    def decide(self, stream: str, number: int, outcome: str) -> dict[str, str]:
        """Returns what the swap must have written."""
        if number != self.last[stream] + 1:
            self.problems["out_of_order"].append(f"swap {number} of {stream} follows {self.last[stream]}")
        self.last[stream] = number
        instruction = self.undecided.pop((stream, number), None)
        if not instruction:
            self.problems["duplicated"].append(f"swap {number} of {stream} is no instruction's first")
            return {}
        held = self.keys.get(instruction.key)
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
