"""The manual's links lead somewhere, and the programs know its commands, options and settings.
test_manual_examples.py runs its examples."""

import json
import re
import shlex
import shutil
import subprocess
import tomllib
from collections import Counter
from functools import cache

import pytest

from harness import BUILD, keel
from manual import ROOT, USERS_PAGES, blocks, pages, prose, scripts

MANUAL = pages("README.md", "docs", "examples")
PROGRAMS = ("keel", "keeld", "keel-bank")
SOURCE = ("cmake", "docs", "examples", "guest", "include", "lab", "packaging", "python", "scripts", "src",
          "tests", "workloads")


@cache
def anchors(file):
    """As GitHub makes them, which numbers the repeats of a heading."""
    names = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
                    for heading in re.findall(r"^#+ (.*)", prose(file), re.M))
    return {name + (f"-{n}" if n else "") for name, count in names.items() for n in range(count)}


def links(page):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))


def resolves(page, link):
    path, _, anchor = link.partition("#")
    file = (ROOT / page).parent / path if path else ROOT / page
    return file.exists() and (not anchor or anchor in anchors(file.resolve()))


def test_every_link_and_anchor_resolves():
    found = [(page, link) for page in MANUAL + pages("CHANGELOG.md", "journal", "tests")
             for link in links(page)]
    assert len(found) > 500
    assert [(page, link) for page, link in found if not resolves(page, link)] == []


def test_every_page_that_the_source_names_exists():
    files = [file for folder in SOURCE for file in (ROOT / folder).rglob("*")
             if file.is_file() and "__pycache__" not in file.parts]
    named = re.compile(r"(?<![\w/.-])(?:docs|journal)/[\w/.-]+\.(?:md|ya?ml)(?:#[\w-]+)?")
    found = [(file, path) for file in files for path in named.findall(file.read_text(errors="replace"))]
    assert len(found) > 20
    assert [(file, path) for file, path in found if not resolves("README.md", path)] == []


def test_the_index_lists_every_page():
    assert set(pages("docs")) - {f"docs/{link}" for link in links("docs/README.md")} == {"docs/README.md"}


def commands(script):
    """The words of each command of Keel's in a script, with 1 for every variable."""
    for line in script.replace("\\\n", " ").splitlines():
        starts = rf"(?:^\s*|&& |\| |\$\(|until |while )(?:build/bin/)?(?=(?:{'|'.join(PROGRAMS)}) )"
        for start in re.finditer(starts, line):
            rest = re.sub(r"\$\w+", "1", line[start.end():])
            yield shlex.split(re.match(r"""(?:'[^']*'|"[^"]*"|[^'"|&;<>)#])*""", rest)[0])


def attempt(program, *arguments, cwd=None):
    return subprocess.run([BUILD / "bin" / program, *arguments], cwd=cwd, capture_output=True, text=True)


@pytest.mark.parametrize("page", [page for page in MANUAL if any(commands("".join(scripts(page))))])
def test_the_parser_takes_every_command(page, tmp_path, monkeypatch):
    """The parser looks for surplus words last. So one of those lets it check all else, and run nothing."""
    monkeypatch.setenv("KEEL_BACKUP_STORE", "store")
    (tmp_path / "workloads").symlink_to(ROOT / "workloads")
    for words in commands("".join(scripts(page))):
        if "--programs" in words:  # The parser wants that folder to exist.
            words[words.index("--programs") + 1] = "."
        words.insert(words.index("--") if "--" in words else len(words), "--surplus")
        complaint = attempt(*words, cwd=tmp_path).stderr
        assert re.match(r"The following .* not expected: (-- )?--surplus\n", complaint), words


@cache
def usage(*command):
    """A command's options and subcommands."""
    options, _, subcommands = attempt(*command, "--help").stdout.partition("Subcommands:")
    return set(re.findall(r"--[a-z-]+", options)), re.findall(r"^  ([a-z][\w-]*)", subcommands, re.M)


def command_tree(*command):
    return [command] + [below for name in usage(*command)[1] for below in command_tree(*command, name)]


