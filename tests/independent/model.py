"""What witness.c says, and what its memory and disk must hold."""

import zlib
from dataclasses import dataclass

PAGE = 4096
PAGES = 509
BALLAST = 5000
BLOCKS = 251


@dataclass(frozen=True)
class Step:
    """One request, as the guest describes it in a reply or in a swap's value."""

    client: str
    number: int
    body_crc: int
    step: int
    mark: int
    memory_crc: int
    disk_crc: int
    clock_ns: int

    @classmethod
    def parse(cls, text: str) -> "Step":
        client, *numbers = text.partition("|")[0].split()
        return cls(client, *map(int, numbers))


class Pages:
    def __init__(self, count: int) -> None:
        self.pages = [bytes(PAGE)] * count

    def overwrite(self, step: Step) -> int:
        """Returns the checksum of what the step must have found."""
        index = step.step % len(self.pages)
        before, start = self.pages[index], step.mark % PAGE
        written = step.mark.to_bytes(8, "little") * (1 << (step.mark >> 12) % 10)
        turned = written + (before[start:] + before[:start])[len(written):]
        self.pages[index] = turned[PAGE - start:] + turned[:PAGE - start]
        return zlib.crc32(before)

    def image(self) -> bytes:
        return b"".join(self.pages)

    def precedes(self, step: Step, image: bytes) -> bool:
        """Whether the image is this one, but for the page that the step may have been writing."""
        return all(image[index * PAGE:(index + 1) * PAGE] == page
                   for index, page in enumerate(self.pages) if index != step.step % len(self.pages))


class Memory:
    def __init__(self) -> None:
        self.pages = Pages(PAGES)
        self.ballast = Pages(1)  # Its pages are all alike.

    def overwrite(self, step: Step) -> int:
        if step.mark >> 56 == 0:
            self.ballast.overwrite(step)
        return self.pages.overwrite(step) ^ zlib.crc32(self.ballast.image())

    def image(self) -> bytes:
        return self.pages.image() + self.ballast.image() * BALLAST
