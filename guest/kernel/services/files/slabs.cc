#include "kernel/services/files/slabs.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <cstdlib>
#include <utility>

namespace keel::kernel::slabs {
namespace {

constexpr size_t kStep = 32;  // Between the sizes of slots.
constexpr size_t kLargestSlot = 1024;
constexpr size_t kSlotsBytes = 4096;

class Slab;

// Precedes each object.
struct alignas(std::max_align_t) Header {
  Slab* slab;  // Null if the object has a block of the heap to itself.
};

// Its slots have one size. It gives out the first that is free.
class Slab : public boost::intrusive::set_base_hook<> {
 public:
  explicit Slab(size_t slot_bytes) : slot_bytes_(slot_bytes) {}
  static size_t bytes_for(size_t slot_bytes) { return sizeof(Slab) + count_of(slot_bytes) * slot_bytes; }

  size_t slot_bytes() const { return slot_bytes_; }
  bool is_full() const { return std::cmp_equal(std::countr_one(taken_), count_of(slot_bytes_)); }
  bool is_empty() const { return taken_ == 0; }
  bool operator<(const Slab& other) const { return std::less()(this, &other); }

  void* take() {
    const int slot = std::countr_one(taken_);
    taken_ |= uint64_t{1} << slot;
    return slots() + slot * slot_bytes_;
  }
  void give_back(Header* slot) {
    taken_ &= ~(uint64_t{1} << (reinterpret_cast<char*>(slot) - slots()) / slot_bytes_);
  }

 private:
  static size_t count_of(size_t slot_bytes) { return std::min<size_t>(kSlotsBytes / slot_bytes, 64); }
  char* slots() { return reinterpret_cast<char*>(this + 1); }

  size_t slot_bytes_;
  alignas(Header) uint64_t taken_ = 0;  // A bit for each slot.
};

// Of one size of slot.
struct Slabs {
  // The lowest is filled first, so that those which a burst has added empty again.
  boost::intrusive::set<Slab> with_room;
  Slab* empty = nullptr;  // One of those stays, or each request would make it anew in another place.
};

// Objects are made before this file's turn to be initialized, and after its end.
Slabs& slabs_for(size_t slot_bytes) {
  union Lasting {
    Lasting() : by_size() {}
    ~Lasting() {}  // NOLINT(modernize-use-equals-default): that would delete it.
    std::array<Slabs, kLargestSlot / kStep> by_size;
  };
  static Lasting all;
  return all.by_size.at(slot_bytes / kStep - 1);
}

Header* take_slot(size_t size, Heap heap) {
  if (size > kLargestSlot - sizeof(Header)) return nullptr;
  const size_t slot_bytes = (sizeof(Header) + size + kStep - 1) / kStep * kStep;
  auto& [slabs, empty] = slabs_for(slot_bytes);
  if (slabs.empty()) {
    void* const memory = heap(Slab::bytes_for(slot_bytes));
    if (memory == nullptr) return nullptr;
    slabs.insert(*new (memory) Slab(slot_bytes));
  }
  Slab& slab = *slabs.begin();
  if (&slab == empty) empty = nullptr;
  auto* const header = new (slab.take()) Header{&slab};
  if (slab.is_full()) slabs.erase(slabs.begin());
  return header;
}

}  // namespace

void* take(size_t size, Heap for_slabs, Heap heap) {
  if (Header* const slot = take_slot(size, for_slabs)) return slot + 1;
  void* const block = size > SIZE_MAX - sizeof(Header) ? nullptr : heap(sizeof(Header) + size);
  return block != nullptr ? new (block) Header{} + 1 : nullptr;
}

void give_back(void* object) {
  Header* const header = static_cast<Header*>(object) - 1;
  Slab* const slab = header->slab;
  if (slab == nullptr) return std::free(header);
  auto& [slabs, empty] = slabs_for(slab->slot_bytes());
  if (slab->is_full()) slabs.insert(*slab);
  slab->give_back(header);
  if (!slab->is_empty()) return;
  Slab* const surplus = empty == nullptr || *slab < *empty ? std::exchange(empty, slab) : slab;
  if (surplus == nullptr) return;
  slabs.erase(slabs.iterator_to(*surplus));
  std::free(surplus);
}

}  // namespace keel::kernel::slabs
