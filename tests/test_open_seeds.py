"""Seeds of the simulator in which a VM stays silent. A change to the protocol can hide one without a fix."""
import subprocess

import pytest

from harness import BUILD
from open_bugs import open_bug


@open_bug("a simulated VM stays silent", race=True)
@pytest.mark.parametrize("seed", [102002621, 102030052, 102038588])
def test_every_vm_answers(seed):
    assert subprocess.run([BUILD / "bin/keel-sim", "--seed", str(seed)]).returncode == 0
