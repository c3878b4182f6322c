"""Keys and exposures that 0.5.0 stored, through an upgrade."""

from harness import BUILD, wait_for
from test_gateway import ask, program  # noqa: F401
from upgrade.servers import H1, H4, HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import PLACES, Operator


def test_keys_stop_repeats_and_no_status_frees_one_unless_it_is_chosen(program, tmp_path):  # noqa: F811
    old, folder = released_build("0.5.0"), tmp_path / "site"
    write_folders(old / "bin/keel", folder)

    def runs(key, status=200, via=H4, method="POST"):
        headers = {"Idempotency-Key": key, "X-Api-Key": "alice", "Branch": "east"}
        path = f"/?tag={key}&status={status}"
        return ask(c, "old.example", path, None, headers, method, via=via).json()["run"]

    def upgrade(host):
        c.wait_until_protected("vm", timeout=120)
        site.stop(host)
        site.installed[host] = BUILD
        Operator(site).start(host)

    with Site.open(folder, old) as site:
        c = site.cluster
        for host in HOSTS:
            settings = site.folder(host) / "keeld.toml"
            settings.write_text(f'gateway_address = "{c.gateway(host)}"\n{settings.read_text()}')
        site.start_all()
        site.keel("vm", "create", "vm", "--program", program, "--http", 8080, *PLACES,
                  "--expose", "old.example", "--credential-header", "Branch")
        assert [runs("kept"), runs("limited", 429), runs("limited", 429)] == [1, 1, 2]
        assert runs("read", method="GET") == 1
        site.keel("vm", "expose", "vm", "other.example", "--credential-header", "Branch")
        changed, = c.keel("vm", "expose", "vm", "other.example", "--key-lifetime", 500)["hostnames"]
        assert changed["settings"]["credential_headers"] == ["branch"]

        for host in reversed(HOSTS):
            upgrade(host)
            assert [runs("kept"), runs(host), runs(host, via=H1), runs("limited", 429)] == [1, 1, 1, 3]
            reads = [("read", H4), (f"read-{host}", H4), (f"read-{host}", H1)]
            assert [runs(key, via=via, method="GET") for key, via in reads] == [1, 1, 1]
        site.build = BUILD
        c.keel("vm", "unexpose", "vm", "other.example")
        again, = c.keel("vm", "expose", "vm", "other.example")["hostnames"]
        assert again["settings"] == changed["settings"]
        said = site.keel("host", "raise-level")
        assert "old.example: 401, 403, 404 and 429 no longer" in said and "other.example" not in said
        assert [runs(key) for key in ("kept", *HOSTS)] == [1] * 5
        c.keel("vm", "expose", "vm", "old.example", "--no-effect", "401,403,404,429")
        keys = map(str, range(10**6))
        wait_for(lambda: (key := next(keys)) and [runs(key, 429), runs(key, 429)] == [1, 2], "the choice")
        wait_for(lambda: runs(key := next(keys), method="GET") < runs(key, method="GET"), "the new level")
        assert runs("read", method="GET") == 1
    erase_data(folder)
