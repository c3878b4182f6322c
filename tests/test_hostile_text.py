"""Text that is nested without end, or that would drive a terminal."""

import json
import os
import re
import subprocess
import tty
from contextlib import suppress

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from keel_client import Invalid, Profile

KEEL = BUILD / "bin/keel"
USAGE = 2
DEEP = 200_000
DEEP_TOML = {
    "key": "a" + ".a" * DEEP + " = 1",
    "quoted key": '"a,=#"' + """ . 'b"' . "c\\"," """ * (DEEP // 2) + " = 1",
    "header": "[a" + ".a" * DEEP + "]",
    "list header": "[[a" + ".a" * DEEP + "]]",
    "key in an inline table": "t = {a" + ".a" * DEEP + " = 1}",
    "key after long strings": 'a = """x""""\nb = \'\'\'\\\'\'\' # "\nc' + ".c" * DEEP + " = 1",
    "keys in many inline tables": "t = " + ("[\n{a" + ".a" * 2000 + " = ") * 100 + "1" + "}]" * 100,
    "lists": "a = " + "[" * DEEP + "]" * DEEP,
    "inline tables": "a = " + "{a = " * DEEP + "1" + "}" * DEEP,
}


@pytest.mark.parametrize("kind", DEEP_TOML)
def test_deep_toml_is_a_usage_error(kind, tmp_path):
    file = tmp_path / "deep.toml"
    file.write_text(DEEP_TOML[kind])
    for command in ([KEEL, "bench", file], [KEEL, "init", file, "--dir", tmp_path / "out"],
                    [KEEL, "--profile", file, "status"], [BUILD / "bin/keeld", "--check", "--config", file]):
        with pytest.raises(CommandFailed, match="deep.toml:[0-9]+: .*(dotted parts|nested)") as failed:
            run(*command)
        assert failed.value.code == USAGE
    with pytest.raises(Invalid, match="deep.toml"):
        Profile.load(file)


def test_dots_outside_keys_are_not_limited(tmp_path):
    file = tmp_path / "dots.toml"
    file.write_text(f'# {"." * 100}\nname = "{"." * 100}"\npurpose = """\n"{"." * 100}\\""""\n'
                    "warmup_s = 0.5\nduration_s = 200.5\n[[class]]\nname = 'a'\ncount = 1\nmemory_mib = 16\n"
                    f"[[burst]]\nclass = 'a'\nvms = 1\nshare = 0.1\nat_s = {[n + 0.5 for n in range(100)]}")
    assert json.loads(run(KEEL, "--json", "bench", "--dry-run", file))["name"] == "." * 100


def test_deep_json_is_a_usage_error(steady_cluster, tmp_path):
    c = steady_cluster
    (tmp_path / "vm.json").write_text('{"format": 2, "name": ' + "[" * 32_000 + "]" * 32_000 + "}")
    with pytest.raises(CommandFailed, match="vm.json.*nested") as failed:
        c.keel("vm", "import", "deep", tmp_path)
    assert failed.value.code == USAGE
    program = (BUILD / "guests/settle").read_bytes()
    args = "%5B" * 2000 + "%5D" * 2000
    assert c.call("PUT", f"/v1/vms/deep?memory_mib=16&args={args}", program, patience=30).status == 400


def on_a_terminal(*arguments):
    """What the command writes there."""
    ours, theirs = os.openpty()
    tty.setraw(theirs)
    with subprocess.Popen([KEEL, *arguments], stdout=theirs, stderr=theirs), open(ours, "rb", 0) as screen:
        os.close(theirs)
        shown = b""
        with suppress(OSError):  # The end of a terminal's output is an error.
            while more := screen.read(65536):
                shown += more
    return shown


def is_harmless(shown):
    text = shown.decode().replace("\r\x1b[K", "")  # With this, `keel` redraws its own line of progress.
    return "MARK" in text and not re.search("[\0-\x08\x0b-\x1f\x7f-\x9f]", text)


HOSTILE = "MARKé\x1b[2J\x07\x7f\x90\x9b2J\x9d"


def test_a_guest_cannot_drive_the_terminal(steady_cluster, tmp_path):
    c = steady_cluster
    raw = HOSTILE.encode() + b"\x9b2J\xc0\x9b\xe2\x9b"
    subprocess.run(["cc", "-static", "-xc", "-", "-o", tmp_path / "loud"], check=True,
                   input=b"int puts(const char*), fflush(void*); unsigned sleep(unsigned);"
                   b'int main(void) { puts("%s"); fflush(0); for (;;) sleep(9); }'
                   % b"".join(b"\\%03o" % byte for byte in raw))
    c.keel("vm", "create", "loud", program=tmp_path / "loud")
    c.create_vm("teller")
    assert c.call("PUT", "/v1/vms/teller/inbox/a/1", b"settle key " + raw, patience=30).status == 200
    wait_for(lambda: raw in c.call("GET", "/v1/vms/loud/console").body, "the console")
    for command in (["vm", "logs", "loud"], ["vm", "send", "teller", "settle key again"]):
        shown = on_a_terminal("--profile", c.profile, *command)
        assert is_harmless(shown) and "é".encode() in shown, shown
        as_json = on_a_terminal("--profile", c.profile, "--json", *command)
        assert is_harmless(as_json), as_json
        assert any(HOSTILE in str(value) for value in json.loads(as_json).values())
        assert raw in subprocess.check_output([KEEL, "--profile", c.profile, *command])  # A pipe gets it all.


def test_files_and_arguments_cannot_drive_the_terminal(tmp_path):
    quoted = json.dumps(HOSTILE)
    (tmp_path / "key.toml").write_text(f"{quoted} = 1")
    (tmp_path / "name.toml").write_text(f"name = {quoted}\nwarmup_s = 0\nduration_s = 1\n"
                                        "[[class]]\nname = 'a'\ncount = 1\nmemory_mib = 16")
    for command in (["bench", tmp_path / "key.toml"], ["bench", "--dry-run", tmp_path / "name.toml"],
                    ["--profile", HOSTILE, "status"], ["--json", "check", HOSTILE], ["status", HOSTILE]):
        assert is_harmless(shown := on_a_terminal(*command)), shown
