// The runner's side of the batches in which the daemon reads memory ahead, several at once.
#pragma once

#include "vm/runner/pager.h"

namespace keel::vm {

class Batches {
 public:
  using Load = std::function<void(uint32_t page, const Image::Batch&)>;

  Batches(const AddressSpace& space, Pager& pager);

  bool idle() const;
  // Orders what the pager lacks around a page of the image, unless that is under way. False if all batches
  // are in use. The daemon hears of it at the next `send`.
  bool order_around(uint32_t page, bool urgent);
  // The same for what follows `next`, which it moves on, with up to `most` batches in use.
  void order_from(uint32_t& next, size_t most, bool urgent);
  void send();
  // Loads one batch that has been read, if there is any, and by choice the one that has `page`.
  bool take(const Load& load, uint32_t page = 0);
  // The image may change after what has been ordered is read, and nothing would show it.
  void distrust();
  // Gives back their RAM, which they take again if they are used.
  void trim();

 private:
  size_t in_use() const;
  void take(const Image::Batch& batch, const Load& load);

  const AddressSpace& space_;
  Pager& pager_;
  std::vector<Image::Batch> batches_;
  bool has_unsent_ = false;
};

}  // namespace keel::vm
