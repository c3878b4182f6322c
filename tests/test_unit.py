"""The systemd unit. tests/systemd runs it under systemd itself."""

import re
import shlex
import signal
import subprocess
from functools import partial
from pathlib import Path

UNIT = (Path(__file__).parents[1] / "packaging/keel@.service").read_text()


def test_reloading_needs_no_program_but_the_shell():
    command = shlex.split(re.search("^ExecReload=(.*)", UNIT, re.M)[1].replace("$$", "$"))
    hear_hangups = partial(signal.signal, signal.SIGHUP, signal.SIG_DFL)  # Under nohup, it would not.
    with subprocess.Popen(["sleep", "60"], preexec_fn=hear_hangups) as server:
        subprocess.run(command, env={"MAINPID": str(server.pid), "PATH": "/nowhere"}, check=True)
    assert server.returncode == -signal.SIGHUP


def test_the_state_folder_is_writable_and_no_mount_of_the_servers_own():
    assert re.findall("^(?:ReadWritePaths|BindPaths|StateDirectory)=(.*)", UNIT, re.M) == [
        "-/dev/net/tun", "/var/lib", "-/etc/keel/%i/marks"]
