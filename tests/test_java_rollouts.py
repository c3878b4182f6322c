"""A Java service with an embedded database goes through good and bad rollouts, under load and with crashes.

`--rollouts 20` gives it 20 of each, and `--fault-seed` chooses the crashes.
"""

import asyncio
import base64
import itertools
import random
import re
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import pytest

from harness import BUILD, java, keel, wait_for
from test_apply import REFUSED, UNKNOWN, write_vms
from test_languages import SOURCES
from test_services import parsed

VMS = ["pay-1", "pay-2"]
CLIENTS_EACH = 3
BAD = ["throws", "adds a file", "some 500s", "exits", "renames a secret", "unhealthy", "wrong port", "hangs"]
CRASHES = ["host", "apply", "both", None]


class Releases:
    def __init__(self, folder):
        self.folder, self.root = folder, folder / "root"
        java.make_root(self.root)

    def declare(self, number, flaw="none"):
        source = (SOURCES / "Payments.java").read_text()
        java.build_app(self.root, "Payments", source.replace('RELEASE = "0"', f'RELEASE = "{number}"')
                       .replace('FLAW = "none"', f'FLAW = "{flaw}"'))
        (self.root / "app/broken.properties").unlink(missing_ok=True)
        if flaw == "adds a file":
            (self.root / "app/broken.properties").touch()
        (self.folder / "token").write_text(f"token{number}")
        # The default would only make these two slower to fail.
        waits = {"start_within_s": 10} if flaw in ("unhealthy", "wrong port") else {}
        return write_vms(self.folder, name="pay", count=len(VMS), root="root", program=java.PROGRAM,
                         args=java.arguments("Payments"), http=8080, health="/health", **waits,
                         memory=384, env=java.ENVIRONMENT | {"ROUND": str(number)},
                         safe_to_end="between-requests",
                         secrets={"KEY" if flaw == "renames a secret" else "TOKEN": "token"})


@pytest.fixture
def releases(tmp_path):
    yield Releases(tmp_path)
    shutil.rmtree(tmp_path / "root")


def get(c, vm, path):
    target = f"/v1/vms/{vm}/inbox/reader/{next(c.numbers)}?path={path}"
    response = parsed(c.call("PUT", target, timeout=120).body)
    assert response.status == 200
    return response.body.decode().strip()


def ledger_of(c, vm):
    rows = []
    while page := get(c, vm, f"/ledger?{rows[-1][0] if rows else 0}"):
        rows += [line.split() for line in page.splitlines()]
    return [(payment, amount) for _, payment, amount in rows]


@contextmanager
def paying(c):
    """Gives each payment's last word: "paid by RELEASE", or why it was not made."""
    replies, stop = {}, threading.Event()

    def pay(vm, client):
        with closing(c.api(patience=2)) as api:
            for number in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count(1)):
                payment = f"{vm}.{client}.{number}", str(number % 97 + 1)
                answer = api.call("PUT", f"/v1/vms/{vm}/inbox/{client}/{number}?path=/pay",
                                  " ".join(payment).encode(), timeout=600)
                assert answer.status == 200 or b'"abandoned"' in answer.body, answer.body
                reply = parsed(answer.body) if answer.status == 200 else None
                replies[payment] = ("abandoned" if not reply else str(reply.status) if reply.status != 200
                                    else reply.body.decode().strip())

    with ThreadPoolExecutor(len(VMS) * CLIENTS_EACH) as pool:
        clients = [pool.submit(pay, vm, f"c{number}") for vm in VMS for number in range(CLIENTS_EACH)]
        try:
            wait_for(lambda: len(replies) > 200, "the first payments", 120)
            yield replies
        finally:
            stop.set()
        for client in clients:
            client.result()


def assert_all_agree(c, replies):
    confirmed = sorted(payment for payment, reply in replies.items() if reply.startswith("paid"))
    assert sorted(payment for vm in VMS for payment in ledger_of(c, vm)) == confirmed
    applied = [entry for entry in c.audit() if entry["kind"] == "applied"]
    assert sorted(tuple(base64.b64decode(entry[field]).decode() for field in ("key", "value"))
                  for entry in applied) == confirmed
    assert all(entry["swapped"] for entry in applied)


