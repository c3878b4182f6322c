// A user that keeps what it gets, and a listener that makes such users.
#pragma once

#include <deque>
#include <functional>

#include "tcp/stack.h"

namespace keel::tcp {

struct Recorder final : User {
  bool take(std::string_view bytes) override {
    if (refuses) return false;
    received += bytes;
    if (reads) connection->note_read(bytes.size());
    on_bytes();
    return true;
  }
  void changed() override { ++changes; }

  Connection* operator->() const { return connection; }
  void read_all() const { connection->note_read(connection->status().unread); }

  Connection* connection = nullptr;
  std::string received;
  int changes = 0;
  bool reads = true;
  bool refuses = false;
  std::function<void()> on_bytes = [] {};
};

struct Recorders final : Listener {
  Answer consider(const Ends&) override { return answer; }
  User* accept(Connection& connection) override {
    if (is_full) return nullptr;
    all.emplace_back().connection = &connection;
    all.back().reads = reads;
    return &all.back();
  }
  void lost(const Ends&, size_t bytes) override { losses.push_back(bytes); }
  void gone(const Ends& ends) override { departed.push_back(ends); }

  Recorder& connect(Stack& stack, const Ends& ends, Time now) {
    Recorder& recorder = all.emplace_back();
    recorder.connection = stack.connect(ends, recorder, now).value();
    return recorder;
  }

  Answer answer = Answer::admit;
  bool is_full = false;
  bool reads = true;  // For the users that it accepts.
  std::deque<Recorder> all;
  std::vector<Ends> departed;
  std::vector<size_t> losses;
};

}  // namespace keel::tcp
