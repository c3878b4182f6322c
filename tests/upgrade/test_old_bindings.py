"""Keys that 0.6.0 bound to their requests, through an upgrade."""

from harness import BUILD
from test_gateway import ask, program, refusal  # noqa: F401
from test_gateway_credentials import token
from upgrade.servers import H1, H2, H4, HOSTS, PLACES, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator


def test_gateways_of_both_releases_know_each_others_repeats(program, tmp_path):  # noqa: F811
    old, folder = released_build("0.6.0"), tmp_path / "site"
    write_folders(old / "bin/keel", folder)

    def send(key, via, issued, boundary="a", server="a"):
        headers = {"Idempotency-Key": key, "X-Token": token("alice", issued),
                   "Cookie": f"user=alice; SERVERID={server}",
                   "Content-Type": f"multipart/form-data; boundary={boundary}"}
        return ask(c, "old.example", f"/?tag={key}", f"--{boundary}\r\n\r\n100\r\n--{boundary}--", headers,
                   via=via)

    with Site.open(folder, old) as site:
        c = site.cluster
        for host in HOSTS:
            settings = site.folder(host) / "keeld.toml"
            settings.write_text(f'gateway_address = "{c.gateway(host)}"\n{settings.read_text()}')
        site.start_all()
        site.keel("vm", "create", "vm", "--program", program, "--http", 8080, *PLACES,
                  "--expose", "old.example", "--credential-header", "!X-Token")
        assert send("kept", H1, 1).json()["run"] == 1

        for host in reversed(HOSTS):
            c.wait_until_protected("vm", timeout=120)
            site.stop(host)
            site.installed[host] = BUILD
            Operator(site).start(host)
            if host == H4:  # Its copies must stop at the end of an older host's shorter state image.
                site.keel("vm", "create", "new", "--program", program, "--http", 8080, "--hosts",
                          f"{H4},{H1},{H2}")
                assert c.wait_until_protected("new")["primary"] == H4
            tries = [("kept", H4), (f"new-{host}", H4), (f"new-{host}", H1), (f"old-{host}", H1),
                     (f"old-{host}", H4)]
            assert [send(key, via, at).json()["run"] for at, (key, via) in enumerate(tries)] == [1] * 5

        # Only what a new gateway has bound can be repeated in another form.
        assert send(f"new-{H4}", H1, 9, "b", "b").json()["run"] == 1
        assert refusal(send("kept", H1, 9, "b", "b")) == (422, "key-mismatch", True)
    erase_data(folder)
