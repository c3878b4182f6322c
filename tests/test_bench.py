"""keel bench and keel check, as a user runs them."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import BUILD
from harness.cluster import WITH_CORES, CommandFailed, keel, run

ROOT = Path(__file__).parents[1]
KEEL = BUILD / "bin/keel"
SMALL = """
warmup_s = 0.5
duration_s = {duration}
drain_s = 60
[[class]]
name = "teller"
count = 3
memory_mib = 16
disk_mib = 4
filled = 0.2
instructions = {{ per_s = 10, bytes = [100, 1000], keys = 50 }}
memory = {{ pages_per_s = 50 }}
disk = {{ writes_per_s = 20, read_share = 0.5 }}
"""


def small(tmp_path, duration, rest=""):
    file = tmp_path / "small.toml"
    file.write_text(SMALL.format(duration=duration) + rest)
    return file


def bench(tmp_path, *arguments):
    command = [*WITH_CORES, KEEL, "bench", "--json", "--dir", tmp_path, *arguments]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr + done.stdout
    return json.loads(done.stdout)


@pytest.mark.alone
@pytest.mark.network_faults
def test_smoke_passes_and_its_history_gives_the_same_report(tmp_path):
    history = tmp_path / "history"
    report = bench(tmp_path, ROOT / "workloads/smoke.toml", "--history", history, "--series")
    assert report["instructions"] > 2000 and report["failovers"] >= 2 and report["outage_s"] > 0.5
    assert keel("check", history, series=True) == report
    assert "== pause of h" in run(KEEL, "check", history, "--timeline", "teller/0")
    assert list(tmp_path.iterdir()) == [history]

    saved, plot = tmp_path / "run.json", tmp_path / "plot.svg"
    saved.write_text(json.dumps(report))
    run(Path(sys.executable), ROOT / "lab/bench/plot.py", saved, saved, "--out", plot)
    assert "crash" in plot.read_text()


@pytest.mark.alone
@pytest.mark.network_faults
def test_every_kind_of_fault_is_survived(tmp_path):
    report = bench(tmp_path, ROOT / "workloads/every-fault.toml")
    assert report["faults"] >= 15 and report["stale_refused"] > 0 and report["move_gap_s"]["count"] >= 1


@pytest.mark.alone
@pytest.mark.network_faults
@pytest.mark.parametrize("workload", ["reboots", "old-copies"])
def test_reboots_clones_and_an_old_lease_store_are_survived(tmp_path, workload):
    report = bench(tmp_path, ROOT / f"workloads/{workload}.toml")
    assert report["faults"] >= 10 and report["failovers"] > 0


@pytest.mark.alone
@pytest.mark.network_faults
def test_chaos_is_survived(tmp_path):
    assert bench(tmp_path, "--chaos", "--duration", "45", "--rate-scale", "0.25")["faults"] >= 10


def test_a_missed_limit_fails_the_run_and_keeps_its_logs(tmp_path):
    with pytest.raises(CommandFailed) as failed:
        keel("bench", small(tmp_path, 1, "[hold]\np99_ms = 0.001"), dir=tmp_path)
    assert failed.value.code == 1
    [history] = tmp_path.glob("keel-bench-*/history")
    checked = subprocess.run([KEEL, "check", history], capture_output=True, text=True)
    assert checked.returncode == 1 and "at most 0.001: MISSED" in checked.stdout


def chains(tmp_path, drain_s, per_s, keys):
    """Chains of three swaps, at a bank that takes half a second to answer each."""
    file = tmp_path / "chains.toml"
    file.write_text(f"warmup_s = 0\nduration_s = 2\ndrain_s = {drain_s}\nservice.reply_ms = [500, 500]\n"
                    "[[class]]\nname = 'teller'\ncount = 2\nmemory_mib = 16\n"
                    f"instructions = {{ per_s = {per_s}, bytes = [100, 100], keys = {keys}, chain = 3 }}")
    return file


@pytest.mark.timed
def test_the_banks_delays_in_a_chain_count_only_in_the_clients_reply(tmp_path):
    report = bench(tmp_path, chains(tmp_path, drain_s=120, per_s=2, keys=2))
    assert 0 < report["p50_ms"] < 500 and 1500 < report["reply_p50_ms"] <= report["reply_p99_ms"]


def test_a_backlog_at_the_end_fails_the_run_as_undecided_and_breaks_no_promise(tmp_path):
    command = [KEEL, "bench", "--json", "--dir", tmp_path, chains(tmp_path, drain_s=0, per_s=8, keys=8)]
    done = subprocess.run(command, capture_output=True, text=True)
    report = json.loads(done.stdout)
    assert done.returncode == 1 and report["violations"] == report["lost"] == report["duplicated"] == 0
    assert report["undecided"] > 0 and report["unsettled"] == 0


def test_a_bad_file_is_a_usage_error_that_names_the_cause(tmp_path):
    file = small(tmp_path, 1, "colour = 'red'")
    for command, cause in [("bench", "unknown key class.colour"), ("check", "is not a history")]:
        with pytest.raises(CommandFailed, match=cause) as failed:
            keel(command, file)
        assert failed.value.code == 2


def test_a_workload_too_large_for_the_disk_is_refused_and_leaves_nothing(tmp_path):
    file = small(tmp_path, 1, "[[class]]\nname = 'huge'\ncount = 90000\nmemory_mib = 65536\nfilled = 1")
    with pytest.raises(CommandFailed, match="MiB free"):
        keel("bench", file, dir=tmp_path)
    assert list(tmp_path.iterdir()) == [file]


def test_etcd_takes_the_same_instructions_as_puts(tmp_path):
    report = bench(tmp_path, small(tmp_path, 2), "--etcd")
    assert 30 < report["puts"] < 100 and report["p99_ms"] >= report["p50_ms"] > 0


def test_a_running_cluster_takes_no_host_faults(cluster, tmp_path):
    file = small(tmp_path, 5, "[[fault]]\nat_s = 1\nkind = 'crash'\ntarget = 'random-host'")
    with pytest.raises(CommandFailed, match="crash cannot be injected"):
        cluster.keel("bench", file, bank=cluster.servers["bank"]["address"], dir=tmp_path)


def test_a_running_cluster_is_checked_through_the_loss_of_every_process(cluster, tmp_path):
    history = tmp_path / "history"
    file = small(tmp_path, 14, "[[fault]]\nat_s = 11\nkind = 'move'\ntarget = 'teller/0'")
    command = [KEEL, "--json", "--profile", cluster.profile, "bench", file, "--dir", tmp_path,
               "--bank", cluster.servers["bank"]["address"], "--history", history]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        assert any("answered" in line for line in running.stderr)
        time.sleep(1)
        before = time.time()
        cluster.dev("kill", *cluster.servers)
        killed = time.time()
        time.sleep(2)
        cluster.dev("heal")
        healed = time.time()
        output, progress = running.communicate()
    assert running.returncode == 0, progress + output
    noticed = json.loads(output)
    assert noticed["failovers"] == 3 and noticed["needless_failovers"] == 0
    assert noticed["faults"] == len(cluster.hosts) + 2 and noticed["cpu_cores"] > 0
    assert cluster.get("/v1/vms")["vms"] == []

    faults = tmp_path / "faults.toml"
    faults.write_text(f"[[fault]]\nkind = 'crash'\nhosts = {[*cluster.hosts, 'lease-store', 'bank']}\n"
                      f"at_unix_s = {before}\nwithin_s = {killed - before}\nuntil_unix_s = {healed}")
    exact = keel("check", history, faults=faults)
    assert exact["faults"] == 2 and exact["failovers"] == 3 and exact["outage_s"] > 0


@pytest.mark.alone
@pytest.mark.network_faults
@pytest.mark.parametrize("http, calls", [("2", "2"), ("1.1", "2"), ("2", "1.1")])
def test_every_route_pays_once_through_crashes_and_lost_answers(tmp_path, http, calls):
    classes = "".join(f"""
[[class]]
name = "{through}-{pays}"
count = 1
memory_mib = 32
through = "{through}"
pays = "{pays}"
instructions = {{ per_s = 60, bytes = [100, {most}], keys = 50 }}
""" for through, pays, most in [("gateway", "calls", 100_000), ("gateway", "swaps", 100_000),
                                ("inbox", "calls", 60_000)])
    faults = "".join(f'[[fault]]\nat_s = {at}\nkind = "{kind}"\nfor_s = 1.5\n'
                     'target = "primary:gateway-calls/0"\n' for at, kind in [(1, "crash"), (5, "pause")])
    rest = (f'[cluster]\nhosts = 4\n[clients]\nhttp = "{http}"\n'
            f'[service]\nreply_ms = [5, 40]\nlose_reply = 0.01\nhttp = "{calls}"\n')
    report = bench(tmp_path, small(tmp_path, 8, classes + faults + rest))
    assert report["instructions"] > 1400 and report["failovers"] >= 2
