"""The audit trail of operators' actions."""

import hashlib
import shutil
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, keel
from harness.cluster import run, wait_for


def trail(cluster, **options):
    """A result is written just after its answer has left."""
    def complete():
        actions = cluster.keel("audit", **options)["actions"]
        return all(action["status"] for action in actions) and actions
    return wait_for(complete, "every action's result")


def folder_of(cluster, host):
    return Path(cluster.servers[host]["events"]).with_name("audit")


def test_each_action_is_there_once_under_its_certificates_name(cluster):
    ana = keel("cert", "issue", "ana", operator=True, dir=cluster.directory)["profile"]
    program = BUILD / "guests/settle"
    keel("--profile", ana, "vm", "create", "teller", "--program", program, "--hosts", "h1,h2,h3",
         "--env", "PIN=private", "--", "private")
    cluster.send("teller", "count")
    cluster.keel("vm", "list")
    assert cluster.call("GET", "/v1/vms/teller/console", via=["h4"]).status == 200  # h4 passes it on.
    with closing(HTTPSConnection(cluster.servers["h1"]["address"], context=cluster.tls)) as connection:
        connection.request("POST", "/v1/vms/teller/stop", headers={"Keel-Forwarded-By": "h2"})
        assert connection.getresponse().status == 200
    with pytest.raises(CommandFailed):
        keel("--profile", ana, "host", "cordon", "nowhere")

    actions = trail(cluster)
    assert [(one["by"], one["action"], one["vm"] or one["host"], one["error"]) for one in actions] == [
        ("operator:ana", "vm create", "teller", None), ("operator:operator", "vm logs", "teller", None),
        ("operator:operator", "vm stop", "teller", None),
        ("operator:ana", "host cordon", "nowhere", "not_found")]
    assert actions[0]["parameters"]["sha256"] == hashlib.sha256(program.read_bytes()).hexdigest()
    assert trail(cluster, by="ana", last=1) == actions[3:]
    assert trail(cluster, vm="teller") == actions[:3]
    assert "host cordon nowhere" in run(BUILD / "bin/keel", "--profile", ana, "audit")
    for host in cluster.hosts:
        assert not any(b"private" in file.read_bytes() for file in folder_of(cluster, host).glob("*"))


def test_it_outlives_the_lease_store_and_every_disk_that_first_held_it(cluster):
    cluster.create_vm("teller")
    cluster.dev("kill", "lease-store")
    assert cluster.call("GET", "/v1/vms/teller/console", via=["h1"], patience=30).status == 200
    cluster.dev("restart", "lease-store")
    actions = trail(cluster)
    assert [one["action"] for one in actions] == ["vm create", "vm logs"]

    def lose(*hosts):
        cluster.dev("kill", *hosts)
        for host in hosts:
            shutil.rmtree(folder_of(cluster, host), ignore_errors=True)
        assert trail(cluster) == actions
        cluster.dev("restart", *hosts)

    def sizes(file):
        paths = (folder_of(cluster, host) / f"{file}.jsonl" for host in cluster.hosts)
        return [path.stat().st_size for path in paths if path.exists()]

    whole = {file: max(sizes(file)) for file in {one["id"].rpartition("-")[0] for one in actions}}
    lose("h1", "h2")
    wait_for(lambda: all(sizes(file).count(size) >= 3 for file, size in whole.items()), "new copies",
             timeout=60)
    lose("h3", "h4")


def test_an_action_that_no_host_can_record_is_not_done(cluster):
    for host in cluster.hosts:
        folder_of(cluster, host).write_text("in the way")
    response = cluster.api(["h1"], patience=30).once("POST", "/v1/hosts/h2/cordon")
    assert (response.status, b"audit trail" in response.body) == (503, True)
    assert cluster.keel("status")["hosts"]["inactive"] == []

    folder_of(cluster, "h1").unlink()
    assert cluster.call("POST", "/v1/hosts/h2/cordon", via=["h1"]).status == 200
    assert (trail(cluster)[-1]["action"], trail(cluster)[-1]["status"]) == ("host cordon", 200)


