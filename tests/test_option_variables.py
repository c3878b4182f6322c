"""Each option of each `keel` command outranks its environment variable. `--help` says which there are."""

import os
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

import pytest

from backup_store import await_backups
from harness import BUILD
from harness.cluster import run

KEEL = BUILD / "bin/keel"
# The commands that inherit an option, and have no use for it.
UNUSED = {"--profile": r"init|cert issue|dev .*|run|doctor|bench|check|backup (?!restore|base).*",
          "--dir": r"dev isolate"}
# What a command needs in order to get as far as its options, where its usage does not say.
ARGUMENTS = {"apply": ["--abort"], "vm cp": ["teller:/file", "file"], "dev isolate": ["--", "true"],
             "backup restore": ["teller", "--drill"]}
VALUES = {"NUMBER": "1", "HOLDER": "client:ana", "OWNER": "client:ana", "--before": "0s", "--id": "1" * 16,
          "--mib-per-s": "1"}


def commands(words=(), inherited={}):
    """Gives each command's words, its options' variables, and its required arguments."""
    text = run(KEEL, *words, "--help")
    own, _, below = text.partition("\nSubcommands:\n")
    entries = dict(re.findall(r"^  (?:-\w,)?(\S+)(.*(?:\n   .*)*)", own, re.M))
    named = {name: re.search(r"(?:Env:|default: \$)(\w+)", entry) for name, entry in entries.items()}
    variables = inherited | {name: found[1] for name, found in named.items() if found}
    for word in re.findall(r"^  (\S+)", below.split("\n\n")[0], re.M):
        yield from commands((*words, word), variables)
    if not below:
        required = [name for name, entry in entries.items() if "REQUIRED" in entry and name not in variables]
        arguments = [f"{name}=" * name.startswith("-") + VALUES.get(name, "teller") for name in required]
        yield words, variables, ARGUMENTS.get(" ".join(words), arguments)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=3, lease_members=1, backups=True)
    cluster.create_vm("teller")
    await_backups(cluster, "teller")
    cluster.send("teller", "count")
    cluster.keel("backup", "base", "teller")  # A second one, so that there is something to prune.
    return cluster


@pytest.fixture
def bucket(cluster):
    """It refuses each request, and keeps its signature: only that shows the region."""
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            server.signatures.append(self.headers["Authorization"])
            self.wfile.write(b"HTTP/1.0 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

        def log_message(self, *_):
            pass

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.signatures = []
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield server
        server.shutdown()


def test_each_option_outranks_its_variable(cluster, bucket, tmp_path):
    """Both values name nothing, and all else is sound. So a command's complaint shows which one it used."""
    (tmp_path / "credentials").write_text("aws_access_key_id=id\naws_secret_access_key=secret\n")
    (tmp_path / "loop").symlink_to("loop")  # Nothing under it can be read or made.
    unfinished = shutil.ignore_patterns(".*")
    store = shutil.copytree(cluster.directory / "backups", tmp_path / "backups", ignore=unfinished)
    sound = {"KEEL_PROFILE": cluster.profile, "KEEL_DEV_DIR": tmp_path / "loop/dev", "TMPDIR": tmp_path,
             "KEEL_BACKUP_STORE": "backups", "KEEL_BACKUP_KEY": cluster.directory / "backup.key"}
    at_bucket = {option: {"KEEL_BACKUP_STORE": f"{scheme}://127.0.0.1:{bucket.server_address[1]}/vault",
                          "KEEL_BACKUP_CREDENTIALS": tmp_path / "credentials"}
                 for option, scheme in {"--credentials": "http", "--region": "http", "--ca": "https"}.items()}

    def fault_of(number, words, arguments, option, variable, winner):
        """The option is left out where the variable should win, to show that its use would be seen."""
        folder = tmp_path / str(number)
        shutil.copytree(store, folder / "backups", copy_function=os.link)  # Some commands change it.
        mark = f"try-{number}-by"
        stem = mark if option == "--region" else tmp_path / "loop" / mark
        given = [option, f"{stem}-option"] if winner == "option" else []
        done = subprocess.run(
            [KEEL, *words, *given, *arguments], cwd=folder, text=True, capture_output=True, timeout=120,
            env=os.environ | sound | at_bucket.get(option, {}) | {variable: f"{stem}-variable"}, input="")
        said = done.stdout + done.stderr
        used = set(re.findall(f"{mark}-(option|variable)", said + "".join(bucket.signatures)))
        if used != (set() if re.fullmatch(UNUSED.get(option, ""), " ".join(words)) else {winner}):
            return f"keel {' '.join(words)} {option} used {used}, where the {winner} should count: {said}"

    tries = [(words, arguments, option, variable, winner) for words, variables, arguments in commands()
             for option, variable in variables.items() for winner in ("variable", "option")]
    assert {variable for *_, variable, _ in tries} >= sound.keys(), "the help has changed its form"
    with ThreadPoolExecutor(12) as pool:  # A command with a bad `--ca` keeps trying for some seconds.
        faults = list(filter(None, pool.map(fault_of, range(len(tries)), *zip(*tries))))
    assert not faults, "\n".join(faults)


def test_an_empty_profile_does_not_mean_the_variables_cluster(tmp_path):
    """As from `--profile "$STAGING"` in a shell that lacks that variable, and is set up for production."""
    done = subprocess.run([KEEL, "--profile", "", "status"], text=True, capture_output=True, cwd=tmp_path,
                          env=os.environ | {"KEEL_PROFILE": "production.toml"})
    assert done.returncode == 2 and "production.toml" not in done.stderr
