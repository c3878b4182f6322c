"""Roots and copies keep the times of files, folders and links."""

import os

from test_cp import c  # noqa: F401
from test_root_growth import filer_root

THEN = 1_600_000_000
NAMES = ["folder/file", "link", "folder", "."]


def old_tree(top):
    (top / "folder").mkdir(parents=True)
    (top / "folder/file").write_text(top.name)
    (top / "link").symlink_to("folder/file")
    for name in NAMES:
        os.utime(top / name, (THEN, THEN), follow_symlinks=False)
    return top


def test_times_arrive_with_a_root_or_a_copy_and_come_out_again(c, tmp_path):  # noqa: F811
    root = filer_root(tmp_path / "root")
    old_tree(root / "first")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=64, kind="worker")
    old_tree(root / "later")
    c.keel("vm", "restart", "vm", root=root, program="/filer")
    c.keel("vm", "cp", old_tree(tmp_path / "copied"), "vm:/")
    for way in "first", "later", "copied":
        c.keel("vm", "cp", f"vm:/{way}", out := tmp_path / f"{way}-out")
        assert [(out / name).lstat().st_mtime for name in NAMES] == [THEN] * len(NAMES), way