@pytest.mark.parametrize("command", ["ok-to-stop", "remove"])
def test_hosts_that_are_retired_leave_their_lines_behind(start_cluster, command):
    cluster = start_cluster(hosts=6, racks=3, stand_ins=True)
    wait_for(lambda: len(cluster.get("/v1/hosts", via=["h1"])["hosts"]) == 6, "every host")
    assert cluster.call("POST", "/v1/hosts/h1/uncordon", via=["h1"]).status == 200
    actions = trail(cluster)
    (file,) = (path.name for path in folder_of(cluster, "h1").iterdir())

    def keepers():
        return [host for host in cluster.hosts if (folder_of(cluster, host) / file).exists()]

    wait_for(lambda: len(keepers()) >= 3, "three copies")
    old = keepers()
    new = [host for host in cluster.hosts if host not in old]
    if command == "ok-to-stop":
        assert cluster.get(f"/v1/hosts/h1/ok-to-stop?also={','.join(old[1:])}", via=new, patience=10)["ok"]
    for host in old if command == "remove" else []:
        assert cluster.call("DELETE", f"/v1/hosts/{host}", via=new, patience=10).status == 200
    cluster.dev("kill", *old)
    assert actions[0] in cluster.keel("audit", all=True)["actions"]


def test_a_host_with_the_only_copy_of_a_line_may_not_stop(cluster):
    for host in cluster.hosts[1:]:
        folder_of(cluster, host).write_text("in the way")
    assert cluster.call("POST", "/v1/hosts/h1/cordon", via=["h1"]).status == 200
    verdict = cluster.get("/v1/hosts/h1/ok-to-stop", patience=10)
    assert not verdict["ok"] and "audit trail" in verdict["reason"]


def test_it_has_changes_that_are_refused_early_and_long_values(cluster):
    assert cluster.call("DELETE", "/v1/vms/teller?secret=private").status == 400
    assert cluster.call("POST", "/v1/vms/teller/stop", bytes(2000)).status == 413
    also = ",".join(f"a-host-with-a-long-name-{number}" for number in range(20))
    cluster.call("POST", f"/v1/hosts/h9/lost?as_of=0&also={also}")
    wait_for(lambda: len(trail(cluster)) >= 3, "three lines")
    actions = trail(cluster)
    assert {(one["status"], *one["parameters"].values()) for one in actions if one["status"] == 400} >= {
        (400, "DELETE", "/v1/vms/teller", "secret")}
    assert [one["parameters"]["path"] for one in actions if one["status"] == 413] == ["/v1/vms/teller/stop"]
    assert also in [one["parameters"].get("also") for one in actions]


def test_it_has_an_operators_request_to_a_guest_and_nothing_of_its_data(cluster):
    cluster.create_vm("teller")
    cluster.keel("vm", "send", "teller", "settle private paid", client="desk", number=41)
    sent = trail(cluster)[-1]
    assert (sent["action"], sent["vm"], sent["status"]) == ("vm send", "teller", 200)
    assert sent["parameters"] == {"client": "desk", "number": "41"}


def test_it_tells_when_every_copy_of_a_file_is_gone(cluster):
    assert cluster.call("POST", "/v1/hosts/h1/uncordon").status == 200
    trail(cluster)
    names = wait_for(lambda: cluster.get("/v1/audit")["files"], "the file's name")
    assert cluster.keel("audit", all=True)["missing_files"] == []
    cluster.dev("kill", *cluster.hosts)
    for host in cluster.hosts:
        shutil.rmtree(folder_of(cluster, host), ignore_errors=True)
    cluster.dev("restart", *cluster.hosts)
    assert cluster.keel("audit")["missing_files"] == names
    with pytest.raises(CommandFailed, match=f"actions are missing.*{names[0]}"):
        cluster.keel("audit", all=True)


