// The guest's memory, and what has changed in it since the last cut.
#pragma once

#include "vm/runner/burst_tracker.h"
#include "vm/runner/pager.h"

namespace keel::vm {

class Memory {
 public:
  Memory(const Image& image, Tracker tracker, uint32_t pages);

  bool addressable(uint64_t address, uint64_t size) const { return pager_.addressable(address, size); }
  // These make addressable bytes ready for the guest or the runner, as a fault on them would. Bytes stay
  // writable until the next cut.
  std::string_view readable(uint64_t address, size_t size);
  char* writable(uint64_t address, size_t size);

  // Pages first written since the last cut. While `scanning`, that is as of the last `recount`.
  size_t new_pages() const { return std::max(open_.opened_since_cut(), counted_); }
  bool scanning() const { return burst_.active(); }
  void recount() { counted_ = burst_.count_written(); }
  void send_changes(DaemonLink& link, Packer& packer);

  // These are for when the guest has not run since `send_changes`.
  void after_cut(Time now, size_t epoch_pages, bool had_output);
  void stop_scanning_some() { burst_.step_back(); }
  Time scanning_ends() const { return burst_.step_back_due(); }
  void drop_twins() { open_.close_all_in({0, UINT32_MAX}); }
  size_t twins() const { return open_.size(); }

 private:
  std::unique_ptr<Mapping> mapping_;
  Pager pager_;
  OpenPages open_;
  BurstTracker burst_;
  size_t counted_ = 0;
  size_t whole_pages_ = 0;  // In the last cut, apart from hot ones.
};

}  // namespace keel::vm
