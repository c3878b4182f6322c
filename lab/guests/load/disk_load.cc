#include "load/disk_load.h"

#include "load/content.h"

namespace keel::load {
namespace {

constexpr double kRecentSeconds = 0.1;
constexpr size_t kRecentWrites = 512;  // kRecentSeconds of single blocks at the highest rate.
constexpr uint32_t kLeastBufferBlocks = 8;

Rate reads_beside(Rate writes, double read_share) {
  for (Rate::Step& step : writes.steps) step.per_s *= read_share / (1 - read_share);
  return writes;
}

}  // namespace

DiskLoad::DiskLoad(Devices& devices, Ledger& ledger, uint64_t blocks, const Setup& setup)
    : devices_(devices),
      ledger_(ledger),
      plan_(setup.disk),
      random_(mix(setup.seed, 2)),
      blocks_(blocks),
      log_blocks_(devices.disk_blocks() / 8),
      zipf_(blocks_ - log_blocks_, plan_.zipf),
      ranking_(blocks_ - log_blocks_, random_.next()),
      writes_(setup.block_writes, random_.unit()),
      reads_(reads_beside(setup.block_writes, plan_.read_share), random_.unit()),
      buffer_blocks_(std::max(plan_.blocks.max, kLeastBufferBlocks)),
      buffer_(devices.allocate(buffer_blocks_)),
      recent_(plan_.read_recent > 0 ? kRecentWrites : 0) {
  const auto filled =
      std::min<uint64_t>(std::llround(setup.filled * static_cast<double>(devices.disk_blocks())), blocks_);
  for (uint64_t block = 0; block < filled; ++block) {
    fill_random(buffer_, kPage, random_.next());
    devices_.write(block, buffer_, 1);
    ledger_.record_first(block, buffer_);
  }
}

uint32_t DiskLoad::draw_count() { return std::min<uint64_t>(random_.uniform(plan_.blocks), log_blocks_); }

uint64_t DiskLoad::draw_place(uint32_t count) {
  return std::min(log_blocks_ + ranking_[zipf_.draw(random_)], blocks_ - count);
}

const DiskLoad::RecentWrite* DiskLoad::draw_recent() {
  const auto back = [&](size_t steps) { return &recent_[(written_ - 1 - steps) % recent_.size()]; };
  size_t count = 0;
  while (count < recent_.size() && back(count)->at >= reads_.due() - kRecentSeconds) ++count;
  // A slow writer may have written nothing so lately. Its latest write is the next best.
  return written_ == 0 ? nullptr : back(random_.below(count));
}

void DiskLoad::write() {
  const uint32_t count = draw_count();
  uint64_t block = 0;
  if (random_.chance(plan_.append)) {
    block = log_next_ + count <= log_blocks_ ? log_next_ : 0;
    log_next_ = block + count;
  } else {
    block = draw_place(count);
  }
  for (uint32_t i = 0; i < count; ++i) {
    fill_page(buffer_ + i * kPage, 0, kPage, plan_.compress, random_.next());
    ledger_.record(block + i, ledger_.entry(block + i), buffer_ + i * kPage);
  }
  devices_.write(block, buffer_, count);

  const double now = writes_.due();
  if (!recent_.empty()) recent_[written_++ % recent_.size()] = {now, static_cast<uint32_t>(block), count};
  if (plan_.flush_period_s > 0 && now >= flushed_at_ + plan_.flush_period_s) {
    devices_.flush();
    flushed_at_ = now;
  }
  writes_.did(count);
}

void DiskLoad::read() {
  const RecentWrite* recent = random_.chance(plan_.read_recent) ? draw_recent() : nullptr;
  const uint32_t count = recent != nullptr ? recent->count : draw_count();
  read_and_verify(recent != nullptr ? recent->block : draw_place(count), count);
  reads_.did(count);
}

void DiskLoad::read_and_verify(uint64_t block, uint32_t count) {
  devices_.read(block, buffer_, count);
  for (uint32_t i = 0; i < count; ++i) ledger_.verify(block + i, buffer_ + i * kPage, "block", block + i);
}

void DiskLoad::do_next() {
  if (writes_.due() <= reads_.due()) {
    write();
  } else {
    read();
  }
}

Work DiskLoad::work() const {
  const Work writes = writes_.work();
  const Work reads = reads_.work();
  return {writes.scheduled + reads.scheduled, writes.done + reads.done};
}

void DiskLoad::audit() {
  for (uint64_t block = 0; block < blocks_; block += buffer_blocks_) {
    read_and_verify(block, std::min<uint64_t>(buffer_blocks_, blocks_ - block));
  }
}

}  // namespace keel::load
