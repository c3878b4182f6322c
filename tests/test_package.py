"""The Debian package, unpacked outside the checkout."""

import os
import subprocess

import pytest

from harness import BUILD

ECHO_GUEST = """
#include <keel/guest.h>

int main(void) {
  static struct keel_event event;
  for (;;) {
    if (keel_wait(&event, KEEL_FOREVER) == KEEL_REQUEST) keel_reply(event.ticket, event.data, event.size);
  }
}
"""
ECHO_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(echo C)
find_package(Keel 0.1 REQUIRED)
add_executable(echo echo.c)
target_link_libraries(echo Keel::guest)
"""


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    """Runs a script in an empty folder, as if the package were installed."""
    root = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", root], check=True)
    subprocess.run(["dpkg-deb", "--extract", *root.glob("keel_*.deb"), root], check=True)
    environment = {"PATH": f"{root}/usr/bin:/usr/bin", "USR": f"{root}/usr",
                   "PKG_CONFIG_PATH": f"{root}/usr/share/pkgconfig"}
    environment |= {name: value for name, value in os.environ.items() if name.endswith("SAN_OPTIONS")}

    def run(script, **files):
        folder = tmp_path_factory.mktemp("work")
        for name, text in files.items():
            (folder / name).write_text(text)
        return subprocess.run(["bash", "-ec", script], cwd=folder, env=environment, text=True, check=True,
                              stdout=subprocess.PIPE).stdout
    return run


def test_the_demo_runs(shell):
    assert "0 duplicated, 0 lost" in shell("keel-demo")


@pytest.mark.parametrize("build", ["cc echo.c -o echo $(pkg-config --cflags --libs keel)", "cmake . && make"])
def test_a_users_guest_builds_and_runs(shell, build):
    script = f"""
        ({build}) >&2
        trap 'keel dev down --delete' EXIT
        (keel dev up --hosts 3 && keel vm create echo --program ./echo) >&2
        keel vm send echo hello
    """
    assert shell(script, **{"echo.c": ECHO_GUEST, "CMakeLists.txt": ECHO_PROJECT}).strip() == "hello"


@pytest.mark.parametrize("line, offered", [
    ("keel de", ["dev"]),
    ("keel --json dev res", ["restart", "resume"]),
    ("keel dev pause h1 --o", ["--only-daemon"]),
])
def test_completion_offers_commands_and_options(shell, line, offered):
    script = f"""
        source $USR/share/bash-completion/completions/keel
        COMP_WORDS=({line}); COMP_CWORD={len(line.split()) - 1}
        _keel; echo "${{COMPREPLY[@]}}"
    """
    assert shell(script).split() == offered
