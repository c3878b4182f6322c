#include "vm/runner/batches.h"

#include <bit>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// So that no frame lies in two batches, unless it is larger than one.
uint32_t start_of_batch(uint32_t page) { return page / PageBatch::kPages * PageBatch::kPages; }

bool is_unused(const Image::Batch& batch) { return batch.given->state == PageBatch::kUnused; }

}  // namespace

Batches::Batches(const AddressSpace& space, Pager& pager) : space_(space), pager_(pager) {
  for (PageBatch& batch : channel().desk.batches) batches_.push_back({.given = &batch});
}

size_t Batches::in_use() const { return batches_.size() - std::ranges::count_if(batches_, is_unused); }

bool Batches::idle() const { return in_use() == 0; }

bool Batches::order_around(uint32_t page, bool urgent) {
  const auto unused = std::ranges::find_if(batches_, is_unused);
  if (unused == batches_.end()) return false;
  PageBatch::Order order{.first = start_of_batch(page), .urgent = urgent};
  const auto has_it = [&](const Image::Batch& batch) {
    return batch.order.first == order.first && batch.order.parts != 0;
  };
  if (std::ranges::any_of(batches_, has_it)) return true;
  for (uint32_t part = 0; part < PageBatch::kParts; ++part) {
    const uint32_t first = order.first + part * Image::kMaxRead;
    if (space_.direct().contains(first) && pager_.lacks(first)) order.parts |= 1U << part;
  }
  if (order.parts == 0) return true;
  unused->given->order = unused->order = order;
  unused->given->state = PageBatch::kWanted;
  has_unsent_ = true;
  return true;
}

void Batches::send() {
  if (std::exchange(has_unsent_, false)) Image::send_orders();
}

void Batches::order_from(uint32_t& next, size_t most, bool urgent) {
  for (;; next = start_of_batch(next) + PageBatch::kPages) {
    while (next < space_.direct().end && !pager_.lacks(next)) next += Image::kMaxRead;
    if (next >= space_.direct().end || in_use() >= most || !order_around(next, urgent)) return;
  }
}

bool Batches::take(const Load& load, uint32_t page) {
  const auto release = [](Image::Batch& batch) {
    batch.order = {};
    batch.given->state = PageBatch::kUnused;
  };
  Image::Batch* chosen = nullptr;
  for (Image::Batch& batch : batches_) {
    const uint32_t state = batch.given->state;
    // Only a page that the guest touches may end the runner.
    if (state == PageBatch::kUnreadable || (state == PageBatch::kRead && batch.order.parts == 0)) {
      release(batch);
    } else if (state == PageBatch::kRead &&
               (chosen == nullptr || batch.order.first == start_of_batch(page))) {
      chosen = &batch;
    }
  }
  if (chosen == nullptr) return false;
  take(*chosen, load);
  release(*chosen);
  return true;
}

void Batches::take(const Image::Batch& batch, const Load& load) {
  uint32_t end = 0;
  for (uint32_t parts = batch.order.parts; parts != 0; parts &= parts - 1) {
    const int part = std::countr_zero(parts);
    const uint32_t first = batch.order.first + part * Image::kMaxRead;
    end = first + Image::kMaxRead;
    if (batch.given->with_data[part] == 0) {
      pager_.note_zeros({first, end});
    } else if (pager_.lacks(first)) {
      load(first, batch);
    }
  }
  pager_.note_zeros({end, batch.given->zeros_until});
}

void Batches::distrust() {
  for (Image::Batch& batch : batches_) batch.order = {};
}

void Batches::trim() {
  for (const Image::Batch& batch : batches_) madvise(batch.given, sizeof(PageBatch), MADV_REMOVE);
}

}  // namespace keel::vm
