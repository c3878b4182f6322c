// The guest's memory, and which of its pages have changed since the last cut.
#pragma once

#include <vector>

#include "vm/runner/daemon_link.h"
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

  size_t dirty_pages() const { return dirty_.size(); }
  bool full() const { return dirty_.size() >= mapping_->max_writable(); }
  // Sends the dirty pages, and protects them again.
  void cut(DaemonLink& link);

 private:
  std::unique_ptr<Mapping> mapping_;
  Pager pager_;
  std::vector<uint32_t> dirty_;
  std::vector<bool> is_dirty_;
};

}  // namespace keel::vm
