"""A crashed guest gives a core file that gdb opens."""

import subprocess

import pytest

from harness import BUILD, CommandFailed


@pytest.mark.parametrize("guest, arguments, frames", [
    ("native", ["touch", "710"], ["write_to", "main"]),
    ("native", ["thread-crash"], ["crash_in_a_thread"]),  # With a kernel, and on a sparse stack.
    ("compute-pie", ["mixed", "no number"], ["abort", "main"]),
])
def test_gdb_shows_where_a_guest_crashed(steady_cluster, tmp_path, guest, arguments, frames):
    name, core, program = tmp_path.name[-20:].strip("_"), tmp_path / "core", BUILD / "guests" / guest
    with pytest.raises(CommandFailed, match="crashed"):
        steady_cluster.keel("vm", "create", name, "--program", program, "--", *arguments)
    steady_cluster.keel("vm", "core", name, core)
    assert [file.name for file in tmp_path.iterdir()] == ["core"] and core.stat().st_mode & 0o077 == 0
    shown = subprocess.check_output(["gdb", "--batch", "-ex", "bt", program, core], text=True)
    assert "Program terminated with signal SIG" in shown
    assert all(frame in shown for frame in frames), shown
    with pytest.raises(CommandFailed, match="new file"):
        steady_cluster.keel("vm", "core", name, core)
