"""The example that scripts/demo runs."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.clearing import Books, judge


@pytest.mark.network_faults
def test_the_bank_has_each_payment_once_through_a_rollout_and_while_hosts_are_killed_frozen_and_cut_off():
    done = subprocess.run([sys.executable, "-m", "harness.clearing"], cwd=Path(__file__).parents[1],
                          env=os.environ | {"PYTHONPATH": "lab:python"},
                          capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count("has taken over") == 3 and " 0 duplicated, 0 lost" in done.stdout
    assert "in place of release 1" in done.stdout and "Release 2 serves" in done.stdout
    assert int(re.search(r"(\d+) OAuth tokens expired", done.stdout)[1]) > 1


def test_the_count_notices_forged_records():
    orders = {name: {"reference": name, "to": "bob", "amount": 5} for name in "ab"}
    a, b = ({"id": number} | order for number, order in enumerate(orders.values()))
    books = Books(orders, {"a": a, "b": b})
    assert judge(books, [a, b], [b, a]) == []
    for paid in ([a], [a, b, b | {"id": 2}], [a, b | {"amount": 6}]):
        assert len(judge(books, [a, b], paid)) == 3
    assert len(judge(books, [a, b, b], [a, b])) == 1
    for receipts in ({"a": a}, {"a": b, "b": a}):
        assert len(judge(Books(orders, receipts), [a, b], [a, b])) == 1
