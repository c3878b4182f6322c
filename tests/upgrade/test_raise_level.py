"""The last step of an upgrade may come before the hosts have said which kernels their guests have."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from upgrade.servers import H1, H2, H3, H4
from upgrade.stored import after
from upgrade.test_dear_requests import dear_requests


@after(dear_requests, "0.4.0")
def test_the_command_waits_until_every_kernel_is_known(lifted):
    cluster = lifted.cluster
    lifted.crash(H1, H2, H3)
    with pytest.raises(TimeoutError, match="which kernel"):
        cluster.call("POST", "/v1/level", via=[H4], timeout=0)
    with ThreadPoolExecutor() as pool:
        raised = pool.submit(cluster.keel, "host", "raise-level")
        time.sleep(3)
        assert not raised.done(), raised.exception()
        lifted.start(H1, H2, H3)
        assert raised.result() == {"level": 10}
