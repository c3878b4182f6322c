// The command's end of a tunnel. It keeps the tunnel open, at whichever host will have it.
#pragma once

#include <map>
#include <set>

#include "net/http_wire.h"
#include "net/tls_dial.h"
#include "tunnel/channel.h"

namespace keel::tunnel {

class Client {
 public:
  // With a silent host, besides two round trips. Leaving one that was only slow costs a handshake, and no
  // connection.
  static constexpr Duration kPatience = 3 * Channel::kBeat;
  // A dial that has not succeeded by then gets a rival at the next host. No host is dialled more often.
  static constexpr Duration kStagger = 100ms;
  static constexpr Duration kGreeting = 2s;
  static constexpr Duration kBetweenRefusals = 500ms;  // While it waits for a rule.

  struct Options {
    Tls tls;
    std::vector<Address> hosts;  // Their APIs. There is at least one.
    std::string vm;
    // It gives up if no host has welcomed it by then. Once one has, it waits out any outage.
    Duration first_patience = 10s;
    // Once welcomed, it also waits for a rule that has gone, since a rollout that fails brings that back.
    bool awaits_rules = true;
  };

  // They may call `send`, but not destroy the client.
  struct Hooks {
    std::function<void(const Address& host, const Welcome&)> on_open;
    std::function<void(const Address& host, const Error&)> on_lost;  // It is already dialling again.
    std::function<void(const Error&)> on_barred;                     // It has begun to wait for a rule.
    std::function<void(const Error&)> on_end;                        // Nothing follows it.
    std::function<void(const Bytes& packets)> on_packets;
    std::function<void()> on_resume;
    std::function<void()> on_drained;
  };

  Client(Executor executor, Options options, network::TunnelUses uses, Hooks hooks);

  bool is_open() const { return phase_ == Phase::open; }
  bool is_barred() const { return is_barred_; }
  size_t backlog() const { return channel_->backlog(); }  // These two are only for one that is open.
  void send(Bytes packets) { channel_->send({Kind::packets, std::move(packets)}); }

 private:
  enum class Phase : uint8_t { dialling, upgrading, greeting, open, ended };

  void dial();
  void dialled(size_t host, Result<std::unique_ptr<TlsStream>> stream);
  void read_answer();
  void take(const Frame& frame);
  void welcome(const Result<Welcome>& welcome);
  void failed(size_t host, Error error);
  void await_rule(const Error& error);
  void hang_up();
  void end(const Error& error);

  const Executor executor_;
  const Options options_;
  const Hooks hooks_;
  Hello hello_;
  Phase phase_ = Phase::dialling;
  size_t host_ = 0;  // The present one, or the next to dial.
  std::map<size_t, TlsDial> dials_;
  std::vector<Time> dialled_at_;
  std::unique_ptr<TlsStream> stream_;  // These two are for the upgrade.
  std::optional<HttpReader> answer_;
  std::optional<Channel> channel_;
  Time greeted_at_;
  VmId vm_;                    // From the first welcome.
  std::set<size_t> refusers_;  // Since the last welcome.
  bool is_barred_ = false;
  Error last_error_{Errc::unavailable, "no host has answered"};
  Timer timer_;
  Timer first_deadline_;
};

}  // namespace keel::tunnel
