"""stored.tar.zst.xz, with the folders that earlier releases have left. scripts/make-stored-data makes it.

    python3 -m upgrade.archive FOLDER    packs the folders in that one
"""

import ctypes
import datetime
import struct
import sys
import tempfile
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from harness.cluster import run
from upgrade import keystream

ARCHIVE = Path(__file__).with_name("stored.tar.zst.xz")
# Zstandard only takes out the long repeats, which span a gigabyte. What is left is near enough for xz.
WINDOW = "--long=27"
PACK = (f"zstd {WINDOW} --fast=100000 --zstd=ldmMinMatch=1024,ldmHashLog=24,ldmHashRateLog=5 | "
        "xz --lzma2=preset=9e,dict=192MiB,pb=0,lc=4")
VALID_FROM, VALID_UNTIL = datetime.datetime(2020, 1, 1), datetime.datetime(2100, 1, 1)
FOLDER_MARK = slice(17, 33)  # In the body of a store's `place`: src/storage/place_file.h.


def prolong_certificates(folder: Path) -> None:
    """Each stays as its release issued it, but for its dates."""
    pems = {file: file.read_bytes() for file in folder.rglob("*.pem")}
    keys = [serialization.load_pem_private_key(pem, None) for pem in pems.values() if b"PRIVATE KEY" in pem]
    certificates = {pem: x509.load_pem_x509_certificate(pem)
                    for pem in pems.values() if b"CERTIFICATE" in pem}
    signers = {each.subject: key for each in certificates.values() for key in keys
               if key.public_key().public_numbers() == each.public_key().public_numbers()}
    renewed = {}
    for pem, old in certificates.items():
        if old.issuer in signers and old.not_valid_after < VALID_UNTIL:
            new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number,
                                          VALID_FROM, VALID_UNTIL, list(old.extensions))
            renewed[pem] = new.sign(signers[old.issuer], hashes.SHA256()).public_bytes(
                serialization.Encoding.PEM)
    for file, pem in pems.items():
        if pem in renewed:
            file.write_bytes(renewed[pem])


def keep_place(place: Path) -> None:
    """A host refuses a copy of its files. This makes them look like a copy of its whole block device."""
    stored = place.read_bytes()
    body = bytearray(stored[4:4 + int.from_bytes(stored[:4], "little")])
    inode, born = run(Path("stat"), "--format=%i %.9W", place.parent).split()
    body[FOLDER_MARK] = struct.pack("<Qq", int(inode), int(born.replace(".", "")))
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    sealed = stored[:4] + body + struct.pack("<Q", xxh3(bytes(body), len(body)))
    place.write_bytes(sealed.ljust(keystream.BLOCK, b"\0") * 2)


def copy(source: Path, to: Path) -> None:
    run(Path("cp"), "--archive", "--sparse=always", "--no-target-directory", source, to)


def settle_in(folder: Path) -> None:
    for place in folder.glob("*/servers/*/*/place"):
        keep_place(place)


def pipe(commands: str, *arguments: object) -> None:
    run(Path("bash"), "-o", "pipefail", "-c", commands, "bash", *arguments, timeout=3600)


def unpack(name: str, to: Path) -> None:
    pipe(f'xz -dc "$1" | zstd -d {WINDOW} | tar -xp --no-same-owner --strip-components=1 -C "$2" "$3"',
         ARCHIVE, to, name)
    for note in list(to.rglob(keystream.NOTE)):
        keystream.restore(note.parent)


def pack(source: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        names = sorted(folder.name for folder in source.iterdir() if folder.is_dir())
        for name in names:
            copy(source / name, Path(scratch, name))
        for store in {key.parent for key in Path(scratch).rglob("key-*")}:
            keystream.strip(store)
        pipe(f'tar -cS --sort=name --owner=0 --group=0 --numeric-owner -C "$2" "${{@:3}}" | {PACK} >"$1"',
             ARCHIVE, scratch, *names)


if __name__ == "__main__":
    pack(Path(sys.argv[1]))
