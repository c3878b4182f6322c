// What a primary does for its network device, with a log that commits when a test says so.
#pragma once

#include "protocol/network/device.h"

namespace keel::network::test {

class TestHolder {
 public:
  // It supplies `after_commit`, and the rest of the hooks are the test's.
  TestHolder(Journal journal, Device::Holder holder, Filter filter, Device::Hooks hooks)
      : journal_(std::move(journal)), committed_journal_(journal_) {
    hooks.after_commit = [this](std::function<void()> action) {
      const uint64_t number = last_ + (journal_.changed() ? 1 : 0);
      number > committed_ ? held_.push_back({number, std::move(action)}) : action();
    };
    device_.emplace(journal_, std::move(holder), std::move(filter), std::move(hooks));
  }

  Device& device() { return *device_; }
  const Journal& journal() const { return journal_; }
  const Journal& committed_journal() const { return committed_journal_; }  // What an heir would find.
  size_t held_actions() const { return held_.size(); }

  bool take_epoch(const Bytes& batch) {
    const bool has_new_data = device_->take(batch);
    cut();
    device_->release();
    return has_new_data;
  }

  void cut() {
    has_cut_events_ |= !journal_.take_changes().empty();
    ++last_;
  }

  void commit() {
    cut();
    committed_ = last_;
    if (std::exchange(has_cut_events_, false)) committed_journal_ = journal_;
    for (; !held_.empty() && held_.front().first <= committed_; held_.pop_front()) held_.front().second();
  }

 private:
  Journal journal_;
  Journal committed_journal_;
  bool has_cut_events_ = false;
  uint64_t last_ = 0;
  uint64_t committed_ = 0;
  std::deque<std::pair<uint64_t, std::function<void()>>> held_;
  std::optional<Device> device_;
};

}  // namespace keel::network::test
