"""The tools of lab/fleet, on one machine."""

import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import pytest

from fleet.cluster_file import cluster_file
from fleet.usage import Machine
from harness.cluster import run
from test_bench import KEEL, ROOT, bench, small


def test_a_fleets_file_has_nine_equal_racks_and_outlives_any_site(tmp_path):
    hosts = [f"127.0.1.{i + 1}" for i in range(18)]
    lease_members = [f"127.0.3.{i + 1}" for i in range(5)]
    text = cluster_file(hosts, lease_members, "127.0.2.1", str(tmp_path / "state"))
    cluster = tomllib.loads(text)
    assert list(Counter((host["site"], host["rack"]) for host in cluster["host"]).values()) == [2] * 9
    assert Counter(member["site"] for member in cluster["lease_member"]) == {"s0": 2, "s1": 2, "s2": 1}
    assert [member["address"] for member in cluster["lease_member"]] == lease_members

    (tmp_path / "cluster.toml").write_text(text)
    run(ROOT / "lab/fleet/pack", KEEL.parents[1], tmp_path / "kit")
    run(tmp_path / "kit/machine", "init", tmp_path / "cluster.toml")
    assert len(list((tmp_path / "kit/site/servers").iterdir())) == 18 + 5 + 1


def test_usage_covers_the_times_that_are_asked_for_and_skips_a_cut_line(tmp_path):
    (tmp_path / "h.csv").write_text(
        "unix_s,user,nice,system,idle,iowait,irq,softirq,steal,"
        "sent_bytes,disk_busy_ms,main_ran_us,main_queued_us\n"
        "100,0,0,0,0,0,0,0,0,0,0,0,0\n"
        "101,0,0,0,200,0,0,0,0,0,0,0,0\n"
        "102,40,10,20,230,0,0,0,100,3000000,500,250000,0\n"
        "103,40,10")
    machine = Machine(tmp_path / "h.csv", origin_unix_s=100)
    assert machine.usage(0.2, 0.8).idle == 1
    busy = machine.usage(1.5, 9)
    assert (busy.computing, busy.stolen, busy.idle) == (0.25, 0.5, 0.15)
    assert (busy.sent_mb_s, busy.disk_busy, busy.main_running) == (3, 0.5, 0.25)


@pytest.mark.network_faults
def test_the_tables_of_a_run_agree_with_its_report(tmp_path):
    samples = tmp_path / "samples"
    samples.mkdir()
    disk = Path("/proc/diskstats").read_text().split()[2]
    sample = [sys.executable, ROOT / "lab/fleet/sample.py", "--seconds", "600", "--interface", "lo",
              "--disk", disk, "--pid-file", tmp_path / "none"]
    crash = "[[fault]]\nat_s = 2\nkind = 'crash'\ntarget = 'primary:teller/0'\nfor_s = 2"
    with (samples / "bank.csv").open("w") as output, subprocess.Popen(sample, stdout=output) as sampler:
        try:
            report = bench(tmp_path, small(tmp_path, 4, crash), "--history", tmp_path / "history")
        finally:
            sampler.terminate()

    lines = run(KEEL, "check", tmp_path / "history", "--records")
    (tmp_path / "records").write_text(lines)
    records = [json.loads(line) for line in lines.splitlines()]
    counted = [each for each in records if each["record"] == "instruction" and each["scheduled"] >= 0]
    assert len(counted) == report["instructions"]
    for name in [*records[0]["hosts"], "bench", "lease0"]:
        shutil.copy(samples / "bank.csv", samples / f"{name}.csv")

    command = [sys.executable, "-m", "fleet.tables", tmp_path / "records", samples, "--between", "0", "4"]
    tables = subprocess.check_output(command, text=True, env={**os.environ, "PYTHONPATH": str(ROOT / "lab")})
    median_ms = float(re.search(r"\| Until decided \| (\S+)", tables)[1])
    assert median_ms == pytest.approx(report["all_p50_ms"], abs=0.06)
    assert 1 <= int(re.search(r"\| resumed \| (\d+)", tables)[1]) <= report["failovers"]