def test_commands_in_the_text_exist_and_have_those_options():
    found = [(page, text) for page in MANUAL for text in re.findall(r"`([^`\n]*)`", prose(page))
             if text.split(" ")[0] in PROGRAMS and not text.startswith("keel history ")]  # A file's header.
    assert len(found) > 100
    for page, text in found:
        program, *words = text.split()
        command, options = (program,), usage(program)[0]
        while words and usage(*command)[1] and re.fullmatch(r"[a-z][a-z-]*", words[0]):
            assert words[0] in usage(*command)[1], (page, text)
            command += (words.pop(0),)
            options = options | usage(*command)[0]
        assert set(re.findall(r"--[a-z-]+", text)) <= options, (page, text)


def test_options_that_stand_alone_in_the_text_exist():
    known = {option for program in PROGRAMS for command in command_tree(program)
             for option in usage(*command)[0]}
    of_other_programs = {"--component", "--heartbeat-interval", "--perf"}
    named = {option for page in USERS_PAGES for option in re.findall(r"`(--[a-z-]+)", prose(page))}
    assert named - known == of_other_programs


def test_the_page_of_the_command_names_every_command():
    named = set(re.findall(r"`([a-z -]+)`", prose("docs/operations/cli.md")))
    with_own_pages = ("backup", "dev")
    assert [command for command in command_tree("keel") if not usage(*command)[1]
            and command[1] not in with_own_pages and " ".join(command[1:]) not in named] == []


def test_every_reason_of_an_error_is_explained():
    reasons = set(re.findall(r'Reason \w+\{\s*"(\w+)"', (ROOT / "src/protocol/wire/reasons.h").read_text()))
    named = {name.replace("-", "_") for page in USERS_PAGES
             for name in re.findall(r"`([\w-]+)`", prose(page))}
    assert reasons and reasons - named == set()


def as_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(each)}" for key, each in value.items()) + "}"
    return json.dumps(value)


# The other samples are the cluster file, which the test below uses, the profile and the declarations.
HOST_SETTINGS = [pytest.param(text, id=f"{page}-{number}") for page in USERS_PAGES
                 for number, text in enumerate(blocks(page, "toml"))
                 if not {"host", "hosts", "vm"} & tomllib.loads(text).keys()]


@pytest.mark.parametrize("sample", HOST_SETTINGS)
def test_a_host_takes_each_sample_of_settings(sample, tmp_path):
    (tmp_path / "cluster.toml").write_text(blocks("docs/operations/install.md", "toml")[0])
    keel("init", tmp_path / "cluster.toml", dir=tmp_path / "prod")
    host = tmp_path / "prod/servers/h1"
    for name, original in {"h1.pem": "certificate.pem", "h1.key": "key.pem", "london-ca.pem": "ca.pem",
                           "pay.example.pem": "certificate.pem", "pay.example.key": "key.pem"}.items():
        shutil.copy(host / original, host / name)
    (host / "clearbank-token").write_text("Bearer abc\n")
    (host / "clearbank-secret").write_text("abc\n")
    (host / "s3-credentials").write_text("aws_access_key_id=a\naws_secret_access_key=b\n")
    key = attempt("keel", "backup", "keygen", tmp_path / "key").stdout.strip()
    whole = blocks("docs/operations/configuration.md", "toml")[0]
    sample = sample.replace("keel-backup-public-...", key).replace("/etc/keel/", "")
    settings = tomllib.loads(whole) | tomllib.loads(sample)
    (host / "keeld.toml").write_text("".join(f"{name} = {as_toml(v)}\n" for name, v in settings.items()))
    checked = attempt("keeld", "--config", host / "keeld.toml", "--check")
    assert checked.returncode == 0, checked.stderr


def test_prometheus_takes_its_sample(tmp_path):
    (tmp_path / "prometheus.yml").write_text(blocks("docs/operations/monitoring.md", "yaml")[0])
    shutil.copy(ROOT / "docs/alerts.yml", tmp_path)
    for name in ("ca.pem", "certificate.pem", "key.pem"):
        (tmp_path / name).touch()
    subprocess.run(["promtool", "check", "config", tmp_path / "prometheus.yml"], check=True)
