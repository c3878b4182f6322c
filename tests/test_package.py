"""The Debian packages, unpacked outside the checkout."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, Teller, tally
from upgrade.servers import HOSTS, Site, erase_data, write_folders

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
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder], check=True)
    return {file.name.split("_")[0]: file for file in folder.glob("*.deb")}


def unpack(root, *files):
    for file in files:
        subprocess.run(["dpkg-deb", "--extract", file, root], check=True)
    return root


@pytest.fixture(scope="module")
def product(packages, tmp_path_factory):
    """The /usr of a machine without the lab."""
    return unpack(tmp_path_factory.mktemp("product"), packages["keel"]) / "usr"


@pytest.fixture(scope="module")
def shell(packages, tmp_path_factory):
    """Runs a script in an empty folder, as if both packages were installed."""
    root = unpack(tmp_path_factory.mktemp("both"), packages["keel"], packages["keel-lab"])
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


def test_the_product_has_nothing_of_the_lab(product):
    home = product / "lib/keel"
    assert {str(file.relative_to(home)) for file in home.rglob("*") if file.is_file()} == {
        "bin/keel", "bin/keeld", "bin/keel-bank", "bin/keel-runner", "bin/keel-tun", "guests/settle",
        "guests/ledger"}

    def has_faults(program):
        return b"libkeel-slow-disk" in program.read_bytes()
    assert has_faults(BUILD / "bin/keel-lab")
    assert [program.name for program in (home / "bin").iterdir() if has_faults(program)] == []


def test_the_product_alone_settles_each_instruction_once_through_a_crash(product, tmp_path):
    write_folders(product / "bin/keel", tmp_path / "prod")
    with Site.open(tmp_path / "prod", product) as site:
        site.start_all()
        site.keel("vm", "create", "teller", "--program", product / "lib/keel/guests/settle",
                  "--hosts", ",".join(HOSTS[:3]))
        with Teller(site.cluster, "teller") as teller:
            site.crash(HOSTS[0])
            teller.wait_for_progress(20)
        assert json.loads(site.keel("--json", "vm", "show", "teller"))["primary"] in HOSTS[1:]
        assert tally(site.cluster, teller).exactly_once()
    erase_data(tmp_path / "prod")


@pytest.mark.parametrize("command", ["dev up --hosts 3", "dev --help", "bench --chaos", "--json check run"])
def test_without_the_lab_its_commands_say_what_to_install(product, command, tmp_path):
    done = subprocess.run([product / "bin/keel", *command.split()], cwd=tmp_path, capture_output=True,
                          text=True)
    assert done.returncode == 1 and "Install the package keel-lab" in done.stderr
    if "--json" in command:
        assert json.loads(done.stdout)["error"] == "io"


def test_the_lab_needs_the_product_of_its_version(packages):
    def field(package, name):
        return subprocess.check_output(["dpkg-deb", "--field", packages[package], name], text=True).strip()
    assert f"keel (= {field('keel', 'Version')})" in field("keel-lab", "Depends")
    assert "keel-lab" not in field("keel", "Depends") + field("keel", "Recommends")


def test_the_bench_runs_and_its_history_is_judged(shell):
    script = """
        keel bench $USR/share/keel/workloads/smoke.toml --duration 1 --history run --dir . >&2
        keel --json check run
    """
    assert json.loads(shell(script))["passed"]


def test_the_manual_links_only_to_what_is_installed(shell):
    manual = Path(shell("echo $USR/share/doc/keel").strip())
    pages = set(manual.rglob("*.md")) - set(manual.glob("examples/**/*.md"))
    links = {(page, link) for page in pages
             for link in re.findall(r"\]\((?!https?:)([^)#\s]+)", page.read_text())}
    assert len(links) > 100
    assert [(page, link) for page, link in links if not (page.parent / link).exists()] == []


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
    ("keel bench --dr", ["--dry-run"]),
    ("keel check --ti", ["--timeline"]),
    ("keel dev pause h1 --o", ["--only-daemon"]),
])
def test_completion_offers_commands_and_options(shell, line, offered):
    script = f"""
        source $USR/share/bash-completion/completions/keel
        COMP_WORDS=({line}); COMP_CWORD={len(line.split()) - 1}
        _keel; echo "${{COMPREPLY[@]}}"
    """
    assert shell(script).split() == offered
