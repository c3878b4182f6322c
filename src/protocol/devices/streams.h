// A primary's streams, one for each outlet. None waits for another, except after a forced recovery.
#pragma once

#include "protocol/devices/debts.h"
#include "protocol/devices/device.h"
#include "protocol/devices/stream.h"
#include "protocol/state/journal.h"

namespace keel {

class Streams final : public Device {
 public:
  struct Hooks {
    std::function<void(Outcome)> deliver;  // As the program numbers its swaps.
    std::function<void()> cut;
    std::function<void(std::string)> halt;
    Bulkhead bulkhead;
  };

  // All of `journal` is committed when this is called.
  Streams(Context& context, const Replica& local, Generation generation, Journal& journal, Debts& debts,
          Hooks hooks);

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

  bool plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const override;
  void taken(const GuestInput& input) override;
  bool take(Epoch& epoch, Secrets& secrets) override;
  std::function<void()> release() override;
  void pump(Time lease_deadline) override;
  void fence_earlier();

  const OutletNames& in_use() const { return in_use_; }
  OutletNames fenced() const { return in_use_where(&Stream::fenced); }
  OutletNames in_trouble() const { return in_use_where(&Stream::in_trouble); }
  OutletNames held_up() const { return in_use_where(&Stream::held_up); }
  void add_pending(std::vector<PendingOutput>& all) const override;
  std::string trouble() const override;
  void describe(VmStatus& status) const override;
  void check() const override;

 private:
  const DeviceState& state() const { return journal_.state(); }
  void update_in_use();
  OutletNames in_use_where(bool (Stream::*holds)() const) const;
  void answered(const std::string& outlet, Outcome outcome);
  void lift_ceilings();
  void issued(GuestSwap swap);
  uint64_t unanswered(const std::string& outlet) const;

  Context& context_;
  const Replica& local_;
  const Generation generation_;
  Journal& journal_;
  Debts& debts_;
  Hooks hooks_;
  OutletNames in_use_;
  std::map<std::string, Stream>
      streams_;  // One that falls out of use stays, so that its tokens go on rising.
};

}  // namespace keel
