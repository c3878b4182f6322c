"""The Debian package, unpacked outside the checkout."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD

ROOT = Path(__file__).parents[1]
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


def test_the_manual_links_only_to_what_is_installed(shell):
    manual = Path(shell("echo $USR/share/doc/keel").strip())
    links = {(page.name, link) for page in manual.glob("*.md")
             for link in re.findall(r"\]\((?!https?:)([^)#\s]+)", page.read_text())}
    assert len(links) > 100
    assert [(page, link) for page, link in links if not (manual / link).exists()] == []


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


def test_a_running_daemon_keeps_its_runner_through_an_upgrade(shell):
    script = """
        cp -r $USR/lib/keel old && PATH=$PWD/old/bin:$PATH
        trap 'keel dev down --delete' EXIT
        keel dev up --hosts 3 >&2
        rm old/bin/keel-runner && cp /bin/false old/bin/keel-runner
        keel vm create teller --program old/guests/settle >&2
        keel vm send teller count
    """
    assert shell(script).strip() == "settled 0 refused 0"


def test_the_examples_of_the_python_page_run_while_a_host_is_frozen(shell):
    plain, journaled, curl = re.findall(r"```\w+\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.S)
    script = """
        trap 'keel dev down --delete' EXIT
        keel dev up --hosts 3 >&2
        keel vm create teller --program $USR/lib/keel/guests/settle --hosts h1,h2,h3 >&2
        keel dev pause h1 >&2
        export PYTHONPATH=$USR/lib/python3/dist-packages
        for example in plain journaled journaled; do python3 $example; done
        (cd .keel && sh -e ../curl)
    """
    assert re.findall(r"settled (\d+)", shell(script, plain=plain, journaled=journaled, curl=curl)) == [
        "1", "1001", "1001", "1002", "1002"]


def test_pip_installs_the_client_with_its_types(shell):
    shell(f"""
        cp -r {ROOT}/python source
        python3 -m pip install --quiet --no-index --no-build-isolation --target here ./source
        cd here && test -f keel_client/py.typed && python3 -c 'from keel_client import Client'
    """)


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
