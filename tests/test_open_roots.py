"""Known issues of roots."""

from open_bugs import open_bug
from test_going_back import go_back_from_changed_fees


@open_bug("going back keeps the later release's file if the guest has changed it")
def test_going_back_returns_a_file_whose_successor_was_changed(steady_cluster, tmp_path):
    go_back_from_changed_fees(steady_cluster, tmp_path)
    assert steady_cluster.send("vm", "read /fees") == "1"