def test_one_damaged_copy_of_the_trail_hides_no_action(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("teller")
    for verb in ("stop", "start") * 15:
        assert cluster.call("POST", f"/v1/vms/teller/{verb}", via=["h1"], patience=30).status == 200
    actions = trail(cluster, all=True)
    own = max(folder_of(cluster, "h1").iterdir(), key=lambda path: path.stat().st_size)
    sound = own.read_bytes()
    copies = {host: folder_of(cluster, host) / own.name for host in cluster.hosts}
    wait_for(lambda: all(one.exists() and one.read_bytes() == sound for one in copies.values()), "the copies")

    def overwrite(copy, beginning):
        with copy.open("r+b") as file:
            file.write(beginning)

    for host, copy in copies.items():
        for damage in bytes(4096), sound.replace(b"teller", b"seller", 1):
            overwrite(copy, damage)
            read = cluster.keel("audit", all=True)
            assert (read["actions"], read["damaged_copies"]) == (actions, [f"{host}:{own.stem}"])
        overwrite(copy, sound)
    for copy in copies.values():
        overwrite(copy, bytes(4096))
    with pytest.raises(CommandFailed, match="actions may be missing"):
        cluster.keel("audit", all=True)


def write_one_action(cluster):
    """Returns the copies of its file, by host."""
    wait_for(lambda: len(cluster.get("/v1/hosts", via=["h1"])["hosts"]) == len(cluster.hosts), "every host")
    assert cluster.call("POST", "/v1/hosts/h1/uncordon", via=["h1"]).status == 200
    (own,) = wait_for(lambda: [path for path in folder_of(cluster, "h1").glob("*")
                               if b"result_of" in path.read_bytes()], "its result")

    def copies():
        paths = {host: folder_of(cluster, host) / own.name for host in cluster.hosts}
        found = {host: path for host, path in paths.items() if path.exists()}
        racks = {cluster.servers[host]["rack"] for host in found}
        return len(racks) == 3 and len({path.read_bytes() for path in found.values()}) == 1 and found
    return wait_for(copies, "a copy on each rack")


def misspell(copy):
    with copy.open("r+b") as file:
        file.write(copy.read_bytes().replace(b"uncordon", b"uncordoo"))


def test_a_lost_copy_is_not_made_again_from_a_damaged_one(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    copies = write_one_action(cluster)
    actions, sound = trail(cluster, all=True), copies["h1"].read_bytes()
    cluster.dev("kill", "h1")
    misspell(copies["h2"])
    copies["h3"].unlink()
    cluster.dev("restart", "h1")  # So the turn of h2 to repair comes first.
    assert wait_for(lambda: copies["h3"].exists() and copies["h3"].read_bytes(), "a new copy", 60) == sound
    misspell(copies["h3"])
    read = cluster.keel("audit", all=True)
    assert read["actions"] == actions
    assert read["damaged_copies"] == [f"{host}:{copies[host].stem}" for host in ("h2", "h3")]


def test_hosts_that_leave_together_hand_over_a_sound_copy(start_cluster):
    cluster = start_cluster(hosts=6, racks=3, lease_members=1)
    copies = write_one_action(cluster)
    actions = trail(cluster)
    for host in list(copies)[:-1]:
        misspell(copies[host])
    staying = [host for host in cluster.hosts if host not in copies]
    assert cluster.get("/v1/hosts/h1/ok-to-stop?also=" + ",".join(list(copies)[1:]), via=staying,
                       patience=10)["ok"]
    cluster.dev("kill", *copies)
    assert actions[0] in cluster.keel("audit", all=True)["actions"]


def test_a_reading_of_a_console_is_no_part_of_a_refused_one_or_of_a_namesakes(steady_cluster):
    c = steady_cluster

    def read(after):
        return c.call("GET", f"/v1/vms/teller/console?after={after}", via=["h1"], patience=30)

    assert read("start").status == 404
    for _ in range(2):
        c.create_vm("teller")
        cursor = read("start").headers["keel-cursor"]
        assert read(cursor).status == 200
        c.keel("vm", "delete", "teller")
    readings = [one["error"] for one in trail(c) if one["action"] == "vm logs"]
    assert readings == ["not_found", None, None]
