"""The lease store is emptied in the middle of an upgrade."""

import os
import shutil
import signal

from harness import BUILD, wait_for
from open_bugs import open_bug
from upgrade.conftest import opened
from upgrade.servers import H1, H2, H3, H4, released_build, write_folders


@open_bug("A new host seals an emptied lease store at its own level, and the older hosts exit")
def test_older_hosts_run_on_although_a_new_one_finds_the_empty_store_first(tmp_path):
    released, old = released_build("0.7.0"), (H1, H2, H3)
    write_folders(released / "bin/keel", tmp_path / "prod")
    with opened(tmp_path / "prod", released) as site:
        site.start("lease", "bank", *old)
        assert all(site.await_start(host) for host in old)
        for host in old:
            os.killpg(site.processes[host].pid, signal.SIGSTOP)
        site.crash("lease")
        shutil.rmtree(site.folder("lease") / "data")
        (site.folder("lease") / "marks/used").unlink(missing_ok=True)
        site.installed[H4] = BUILD
        site.start("lease", H4)
        assert site.await_start(H4)
        for host in old:
            os.killpg(site.processes[host].pid, signal.SIGCONT)

        wait_for(lambda: any(site.processes[host].poll() is not None for host in old)
                 or site.cluster.events(kind="lease_store_old"), "the older hosts to meet the store")
        assert all(site.processes[host].poll() is None for host in old)
