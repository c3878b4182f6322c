"""Seeds of the simulator in which a VM once stayed silent."""
import subprocess

import pytest

from harness import BUILD


@pytest.mark.parametrize("seed", [102002621, 102030052, 102038588, 53429376])
def test_every_vm_answers(seed):
    assert subprocess.run([BUILD / "bin/keel-sim", "--seed", str(seed)]).returncode == 0
