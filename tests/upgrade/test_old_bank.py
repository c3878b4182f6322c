"""A bank that is still on 0.3.0 beside this release's hosts."""

import shutil
from contextlib import closing

from harness import BUILD, CommandFailed
from harness.api import Api, tls_context
from upgrade.servers import ADDRESSES, H4, Site, erase_data, released_build, write_folders
from upgrade.stored import on_demand


@on_demand
def test_a_revocation_does_not_succeed_while_the_bank_takes_the_key(tmp_path):
    directory = tmp_path / "prod"
    write_folders(BUILD / "bin/keel", directory)
    try:
        with Site.open(directory, BUILD) as site:
            site.installed["bank"] = released_build("0.3.0")
            site.start_all()
            try:
                site.cluster.keel("cert", "revoke", f"host:{H4}", "--cut-off")
            except CommandFailed as unsure:
                assert unsure.code == 5 and "bank" in str(unsure)
                return
            shutil.copy(directory / "profile.toml", site.folder(H4))
            with closing(Api([ADDRESSES["bank"]], tls_context(site.folder(H4)), 2)) as api:
                try:
                    status = api.call("GET", "/v1/ping", timeout=0).status
                except TimeoutError:
                    status = None
            assert status != 200
    finally:
        erase_data(directory)
