"""Takes the cipher off a host's store, and puts it back, so that stored clusters can be compressed.

Replicas have the same bytes under different keys. `strip` notes which keystream it has XORed into which
bytes, and `restore` XORs the same again. So the store comes back exactly, even if `strip` has misread it.
"""

import json
import operator
import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

BLOCK, CIPHER_BLOCK = 4096, 16
FRAME_HEAD = struct.Struct("<QQIIIIQQ")  # docs/internals/storage-format.md has its fields.
NOTE = "keystream.json"
Run = tuple[int, int, int]  # A nonce, an address and a size.


def crypt(data: bytes, key: str, nonce: int, address: int) -> bytes:
    block, skipped = divmod(address, CIPHER_BLOCK)
    counter = nonce.to_bytes(8, "little") + block.to_bytes(8, "big")
    cipher = Cipher(algorithms.AES(bytes.fromhex(key)), modes.CTR(counter)).encryptor()
    return bytes(cipher.update(bytes(skipped) + data)[skipped:])


def fields(message: bytes) -> dict[int, list[bytes]]:
    """Of a Protobuf message, by their numbers. An integer is given as eight bytes."""
    at = 0

    def varint() -> int:
        nonlocal at
        value = shift = 0
        while message[(at := at + 1) - 1] & 128:
            value, shift = value | (message[at - 1] & 127) << shift, shift + 7
        return value | message[at - 1] << shift

    found: dict[int, list[bytes]] = {}
    while at < len(message):
        number, kind = divmod(varint(), 8)
        if kind == 0:
            value = varint().to_bytes(8, "little")
        else:
            size = varint() if kind == 2 else {1: 8, 5: 4}[kind]
            value, at = message[at:at + size], at + size
        found.setdefault(number, []).append(value)
    return found


def integer(message: dict[int, list[bytes]], number: int) -> int:
    return int.from_bytes(message.get(number, [b""])[0], "little")


def payloads(data: bytes) -> list[list[Run]]:
    """Those of each VM, by the frames' records, and then each of which a crash has left no record."""
    at, nonces = 0, {0: 0}  # By the address from which each is used.
    by_vm: dict[int, list[Run]] = {}
    of_frames = []

    def run_at(address: int, size: int) -> Run:
        return nonces[max(start for start in nonces if start <= address)], address, size

    while at < len(data):
        *_, payload_size, records_size, _, _ = FRAME_HEAD.unpack_from(data, at)
        records = at + FRAME_HEAD.size + payload_size
        end = records + records_size
        if payload_size + records_size == 0 or end > len(data):
            at += BLOCK
            continue
        with suppress(IndexError, KeyError, OverflowError):  # A crash has torn it.
            frame = fields(data[records:end])
            if 2 in frame:
                nonces[at] = integer(frame, 2)
            of_frames.append(run_at(at + FRAME_HEAD.size, payload_size))
            for record in map(fields, frame.get(1, [])):
                for extent in map(fields, record.get(2, [])):
                    run = run_at(integer(extent, 1), integer(extent, 2))
                    by_vm.setdefault(integer(record, 1), []).append(run)
        at = end + -end % BLOCK
    recorded = [address for runs in by_vm.values() for _, address, _ in runs]
    return [*by_vm.values(), *([(nonce, start, size)] for nonce, start, size in of_frames
                               if not any(start <= address < start + size for address in recorded))]


def blocks_of(data: bytes) -> list[tuple[int, bytes]]:
    return [(at, data[at:at + BLOCK]) for at in range(0, len(data), BLOCK)]


def toggle_cipher(store: Path, by_key: dict[str, list[Run]]) -> None:
    with open(store / "data", "r+b") as data:
        for key, runs in by_key.items():
            for nonce, address, size in runs:
                plain = crypt(os.pread(data.fileno(), size, address), key, nonce, address)
                os.pwrite(data.fileno(), plain, address)


def toggle_twins(store: Path, twins: list[tuple[int, int]]) -> None:
    """A frame's copy in `acknowledged` becomes zeros."""
    with open(store / "data", "rb") as data, open(store / "acknowledged", "r+b") as copies:
        for at, address in twins:
            copy, frame = os.pread(copies.fileno(), BLOCK, at), os.pread(data.fileno(), BLOCK, address)
            os.pwrite(copies.fileno(), bytes(map(operator.xor, copy, frame)), at)


def strip(store: Path) -> None:
    data = (store / "data").read_bytes()

    def is_right(key: str, nonce: int, address: int, size: int) -> bool:
        sample = crypt(data[address:address + min(size, 16 * BLOCK)], key, nonce, address)
        return len(zlib.compress(sample, 1)) < len(sample)

    groups = payloads(data)
    keys = [file.read_bytes()[:16].hex() for file in store.glob("key-*")]
    by_key = {key: [run for runs in groups if is_right(key, *max(runs, key=lambda each: each[2]))
                    for run in runs] for key in keys}
    addresses = {block: address for address, block in blocks_of(data) if block != bytes(BLOCK)}
    twins = [(at, addresses[block]) for at, block in blocks_of((store / "acknowledged").read_bytes())
             if block in addresses]
    (store / NOTE).write_text(json.dumps([by_key, twins], separators=(",", ":")))
    toggle_twins(store, twins)
    toggle_cipher(store, by_key)


def restore(store: Path) -> None:
    by_key, twins = json.loads((store / NOTE).read_text())
    toggle_cipher(store, by_key)
    toggle_twins(store, twins)
    (store / NOTE).unlink()
