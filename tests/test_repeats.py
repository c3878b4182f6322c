"""A copy or a restart is made once under its `request`, however late and however changed the repeat."""

import os

from test_apply import REFUSED, refusal
from test_cp import c, create  # noqa: F401
from test_restart import STARTER


def test_a_request_names_one_copy_whatever_its_times_and_modes(c, tmp_path):  # noqa: F811
    create(c, "vm", tmp_path)
    (out := tmp_path / "out").mkdir()
    (out / "batch").write_text("pay")
    copy = ("vm", "cp", f"{out}/.", "vm:/data", "--request", "feb")
    c.keel(*copy)
    assert c.send("vm", "take /data/batch") == "1"
    for has_ended in False, True:
        (out / "batch").write_text("pay")
        (out / "batch").chmod(0o600)
        os.utime(out / "batch", (1, 1))
        c.keel(*copy)
        (out / "batch").write_text("pay more")
        code, message = refusal(c, *copy)
        assert code == REFUSED and "had other files" in message
        if not has_ended:
            assert c.send("vm", "take /data/batch") == "0"
            c.send("vm", "exit")
            c.wait_for_vm("vm", lambda vm: vm["state"] == "exited")


def test_a_restart_is_recognised_after_many_later_ones(c):  # noqa: F811
    def restart(number):
        target = f"/v1/vms/vm/restart?request={number}&up_after_ms=0&grace_ms=0&argv=say%3D{number}%00"
        assert c.call("POST", target, STARTER.read_bytes(), patience=30).status == 200

    c.create_vm("vm", guest="starter", kind="worker")
    for number in range(70):
        restart(number)
    c.keel("vm", "move", "vm")
    restart(0)
    assert c.vm("vm")["program"]["args"] == ["say=69"]
