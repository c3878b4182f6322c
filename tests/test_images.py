"""Container images, as buildah, skopeo and umoci write them."""

import gzip
import hashlib
import json
import shutil
import subprocess
import tarfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from declarations import BETWEEN_REQUESTS, WORKER
from harness import BUILD, CommandFailed
from test_apply import write_vms
from test_files import fail_over
from test_open_images import image_of, tar_of
from test_services import EXAMPLES

REPORTER = BUILD / "guests/reporter"
SERVICE = """FROM scratch
COPY python /
COPY serve /usr/local/bin/
ENV JOURNAL=books.db COLOUR=red SIZE=small OLD=1
WORKDIR /var/lib/shop
EXPOSE 8080 53/udp
CMD ["serve"]
"""


def tool(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stderr
    return done.stdout


class Workshop:
    """A folder with buildah's store, and the files that a recipe may copy."""

    def __init__(self, folder):
        self.folder, self.context = folder, folder / "context"
        self.context.mkdir()

    def buildah(self, *arguments):
        return tool("buildah", "--root", self.folder / "store", "--runroot", self.folder / "run",
                    "--storage-driver", "vfs", *arguments, cwd=self.folder)

    def build(self, name, recipe, *options):
        (self.context / "Containerfile").write_text(recipe)
        self.buildah("build", "--pull-never", "--tag", name, *options, self.context)
        self.buildah("push", name, f"oci:{name}:{name}")
        return self.folder / name

    def script(self, name, text):
        (self.context / name).write_text(text)
        (self.context / name).chmod(0o755)


@pytest.fixture(scope="module")
def workshop(tmp_path_factory):
    workshop = Workshop(tmp_path_factory.mktemp("images"))
    yield workshop
    shutil.rmtree(workshop.folder)


@pytest.fixture(scope="module")
def small(workshop):
    """A layout with two layers, whose entrypoint is found by PATH."""
    shutil.copy(REPORTER, workshop.context / "report")
    workshop.script("by-path", "#!  /opt/bin/report  one argument \nmore")
    workshop.script("by-env", "#!/usr/bin/env report\n")
    workshop.script("by-shell", "#!/bin/sh\nexec report\n")
    workshop.script("for-arm", "")
    (workshop.context / "for-arm").write_bytes(REPORTER.read_bytes()[:18] + b"\xb7\0" + bytes(100))
    (workshop.context / "passwd").write_text("daemon:x:1:1::/usr/sbin:\nroot:x:0:0::/root:/bin/sh\n")
    (workshop.context / "group").write_text("staff:x:50:\nadm:x:4:nobody,daemon\n")
    workshop.build("base", "FROM scratch\nCOPY report by-* for-arm /opt/bin/\n")
    return workshop.build("small", 'FROM base\nCOPY passwd group /etc/\nENV PATH=/bin:/opt/bin'
                                   ' A="a b" B=b\n'
                                   'WORKDIR /srv/new\nENTRYPOINT ["report", "first"]\nCMD ["second"]\n')


@pytest.fixture
def layout(small, tmp_path):
    """A copy to change."""
    return shutil.copytree(small, tmp_path / "layout")


def configure(layout, *options):
    tool("umoci", "config", "--image", f"{layout}:small", *options)


def keel_run(*arguments):
    return subprocess.run([BUILD / "bin/keel", "--json", "run", *map(str, arguments)], input="", text=True,
                          capture_output=True, timeout=120)


def by_first_word(text):
    lines = defaultdict(list)
    for line in text.splitlines():
        lines[line.partition(" ")[0]].append(line.partition(" ")[2])
    return lines


def report(*arguments):
    done = keel_run(*arguments)
    assert done.returncode == 0, done.stderr
    return by_first_word(done.stderr)


def refusal(*arguments):
    done = keel_run(*arguments)
    assert done.returncode in (2, 3) and "argument /" not in done.stderr, done.stderr
    return json.loads(done.stdout).get("reason"), done.stderr


def blob(layout, descriptor):
    return layout / "blobs" / descriptor["digest"].replace(":", "/")


def manifest_of(layout):
    index = json.loads((layout / "index.json").read_text())
    return json.loads(blob(layout, index["manifests"][0]).read_text())


def write_list(folder, entry):
    (folder / "manifest.json").unlink(missing_ok=True)
    (folder / "manifest.json").write_text(json.dumps([entry]))


def convert(layout, form, path, *options):
    tool("skopeo", "copy", *options, f"oci:{layout}:small", f"{form}:{path}:small")
    return path


def as_docker_25(layout, path):
    """The layout, and beside it a list in the old form that names the same files."""
    manifest = manifest_of(layout)
    names = [str(blob(Path(), one)) for one in (manifest["config"], *manifest["layers"])]
    write_list(layout, {"Config": names[0], "RepoTags": None, "Layers": names[1:]})
    tool("tar", "-cf", path, "-C", layout, ".")
    return path


def as_old_docker(layout, path):
    """Its list names each layer by a folder, where a repeated one is a link."""
    folder = path.with_name("old")
    folder.mkdir()
    tool("tar", "-xf", convert(layout, "docker-archive", path), "-C", folder)
    links = {link.resolve().name: str(link.relative_to(folder)) for link in folder.glob("*/layer.tar")}
    listed, = json.loads((folder / "manifest.json").read_text())
    write_list(folder, listed | {"Layers": [links[name] for name in listed["Layers"]]})
    tool("tar", "-czf", path, "-C", folder, ".")
    return path


FORMS = {
    "layout": lambda layout, path: layout,
    "oci-archive": lambda layout, path: convert(layout, "oci-archive", path),
    "zstd-layers": lambda layout, path: convert(layout, "oci", path, "--dest-compress-format", "zstd"),
    "docker-archive": lambda layout, path: convert(layout, "docker-archive", path),
    "docker-25": as_docker_25,
    "old-docker-gzipped": as_old_docker,
}


@pytest.mark.parametrize("form", FORMS)
def test_each_form_runs_with_its_settings_and_is_no_root(layout, tmp_path, form):
    image = FORMS[form](layout, tmp_path / "image")
    seen = report("--image", image)
    assert (seen["argument"], seen["folder"]) == (["/opt/bin/report", "first", "second"], ["/srv/new"])
    assert {"A=a b", "B=b", "PATH=/bin:/opt/bin", "HOME=/root"} <= set(seen["variable"])
    reason, message = refusal("--root", image, "--program", "/opt/bin/report")
    assert reason == "root_is_image" and "--image" in message


def test_options_override_the_image_as_in_docker(small):
    seen = report("--image", small, "--env", "B=mine", "--workdir", "/made/now", "--", "third")
    assert (seen["argument"], seen["folder"]) == (["/opt/bin/report", "first", "third"], ["/made/now"])
    assert {"A=a b", "B=mine"} <= set(seen["variable"]) and "B=b" not in seen["variable"]
    assert report("--image", small, "--workdir", "/opt", "--program", "./bin/report")["argument"] == [
        "/opt/bin/report"]
    assert "no executable file named report" in refusal("--image", small, "--env", "PATH=/bin")[1]


def test_a_script_gets_its_interpreter_as_on_linux(small):
    assert report("--image", small, "--program", "by-path", "--", "x")["argument"] == [
        "/opt/bin/report", "one argument", "/opt/bin/by-path", "x"]
    assert report("--image", small, "--program", "by-env")["argument"] == [
        "/opt/bin/report", "/opt/bin/by-env"]


def test_a_command_that_the_image_lacks_is_refused(layout):
    for entrypoint, missing in ("by-shell", "/bin/sh"), ("/bin/sh", "/bin/sh"), ("tini", "named tini"):
        configure(layout, f"--config.entrypoint={entrypoint}")
        reason, message = refusal("--image", layout)
        assert reason == "bad_image" and f"no executable file {missing}" in message
        assert report("--image", layout, "--program", "report")["argument"] == ["/opt/bin/report"]


@pytest.mark.parametrize("user, ids, home", [
    ("daemon", "1:1 and 1 groups", "/usr/sbin"), ("1:staff", "1:50 and 0 groups", "/usr/sbin"),
    ("1000", "1000:0 and 0 groups", "/"), ("0:7", "0:7 and 0 groups", "/root")])
def test_the_program_runs_as_the_images_user(layout, user, ids, home):
    configure(layout, f"--config.user={user}")
    seen = report("--image", layout)
    assert seen["user"] == [ids] and f"HOME={home}" in seen["variable"]
    assert report("--image", layout, "--user", "root")["user"] == ["0:0 and 0 groups"]
    assert refusal("--image", layout, "--user", f"{user}x")[0] == "bad_image"


@pytest.mark.parametrize("settings, reason, words, way_out", [
    (["--config.entrypoint=for-arm"], "feature", "another architecture", []),
    (["--architecture=arm64"], "feature", "linux/arm64", []),
    (["--os=windows"], "feature", "windows/amd64", []),
    (["--config.exposedports=80", "--config.exposedports=443/tcp"], "choice", "443", ["--http", 0]),
    (["--clear=config.entrypoint", "--clear=config.cmd"], "choice", "no entrypoint", ["--", "report"]),
])
def test_what_cannot_run_is_refused_by_name(layout, settings, reason, words, way_out):
    configure(layout, *settings)
    given, message = refusal("--image", layout)
    assert given == f"image_needs_{reason}" and words in message
    if way_out:
        assert report("--image", layout, *way_out)["argument"] == ["/opt/bin/report"] + (
            [] if "report" in way_out else ["first", "second"])


def test_one_of_several_images_is_chosen_by_name_or_platform(workshop, small, layout, tmp_path):
    configure(layout, "--tag", "other", "--config.cmd=other")
    reason, message = refusal("--image", layout)
    assert reason == "image_needs_choice" and "other" in message and "--image-name" in message
    assert report("--image", layout, "--image-name", "other")["argument"][-1] == "other"
    assert "no image named third" in refusal("--image", layout, "--image-name", "third")[1]

    configure(layout, "--tag", "arm", "--config.cmd=arm", "--architecture=arm64")
    workshop.buildah("manifest", "create", "both")
    for tag, options in (("arm", []), ("other", ["--variant=v3"]), ("small", [])):
        workshop.buildah("manifest", "add", *options, "both", f"oci:{layout}:{tag}")
    both = tmp_path / "both"
    workshop.buildah("manifest", "push", "--all", "both", f"oci:{both}:both")
    assert report("--image", both)["argument"][-1] == "second"
    blob(both, manifest_of(both)["manifests"][0]).unlink()  # As when only one platform was pulled.
    assert report("--image", both)["argument"][-1] == "second"


def test_layers_flatten_to_the_folder_that_they_were_made_from(layout, tmp_path):
    image, bundle = f"{layout}:small", tmp_path / "bundle"
    tool("umoci", "unpack", "--rootless", "--image", image, bundle)
    tree = bundle / "rootfs/t"
    tree.mkdir()
    for changes in ("mkdir -p gone/deep opaque real linked; printf 1 | tee gone/deep/a opaque/a real/a"
                    f" linked/a a b é {'n' * 200}; ln a a2; ln b b2; ln é é2; chmod 4750 b",
                    "rm -r gone linked a b2; ln -s real linked; printf 2 > a; ln -s /etc/passwd out"):
        tool("bash", "-ec", changes, cwd=tree)
        tool("umoci", "repack", "--refresh-bundle", "--image", image, bundle)
    tool("bash", "-ec", "rm opaque/a; printf 3 | tee opaque/c linked/c", cwd=tree)
    tool("umoci", "insert", "--rootless", "--image", image, "--opaque", tree / "opaque", "/t/opaque")
    tool("umoci", "insert", "--rootless", "--image", image, tree / "real/c", "/t/linked/c")
    expected = by_first_word(tool(REPORTER, env={"TREE": tree}))["file"]
    assert {"./real/a", "./real/c", "./opaque/c", "./a2"} <= {line.split()[0] for line in expected}
    assert sorted(report("--image", layout, "--env", "TREE=/t")["file"]) == sorted(expected)


def test_a_damaged_image_is_refused(layout, tmp_path):
    def check(image, words):
        reason, message = refusal("--image", image)
        assert reason == "bad_image" and words in message

    archive = convert(layout, "docker-archive", tmp_path / "image")
    whole = archive.read_bytes()
    for damaged, words in ((whole.replace(b"daemon:x", b"daemon:y"), "layer 2 of 2 does not match"),
                           (whole.replace(b"B=b", b"B=c"), ".json does not match"),
                           (whole[:len(whole) // 2], "not a whole tar"),
                           (gzip.compress(whole)[:-4], "cut short"),
                           (bytes(1024), "--root")):
        archive.write_bytes(damaged)
        check(archive, words)
    layer = blob(layout, manifest_of(layout)["layers"][0])
    layer.write_bytes(gzip.compress(gzip.decompress(layer.read_bytes()), 1))
    check(layout, "does not match its digest")
    layer.unlink()
    check(layout, "is missing")
    for descriptor, words in (({"digest": "sha256:../../../index.json"}, "not a SHA-256"), ({}, "malformed")):
        (layout / "index.json").write_text(json.dumps({"manifests": [descriptor]}))
        check(layout, words)


def test_a_list_cannot_name_a_file_outside_its_folder(layout, tmp_path):
    as_docker_25(layout, tmp_path / "unused")
    listed, = json.loads((layout / "manifest.json").read_text())
    shutil.copy(layout / listed["Layers"][0], tmp_path / "outside")
    for path in ("../outside", str(tmp_path / "outside")):
        write_list(layout, listed | {"Layers": [path, listed["Layers"][1]]})
        assert "outside is missing" in refusal("--image", layout)[1]


@pytest.mark.parametrize("compression", ["gz", "xz", "bz2"])
def test_a_root_may_be_compressed_and_has_a_working_folder(tmp_path, compression):
    root = tmp_path / "root"
    with tarfile.open(root, f"w:{compression}") as archive:
        archive.add(REPORTER, "bin/report")
    options = ["--root", root, "--program", "/bin/report", "--workdir"]
    assert report(*options, "/bin")["folder"] == ["/bin"]
    missing = keel_run(*options, "/none")
    assert missing.returncode == 1 and "cannot start in the folder /none" in missing.stderr
    damaged = bytearray(root.read_bytes())
    damaged[-6] ^= 1  # In a checksum.
    root.write_bytes(damaged)
    assert "cannot be decompressed" in refusal(*options, "/bin")[1]


@pytest.fixture(scope="module")
def service(workshop):
    """The Python example behind a script, and a second release that lacks a file and changes variables."""
    tool(EXAMPLES / "python/make-root", workshop.context / "python")
    workshop.script("serve", "#!/usr/bin/env python3\n" + (EXAMPLES / "python/settle.py").read_text())
    first = workshop.build("first", SERVICE)
    second = shutil.copytree(first, workshop.folder / "second")
    image = f"{second}:first"
    tool("umoci", "insert", "--image", image, "--whiteout", "/settle.py")
    tool("umoci", "config", "--image", image, "--clear=config.env", "--config.env=JOURNAL=books.db",
         "--config.env=COLOUR=blue", "--config.env=SIZE=large")
    return first, second


def pay(cluster, vm, request):
    head, _, body = cluster.send(vm, request, timeout=90).partition("\r\n\r\n")
    assert " 200 " in head, head + body
    return int(body)


def variables(cluster, vm):
    given = cluster.vm(vm)["program"]["env"]
    return {name: given[name] for name in given.keys() & {"COLOUR", "SIZE", "OLD"}}


def test_a_service_keeps_its_books_through_a_failover_and_a_new_image(cluster, service, tmp_path):
    first, second = service
    cluster.keel("vm", "create", "shop", "--image", first, "--memory", 128, "--env", "SIZE=mine",
                 *BETWEEN_REQUESTS)
    assert variables(cluster, "shop") == {"COLOUR": "red", "SIZE": "mine", "OLD": "1"}

    def client(name):
        totals = []
        while not failed_over.done() or len(totals) < 10:
            totals.append(pay(cluster, "shop", f"{name} 1"))
        assert totals == list(range(1, len(totals) + 1))
        return len(totals)
    with ThreadPoolExecutor(5) as pool:
        failed_over = pool.submit(fail_over, cluster, "shop")
        paid = list(pool.map(client, "abcd"))
        failed_over.result()

    cluster.keel("vm", "restart", "shop", "--image", second)
    assert variables(cluster, "shop") == {"COLOUR": "blue", "SIZE": "mine"}
    assert pay(cluster, "shop", "a 1") == paid[0] + 1
    cluster.keel("vm", "export", "shop", tmp_path / "export")
    disk = tmp_path / "export/disk.img"
    assert "settle.py" not in tool("/sbin/debugfs", "-R", "ls /", disk)
    tool("/sbin/debugfs", "-R", f"rdump /var/lib/shop {tmp_path}", disk)
    assert int(tool("sqlite3", tmp_path / "shop/books.db", "select count(*) from credits")) == sum(paid) + 1
    shutil.rmtree(tmp_path / "export")

    cluster.keel("vm", "restart", "shop", "--back")
    assert variables(cluster, "shop") == {"COLOUR": "red", "SIZE": "mine", "OLD": "1"}
    assert pay(cluster, "shop", "b 1") == paid[1] + 1


def test_a_new_image_does_not_undo_what_the_operator_chose(cluster, layout, tmp_path):
    shutil.copy(BUILD / "guests/starter", tmp_path / "starter")
    tool("umoci", "insert", "--rootless", "--image", f"{layout}:small", tmp_path / "starter", "/bin/starter")
    configure(layout, "--config.entrypoint=starter", "--config.exposedports=80")
    (tmp_path / "secret").write_text("hidden")
    cluster.keel("vm", "create", "vm", "--image", layout, "--http", 0, "--workdir", "/mine",
                 "--secret", f"A={tmp_path}/secret", *WORKER, "--", "mine")
    with pytest.raises(CommandFailed, match="a command that is not its image's"):
        cluster.keel("vm", "restart", "vm", "--image", layout)
    cluster.keel("vm", "restart", "vm", "--image", layout, "--")
    configure(layout, "--config.cmd=newer")
    program = cluster.keel("vm", "restart", "vm", "--image", layout)["program"]
    assert (program["args"], program["http"], program["secrets"]) == (["newer"], None, ["A"])
    assert program["env"]["KEEL_WORKDIR"] == "/mine"
    with pytest.raises(CommandFailed, match="cannot start in the folder /none"):
        cluster.keel("vm", "restart", "vm", "--program", "/bin/starter", "--workdir", "/none")
    assert cluster.send("vm", "count") == "1"


def test_apply_rolls_out_an_image_and_then_finds_no_change(cluster, service, tmp_path):
    def apply(image, **keys):
        file = write_vms(tmp_path, name="shop", image=str(image), memory=128, env={"SIZE": "mine"},
                         safe_to_end="between-requests", **keys)
        cluster.keel("apply", file, "--yes", "--watch", 0)
        assert cluster.keel("apply", file, "--plan")["unchanged"] == 1
        return variables(cluster, "shop")

    assert apply(service[0]) == {"COLOUR": "red", "SIZE": "mine", "OLD": "1"}
    assert pay(cluster, "shop", "a 1") == 1
    assert apply(service[1], workdir="/elsewhere") == {"COLOUR": "blue", "SIZE": "mine"}
    assert pay(cluster, "shop", "a 1") == 2
    assert cluster.vm("shop")["program"]["env"]["KEEL_WORKDIR"] == "/elsewhere"
    for keys, words in (({"user": "nobody"}, "no entry for nobody"), ({"root": "."}, "root")):
        with pytest.raises(CommandFailed, match=words):
            apply(service[0], **keys)


def test_an_index_may_list_what_is_no_image(layout):
    index = json.loads((layout / "index.json").read_text())
    digest = hashlib.sha256(b"<a/>").hexdigest()
    (layout / "blobs/sha256" / digest).write_bytes(b"<a/>")
    index["manifests"].append({"mediaType": "application/xml", "digest": f"sha256:{digest}", "size": 4})
    (layout / "index.json").write_text(json.dumps(index))
    assert report("--image", layout)["argument"][0] == "/opt/bin/report"


def test_home_stays_with_the_user_that_the_operator_chose(steady_cluster, layout):
    c = steady_cluster
    c.keel("vm", "create", "vm", image=layout, user="daemon", no_wait=True)
    c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")
    c.keel("vm", "restart", "vm", image=layout, no_wait=True)
    variables = c.vm("vm")["program"]["env"]
    assert (variables["HOME"], variables["KEEL_USER"]) == ("/usr/sbin", "1:1,4")


def test_home_stays_when_a_new_image_renumbers_the_chosen_user(steady_cluster, tmp_path):
    def image(passwd):
        layer = tar_of({"app": REPORTER.read_bytes(), "etc/passwd": passwd})
        (tmp_path / "image.tar").write_bytes(image_of(layer, "/app"))
        return tmp_path / "image.tar"

    def restart(**options):
        c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")
        renumbered = image(b"web:x:1000:1000::/srv:\napp:x:1001:1001::/tmp:\n")
        c.keel("vm", "restart", "vm", image=renumbered, no_wait=True, **options)
        variables = c.vm("vm")["program"]["env"]
        return variables["HOME"], variables["KEEL_USER"]

    c = steady_cluster
    c.keel("vm", "create", "vm", image=image(b"app:x:1000:1000::/tmp:\n"), user="app", no_wait=True)
    assert restart() == ("/tmp", "1000:1000")
    assert restart(user="web") == ("/srv", "1000:1000")