def apply_through(c, file, crash, dice):
    """Gives the exit code of the run that was left to end, repeating it for as long as it says to."""
    command = [BUILD / "bin/keel", "--profile", c.profile, "apply", file, "--yes"]
    with subprocess.Popen(command) as applying:
        if crash:
            target = dice.choice(VMS)
            wait_for(lambda: applying.poll() is not None or "keel.rollout" in c.vm(target)["labels"],
                     "the rollout to reach a VM", 300)
            time.sleep(dice.expovariate(0.5))
            host = c.vm(target)["primary"]
            if crash != "host":
                applying.kill()
            if crash != "apply":
                c.dev("kill", host)
                time.sleep(dice.uniform(0, 3))
                c.dev("restart", host)
        code = applying.wait(600)
    for _ in range(3):
        code = subprocess.run(command, timeout=600).returncode if code < 0 or code == UNKNOWN else code
    return code


def test_the_ledger_the_replies_and_the_bank_agree(start_cluster, releases, pytestconfig):
    c = start_cluster(stand_ins=True)
    dice = random.Random(pytestconfig.getoption("fault_seed"))
    c.keel("apply", releases.declare(0), watch=0)
    flaws = [flaw for bad in itertools.islice(itertools.cycle(BAD), pytestconfig.getoption("rollouts"))
             for flaw in ("none", bad)]
    crashes = (crash for _ in flaws for crash in dice.sample(CRASHES, len(CRASHES)))
    good = [0]
    with paying(c) as replies:
        for number, (flaw, crash) in enumerate(zip(flaws, crashes), 1):
            print(f"rollout {number}: flaw {flaw}, crash of {crash}", flush=True)
            code = apply_through(c, releases.declare(number, flaw), crash, dice)
            assert code == (0 if flaw == "none" else REFUSED)
            good += [number] if flaw == "none" else []
            for vm in VMS:
                assert get(c, vm, "/release") == "{0} token{0} {0}".format(good[-1])
                assert c.wait_until_protected(vm)["labels"] == {}
    print(Counter(reply.split()[0] for reply in replies.values()))
    assert_all_agree(c, replies)
    # No bad release got past the first VM, and no good one failed a request.
    assert {reply for (payment, _), reply in replies.items() if not payment.startswith(VMS[0])} == {
        f"paid by {number}" for number in good}


@contextmanager
def counting_proxy(c):
    """Gives a profile that reaches every host through it, and a count of the bytes that pass either way."""
    passed, loop = Counter(), asyncio.new_event_loop()

    async def copy(reader, writer):
        with suppress(OSError), closing(writer):
            while data := await reader.read(1 << 16):
                passed["bytes"] += len(data)
                writer.write(data)
                await writer.drain()

    def stand_before(match):
        async def connect(reader, writer):
            answers, onward = await asyncio.open_connection(match[1], match[2])
            await asyncio.gather(copy(reader, onward), copy(answers, writer))
        server = loop.run_until_complete(asyncio.start_server(connect, match[1], 0))
        return f'"{match[1]}:{server.sockets[0].getsockname()[1]}"'

    profile = c.profile.with_name("proxied.toml")
    profile.write_text(re.sub(r'"([\d.]+):(\d+)"', stand_before, c.profile.read_text()))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    try:
        yield profile, passed
    finally:
        loop.call_soon_threadsafe(loop.stop)


def test_two_changed_lines_of_a_200_mib_root_send_under_1_mib_and_lose_no_entry(start_cluster, releases):
    c = start_cluster(stand_ins=True)
    c.keel("apply", releases.declare(0), watch=0)
    assert sum(file.stat().st_size for file in releases.root.rglob("*")) > 200 << 20
    with paying(c) as replies, counting_proxy(c) as (profile, passed):
        keel("--profile", profile, "apply", releases.declare(1, "harmless"), yes=True, watch=0)
    print(f"{passed['bytes']} bytes for {len(VMS)} VMs")
    assert 0 < passed["bytes"] < 1 << 20
    assert [get(c, vm, "/release") for vm in VMS] == ["1 token1 1"] * len(VMS)
    assert_all_agree(c, replies)
