"""A host of 0.6.0 has room for 8 outlets, so more wait for the level."""

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed
from https_receiver import Receiver
from test_many_outlets import NAMES, options
from upgrade import veteran
from upgrade.servers import HOSTS, Site, erase_data, released_build, write_folders
from upgrade.stored import guest
from upgrade.test_rolling import Operator

FEW, MANY = NAMES[:8], NAMES[:9]


def test_a_ninth_outlet_is_refused_until_the_level_has_risen(tmp_path):
    folder, released = tmp_path / "site", released_build("0.6.0")
    write_folders(released / "bin/keel", folder)
    try:
        with Site.open(folder, released) as site, Receiver(site.cluster, tmp_path) as bank:
            site.configure("".join(bank.table(name, veteran.KEYED) for name in MANY))
            site.start_all()
            cluster, program = site.cluster, guest(tmp_path, "veteran")
            old = veteran.create(site, tmp_path, "old", *options(FEW))
            for host in HOSTS:
                Operator(site).install(host, BUILD)
            restart = ["vm", "restart", "old", "--program", program, *options(MANY)]
            for command in (restart, ["vm", "create", "new", "--program", program, "--http", 8080,
                                      *options(MANY)]):
                with pytest.raises(CommandFailed, match="more than 8 outlets only after .*raise-level"):
                    cluster.keel(*command)

            cluster.keel("host", "raise-level")
            assert old.call(f"/{FEW[-1]}/pay", "eighth") == (201,)  # With the kernel of 0.6.0.
            assert old.call(f"/{MANY[-1]}/pay", "early") == (404, "invalid")
            cluster.keel("vm", "set", "old", *BETWEEN_REQUESTS)
            cluster.keel(*restart)
            assert old.call(f"/{MANY[-1]}/pay", "ninth") == (201,)
            keys = [seen.headers["Idempotency-Key"] for seen in bank.arrivals["/v1/pay"]]
            assert keys == ["eighth", "ninth"]

            cluster.keel("vm", "export", "old", tmp_path / "export")
            with pytest.raises(CommandFailed, match="newer"):
                site.keel("vm", "import", "copy", tmp_path / "export")
    finally:
        erase_data(folder)
