"""A monthly batch is deployed, repeated, resized and taken back while hosts fail. Each month is paid once.

`--fault-seconds 100` makes the test go on for that long, and `--fault-seed` chooses the steps and faults.
"""

import itertools
import random
import time

from harness import wait_for
from test_restart import keel, repeating
from test_safe_to_end import succeeds
from test_treasury import fail_a_host
from treasury import WHOLE, books, build

LINES = 3


def test_each_run_of_a_batch_pays_once(start_cluster, tmp_path, pytestconfig):
    c = start_cluster(lease_members=1)
    seed = pytestconfig.getoption("fault_seed")
    dice, faults = random.Random(f"{seed} steps"), random.Random(f"{seed} faults")
    program = build("payrun", tmp_path / "payrun")[0]
    memory, turns = itertools.count(16), itertools.count()

    def until_final(*command):
        done = wait_for(lambda: (run := keel(c, *command)).returncode not in (4, 5) and run, "an answer", 300)
        print(*command, done.returncode, done.stderr)
        c.wait_for_vm("pay", lambda vm: vm["exit"], timeout=100)
        return done

    def apply(month, more=""):
        (tmp_path / "vms.toml").write_text(
            f'[[vm]]\nname = "pay"\nprogram = "{program}"\nrun = "{month}"\nmemory = {next(memory)}\n'
            f'env = {{MONTH = "{month}", COUNT = "{LINES}", PAUSE_MS = "300"{more}}}\nup_after_s = 0.5\n')
        return until_final("apply", tmp_path / "vms.toml", "--yes", "--watch", 0.5)

    def restart(month):
        return until_final("vm", "restart", "pay", "--program", program, "--run", month, "--env",
                           f"MONTH={month}", "--up-after", 0.5, "--timeout", 60)

    months = ["m0"]
    apply("m0")
    again = [lambda: apply(months[-1], f', TURN = "{next(turns)}"'),
             lambda: apply(dice.choice(months)),
             lambda: restart(dice.choice(months)),
             lambda: until_final("vm", "restart", "pay", "--back"),
             lambda: (keel(c, "vm", "stop", "pay"), keel(c, "vm", "start", "pay", "--no-wait"))]
    deadline = time.monotonic() + pytestconfig.getoption("fault_seconds")
    with repeating(lambda *_: fail_a_host(c, "pay", faults)):
        while len(months) < 3 or time.monotonic() < deadline:
            months.append(f"m{len(months)}")
            succeeds((apply if len(months) % 2 else restart)(months[-1]))
            for step in dice.sample(again, 3):
                step()
    assert books(c) == {f"{month}-{line}": WHOLE for month in months for line in range(LINES)}
