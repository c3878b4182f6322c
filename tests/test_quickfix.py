"""A guest with Debian's QuickFIX keeps one FIX session through kills, moves, a freeze and a cut."""

import subprocess
import time

import pytest

from real_peers import await_port, daemon
from test_files import install
from test_real_clients import run_through_faults

pytestmark = pytest.mark.network_faults

# Debian has only the library. The initiator sends an order whenever the acceptor has reported the last.
PROGRAM = r"""
#include <quickfix/Application.h>
#include <quickfix/FileLog.h>
#include <quickfix/Session.h>
#include <quickfix/SocketAcceptor.h>
#include <quickfix/SocketInitiator.h>
#include <unistd.h>

void send(const char* type, const std::string& order, const FIX::SessionID& session) {
  FIX::Message message;
  message.getHeader().setField(FIX::MsgType(type));
  message.setField(FIX::ClOrdID(order));
  FIX::Session::sendToTarget(message, session);
}

struct Trader : FIX::NullApplication {
  int orders = 0;
  void order(const FIX::SessionID& session) { send("D", std::to_string(++orders), session); }
  void onLogon(const FIX::SessionID& session) override { order(session); }
  void fromApp(const FIX::Message& report, const FIX::SessionID& session) noexcept override {
    if (report.getField(FIX::FIELD::ClOrdID) != std::to_string(orders)) abort();
    order(session);
  }
};

struct Exchange : FIX::NullApplication {
  void fromApp(const FIX::Message& order, const FIX::SessionID& session) noexcept override {
    send("8", order.getField(FIX::FIELD::ClOrdID), session);
  }
};

int main(int, char** arguments) {
  FIX::SessionSettings settings(arguments[1]);
  FIX::MemoryStoreFactory store;
  if (settings.get().getString("ConnectionType") == "initiator") {
    Trader trader;
    FIX::SocketInitiator initiator(trader, store, settings);
    initiator.start();
    for (;;) pause();
  }
  Exchange exchange;
  FIX::FileLogFactory log(settings);
  FIX::SocketAcceptor acceptor(exchange, store, settings, log);
  acceptor.start();
  for (;;) pause();
}
"""


def write_settings(file, **settings):
    day_begins = time.strftime("%H:%M:%S", time.gmtime(time.time() - 3600))  # That resets a session.
    settings |= dict(BeginString="FIX.4.4", UseDataDictionary="N", StartTime=day_begins, EndTime=day_begins)
    lines = "".join(f"{name}={value}\n" for name, value in settings.items())
    file.write_text(f"[DEFAULT]\n{lines}[SESSION]\n")
    return file


def test_an_initiator_sends_each_order_once_with_one_logon_and_no_resend(start_cluster, tmp_path):
    program = tmp_path / "fix"
    subprocess.run(["c++", "-std=c++14", "-w", "-o", program, "-xc++", "-", "-lquickfix"], input=PROGRAM,
                   text=True, check=True)
    root = install(tmp_path / "root", program)
    (root / str(program)[1:]).rename(root / "fix")
    write_settings(root / "fix.cfg", ConnectionType="initiator", SenderCompID="TRADER", TargetCompID="MARKET",
                   SocketConnectHost="fix.example", SocketConnectPort=9878, HeartBtInt=30)
    accepting = write_settings(tmp_path / "fix.cfg", ConnectionType="acceptor", SenderCompID="MARKET",
                               TargetCompID="TRADER", SocketAcceptPort=9878, FileLogPath=tmp_path)

    def received():
        lines = (tmp_path / "FIX.4.4-MARKET-TRADER.messages.current.log").read_text().split("\n")[:-1]
        return [line for line in lines if "\x0149=TRADER\x01" in line]

    cluster = start_cluster(reverse="fix.example:9878=127.0.0.1:9878")
    with daemon(tmp_path / "log", program, accepting) as acceptor:
        await_port(acceptor, 9878, tmp_path / "log")
        run_through_faults(cluster, root, "fix.example:9878", ["/fix", "/fix.cfg"], lambda: len(received()))
        messages = [dict(field.split("=", 1) for field in line.split("\x01")[:-1]) for line in received()]
    # Field 34 numbers the session's messages, 35 is the type (0 is a heartbeat), and 11 names an order.
    assert [int(message["34"]) for message in messages] == list(range(1, len(messages) + 1))
    logon, *orders = [(message["35"], message.get("11")) for message in messages if message["35"] != "0"]
    assert logon == ("A", None)
    assert orders == [("D", str(number)) for number in range(1, len(orders) + 1)]
