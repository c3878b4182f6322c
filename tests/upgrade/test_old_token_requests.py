"""The holder decides what is a payment, so a guest's old kernel makes no difference."""

import test_http_outlets
from harness import BUILD, wait_for
from https_receiver import Gate, Receiver
from test_call_keys import crash
from test_http_outlets import Relay
from test_token_requests import GRANT, leave, listed
from upgrade.servers import H1, H2, H3, HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator

relay_program = test_http_outlets.program
NEW, OLD = H1, H2


def test_an_old_kernels_token_requests_are_never_owed(tmp_path, relay_program):
    old, folder, gate = released_build("0.6.0"), tmp_path / "site", Gate()
    write_folders(old / "bin/keel", folder)
    with Site.open(folder, old) as site, Receiver(site.cluster, tmp_path) as bank:
        for host in HOSTS:
            settings = site.folder(host) / "keeld.toml"
            settings.write_text(settings.read_text() + bank.table("plain"))
        site.start_all()
        c = site.cluster
        relay = Relay(c, relay_program, "--outlet", "plain", "--restart", "always",
                      "--hosts", f"{OLD},{H3},{NEW}", receiver=bank)
        c.wait_until_protected(relay.name, timeout=120)
        site.stop(NEW)
        site.installed[NEW] = BUILD
        Operator(site).start(NEW)
        c.wait_until_protected(relay.name, timeout=120)
        c.keel("vm", "move", relay.name, to=NEW, timeout=100)

        place = relay.place(gate, gate)
        leave(relay, place.path, GRANT)
        relay.await_answers()
        leave(relay, place.path, GRANT, keep=True)
        wait_for(relay.calls, "the second request")
        crash(c, relay)
        gate.open()
        assert (listed(c, relay), relay.call(place, body=GRANT).verdict) == ([], (201,))
    erase_data(folder)
