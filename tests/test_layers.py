"""scripts/check_layers.py, on this checkout and on small trees that break its rules."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


def findings(root):
    done = subprocess.run([sys.executable, ROOT / "scripts/check_layers.py", root], capture_output=True,
                          text=True)
    assert done.returncode == (1 if done.stderr else 0)
    return done.stderr.splitlines()


def tree_with(root, path, line):
    headers = ["src/base/ids.h", "src/net/tcp.h", "src/host/daemon.h", "lab/cluster/fault.h",
               "src/protocol/context.h", "src/protocol/holder/run.h", "src/protocol/ports/store.h",
               "src/protocol/network/rules.h", "src/protocol/network/device.h"]
    for name, text in (dict.fromkeys(headers, "") | {path: line}).items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    return root


def test_this_checkout_keeps_the_rules():
    assert findings(ROOT) == []


@pytest.mark.parametrize("path, line, complaint", [
    ("src/net/a.cc", '#include "host/daemon.h"', "src/net includes src/host/daemon.h"),
    ("src/net/a_test.cc", "#  include <host/daemon.h>", "src/net includes src/host/daemon.h"),
    ("src/net/deep/a.h", '#include "../../host/daemon.h"', "src/net includes src/host/daemon.h"),
    ("src/cli/a.cc", '#include "cluster/fault.h"', "src/cli includes lab/cluster/fault.h"),
    ("src/base/a.h", "#include <unistd.h>", "cannot use unistd.h"),
    ("src/protocol/state/a.cc", "#include <sys/socket.h>", "cannot use sys/socket.h"),
    ("src/protocol/state/a.cc", "#include <boost/asio/post.hpp>", "cannot use boost/asio/post.hpp"),
    ("src/control/a.cc", "#include <fstream>", "cannot use fstream"),
    ("src/control/a.cc", "Time t = std::chrono::steady_clock::now();", "cannot use clock::now"),
    ("src/control/a.cc", "std::random_device seed;", "cannot use random_device"),
    ("src/new/a.cc", "", "has no place in ORDER"),
    ("src/protocol/new/a.cc", "", "has no place in PROTOCOL_ORDER"),
    ("src/protocol/devices/a.cc", '#include "protocol/holder/run.h"', "above it in PROTOCOL_ORDER"),
    ("src/protocol/state/a.h", '#include "protocol/context.h"', "above it in PROTOCOL_ORDER"),
    ("src/protocol/network/rules.cc", '#include "protocol/network/device.h"', "above it in PROTOCOL_ORDER"),
])
def test_a_broken_rule_is_found(tmp_path, path, line, complaint):
    [finding] = findings(tree_with(tmp_path, path, line))
    assert finding.startswith(path) and complaint in finding


@pytest.mark.parametrize("path, line", [
    ("src/host/a.cc", '#include "net/tcp.h"\n#include "daemon.h"\n#include <unistd.h>'),
    ("lab/cli/a.cc", '#include "cluster/fault.h"\n#include "host/daemon.h"'),
    ("src/protocol/state/a.cc", '#include "base/ids.h"\n#include <lz4.h>\nTime t;  // Not clock::now().'),
    ("src/protocol/state/a_test.cc", '#include <fstream>\n#include "protocol/holder/run.h"'),
    ("src/protocol/wire/a.h", '#include "protocol/ports/store.h"\n#include "protocol/network/rules.h"'),
])
def test_what_the_rules_allow_passes(tmp_path, path, line):
    assert findings(tree_with(tmp_path, path, line)) == []
