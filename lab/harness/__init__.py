"""Drives a local cluster through the real `keel` command and HTTP API, for the demo and the tests."""

from harness.cluster import BUILD, Cluster, CommandFailed, keel, wait_for
from harness.teller import Tally, Teller, tally

__all__ = ["BUILD", "Cluster", "CommandFailed", "Tally", "Teller", "keel", "tally", "wait_for"]
