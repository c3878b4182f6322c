// Sends a VM's committed swaps to one outlet's service, each exactly once, and collects their outcomes.
// After any failure it opens the stream under a new token, which fences whatever was still on its way and
// says what the service has applied. Nothing is sent on a guess. While an answer is only late, it opens the
// stream under the same token, which fences nothing.
#pragma once

#include "base/lifetime.h"
#include "protocol/replica/replica.h"
#include "protocol/state/bulkhead.h"
#include "protocol/state/state.h"

namespace keel {

// What the outlet's service calls the VM's stream. Two outlets may lead to one service, so each has its own.
std::string stream_name(VmId vm, const std::string& outlet);
// For a message about it.
std::string service_of(const std::string& outlet);

class Stream {
 public:
  struct Hooks {
    std::function<void(Outcome)> deliver;   // In order, each once.
    std::function<void()> verified;         // The service agrees with the adopted checkpoint.
    std::function<void(std::string)> halt;  // It does not: someone has lost data.
    Bulkhead bulkhead;
  };

  Stream(Context& context, const Replica& local, Generation generation, std::string outlet,
         const DeviceState& state, Hooks hooks);

  // Before the first open: takes up the state as it now is. Nothing is sent until the next `release`.
  void start_from_state();
  // A checkpoint was committed.
  void release(uint64_t sendable, uint64_t learned);
  // Opens and sends, but only while the holder has its lease.
  void pump(Time lease_deadline);
  // For a holder that may not send yet: only has the service refuse all earlier ones.
  void fence_earlier();

  bool verified() const { return verified_; }
  bool fenced() const { return fenced_; }  // The latest call was refused for its token.
  uint64_t answered() const { return answered_; }
  // Why output waits, if the service cannot be reached or refuses it.
  const std::string& trouble() const { return trouble_; }
  bool in_trouble() const { return !trouble_.empty(); }
  // It has trouble, or a call has gone unanswered for a while. A slow service looks the same.
  bool held_up() const;

 private:
  enum class Stage : uint8_t { closed, opening, open };

  const StreamState& state() const { return devices_.stream(outlet_); }
  void note(EventKind kind, const std::string& detail) const;
  // For an answer to the present attempt.
  template <class Function>
  auto guard(Function function) const {
    return attempt_.guard(hooks_.bulkhead.guard(std::move(function)));
  }
  void open();
  // The service counts from 1, and the guest of an imported VM from further on.
  std::vector<Outcome> for_guest(std::vector<Outcome> outcomes) const;
  Opened for_guest(Opened opened) const;
  uint64_t for_service(uint64_t number) const { return number - std::min(number, state().inherited.last); }
  void on_opened(const Opened& opened);
  std::string contradiction(const Opened& opened) const;
  void send_batch();
  void on_outcomes(uint64_t first, size_t count, Result<std::vector<Outcome>> outcomes);
  void look();
  void take(std::vector<Outcome> outcomes);
  void await_next();
  void close(const Error& error);
  void progressed();
  void heard();

  Context& context_;
  const Replica& local_;
  const std::string outlet_;
  const DeviceState& devices_;
  Hooks hooks_;
  std::string name_;
  Token token_;
  Stage stage_ = Stage::closed;
  bool verified_ = false;
  bool fenced_ = false;
  bool replaced_ = false;  // A copy has fenced it for good.
  Time lease_deadline_ = kLongAgo;
  Time reopen_at_ = kLongAgo;
  std::optional<Time> fence_at_ = kLongAgo;  // Nothing once that fence is on its way.
  std::optional<Time> failing_since_;        // The first failure since the service last gave what was due.
  Time quiet_since_ = kLongAgo;              // The latest answer, or the call that followed a rest.
  std::string trouble_;
  Time trouble_noted_at_ = kLongAgo;

  uint64_t released_ = 0;
  uint64_t settled_ = 0;
  uint64_t ever_sent_ = 0;  // By this holder or any before it, at the most.
  uint64_t sent_ = 0;       // Under the present token.
  uint64_t answered_ = 0;
  std::map<uint64_t, Outcome> early_;  // Answered ahead of their turn.
  Time awaited_since_ = kLongAgo;      // The answer whose turn it is.
  Time look_at_ = kLongAgo;
  size_t in_flight_ = 0;
  Lifetime attempt_;
};

}  // namespace keel
