// A primary's streams, one for each outlet. None waits for another, except after a forced recovery.
#pragma once

#include "protocol/devices/stream.h"
#include "protocol/state/journal.h"
#include "protocol/wire/status.h"

namespace keel {

class Streams {
 public:
  struct Hooks {
    std::function<void(Outcome)> deliver;  // As the program numbers its swaps.
    std::function<void(const std::string& outlet, const Outcome&)> decided;  // Whichever program made it.
    std::function<void()> cut;
    std::function<void(std::string)> halt;
  };

  // All of `journal` is committed when this is called.
  Streams(Context& context, const Replica& local, Generation generation, Journal& journal, Hooks hooks);

  // Records that the log was recovered by force. In doubt, even its own open swaps may not be the VM's.
  void salvaged(bool in_doubt);
  // For a VM that is being imported or is held, whose streams have not been opened.
  void start_from_state();
  // Records the program, and takes the outcomes that the old one left in `untaken` to give them again.
  void change_program(const Program& program, std::deque<GuestInput>& untaken);

  // What a program with these outlets needs to know.
  std::vector<SwapNumbers> numbers(const OutletNames& outlets) const;
  // Empty unless the state image could not hold its swaps, beside those that are open already.
  std::string why_no_room(const OutletNames& outlets) const;
  // Whether a guest that has taken the first of `untaken` may have issued these swaps.
  bool plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const;
  void taken(const Outcome& outcome);
  void issued(GuestSwap swap);

  // What to do once all that is recorded by now has been committed.
  std::function<void()> release();
  void pump(Time lease_deadline);
  void fence_earlier();

  const OutletNames& in_use() const { return in_use_; }
  OutletNames fenced() const;
  uint64_t unanswered(const std::string& outlet) const;
  bool in_trouble(const std::string& outlet) const { return !streams_.at(outlet).trouble().empty(); }
  bool held_up(const std::string& outlet) const { return streams_.at(outlet).held_up(); }
  std::string trouble() const;  // Why some output waits, if any does.
  void describe(VmStatus& status) const;

 private:
  const DeviceState& state() const { return journal_.state(); }
  void update_in_use();
  void answered(const std::string& outlet, Outcome outcome);
  void lift_ceilings();

  Context& context_;
  const Replica& local_;
  const Generation generation_;
  Journal& journal_;
  Hooks hooks_;
  OutletNames in_use_;
  std::map<std::string, Stream>
      streams_;  // One that falls out of use stays, so that its tokens go on rising.
};

}  // namespace keel
