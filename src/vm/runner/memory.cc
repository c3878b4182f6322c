#include "vm/runner/memory.h"

namespace keel::vm {
namespace {

// A process may have 65,530 mappings. Frames can take one each, and an open page or a region two.
constexpr size_t kCrowdedRegions = 12'000;
constexpr size_t kMostTouchedWhileCrowded = 8'000;
static_assert(kMaxFrames + 2 * (2 * kMaxEpochPages + std::max(kCrowdedRegions, kMostTouchedWhileCrowded)) <
              60'000);

constexpr PageRun kEverything{0, kEndOfPages};

std::unique_ptr<Mapping> make_mapping(Tracker tracker, const Protections& protections) {
  if (tracker != Tracker::mprotect) {
    if (auto mapping = make_userfault_mapping()) return mapping;
    if (tracker == Tracker::userfaultfd) give_up(Errc::io, "the runner may not use userfaultfd on this host");
  }
  return make_mprotect_mapping(protections);
}

}  // namespace

Memory::Unlocked::Unlocked(Memory& memory, PageRun run) : memory_(memory) {
  const bool already = memory.protections_.is_unlocked(run);
  memory.protections_.unlocked.push_back(run);
  if (!already) memory.apply_protections(run);
}

Memory::Unlocked::~Unlocked() {
  const PageRun run = memory_.protections_.unlocked.back();
  memory_.protections_.unlocked.pop_back();
  memory_.hid_pages_ |= !memory_.allows(address_of(run.first), run.bytes(), PROT_READ);
  if (!memory_.protections_.is_unlocked(run)) memory_.apply_protections(run);
}

Memory::Memory(const Image& image, AddressSpace& space, Tracker tracker)
    : space_(space),
      mapping_(make_mapping(tracker, protections_)),
      pager_(image, space, *mapping_),
      standby_(image, space, pager_, batches_),
      open_(*mapping_, space.direct().end),
      burst_(*mapping_, pager_, open_, space.direct().end) {}

void Memory::start() {
  standby_.end();
  crowded_ = space_.regions() > kCrowdedRegions;
  apply_protections(kEverything);
  preloader_.start(host_now());
}

void Memory::load_from(uint32_t page, const Image::Batch& batch) {
  apply_protections(pager_.load(page, space_.place_of(page), batch));
}

void Memory::preload_some() { preloader_.step(std::bind_front(&Memory::load_from, this)); }

void Memory::read_ahead(uint64_t address) {
  preloader_.on_fault(page_of(address), [this](uint32_t page, const auto& batch) { load_from(page, batch); });
}

bool Memory::allows(uint64_t address, uint64_t size, uint32_t access) const {
  if (size == 0) return true;
  const PageRun run = pages_of(address, size);
  met_absent_.reset();
  if (!in_address_space(address, size)) return false;
  const PageRun allowed = space_.leading(run, access == PROT_READ ? kAnyAccess : access, absent_for(access));
  if (allowed == run) return true;
  if ((space_.region_at(allowed.end).kind & absent_for(access)) != 0) met_absent_ = address_of(allowed.end);
  return false;
}

void Memory::apply_protections(PageRun run) {
  for (const PageRun part : pager_.attached(run)) {
    if (crowded_) {
      set_protection(part, PROT_NONE);
    } else if (!mapping_->shares_protections()) {
      protections_.apply(part, kAnyAccess);
    } else {
      uint32_t done = part.first;
      for (const PageRun present : pager_.present(part)) {
        set_protection({std::exchange(done, present.end), present.first}, PROT_NONE);
        mapping_->protect(present);
      }
      set_protection({done, part.end}, PROT_NONE);
    }
  }
  if (!crowded_ && mapping_->shares_protections()) open_.reopen(run);
}

void Memory::limit_mappings() {
  if (touched_while_crowded_ < kMostTouchedWhileCrowded) return;
  touched_while_crowded_ = 0;
  apply_protections(kEverything);
}

void Memory::note_crowding() {
  // Changing sides is slow, so a guest near the limit must not do it at every call.
  const bool crowded = space_.regions() > (crowded_ ? kCrowdedRegions / 2 : kCrowdedRegions);
  if (std::exchange(crowded_, crowded) != crowded) apply_protections(kEverything);
}

uint32_t Memory::lend(uint32_t place) {
  const PageRun known_zeros = space_.untouched();
  const auto frame = withholds_frames && withholds_frames(place) ? std::nullopt : space_.lend(place);
  if (!frame) throw OutOfMemory{address_of(place)};
  const PageRun places = space_.frame_around(place);
  pager_.load_zeros(*frame, places.first);
  if (!known_zeros.contains(*frame)) open_.replace(*frame, places.first);
  hid_pages_ = true;
  apply_protections(places);
  return frame->first + (place - places.first);
}

bool Memory::free_frame(uint32_t page) {
  if (space_.full()) return false;
  const PageRun frame = space_.take_back(page);
  pager_.load_zeros(frame, frame.first);
  open_.replace(frame, frame.first);
  hid_pages_ = true;
  apply_protections(frame);
  return true;
}

// Returns the page of the image.
uint32_t Memory::load(uint32_t place) {
  const auto known = space_.image_page(place);
  const uint32_t page = known ? *known : lend(place);
  if (!pager_.present(page, place)) apply_protections(pager_.load(page, place));
  return page;
}

std::string_view Memory::readable(uint64_t address, size_t size) {
  if (size == 0) return {};
  const PageRun run = pages_of(address, size);
  for (uint32_t place = run.first; place < run.end; ++place) load(place);
  for (uint32_t place = run.first; crowded_ && place < run.end; ++place, ++touched_while_crowded_) {
    const bool tracked = mapping_->shares_protections() && !open_.is_open(load(place));
    protections_.apply({place, place + 1}, tracked ? PROT_READ | PROT_EXEC : kAnyAccess);
  }
  return {at(address), size};
}

char* Memory::writable(uint64_t address, size_t size) {
  if (readable(address, size).empty()) return at(address);
  for (uint32_t place = page_of(address); place < pages_for(address + size); ++place) {
    if (!burst_.tracks(place)) open_.open(load(place), {place, place + 1});
  }
  return at(address);
}

void Memory::open_ahead(uint64_t address) {
  const uint32_t place = page_of(address);
  if (crowded_ || burst_.tracks(place)) return static_cast<void>(writable(address, 1));
  const uint32_t page = load(place);
  // These are loaded together, and lie in one frame.
  const PageRun near{place, (place / Image::kMaxRead + 1) * Image::kMaxRead};
  open_.open(page, sweeps_.fault_in(space_.leading(near, PROT_WRITE, absent_for(PROT_WRITE))));
}

bool Memory::holds_zeros(uint32_t place) {
  const auto page = space_.image_page(place);
  return !page || pager_.blank(*page) || all_zeros(readable(address_of(place), kPageSize).data());
}

void Memory::set(PageRun run, uint32_t kind) {
  space_.set(run, kind);
  hid_pages_ |= (kind & kAnyAccess) == 0 || (kind & kAbsent) != 0;
  note_crowding();
  if (!protections_.is_unlocked(run)) apply_protections(run);
}

// A page may have been written, and then unmapped or made unreadable.
const char* Memory::content_for_cut(uint32_t place) {
  const bool revealed = !revealed_.empty() && revealed_.back().contains(place);
  if (!revealed && (crowded_ || (hid_pages_ && !allows(address_of(place), 1, PROT_READ)))) {
    const PageRun frame = space_.frame_around(place);
    revealed_.push_back(place < space_.direct().end ? frame.within(space_.direct()) : frame);
    set_protection(revealed_.back(), PROT_READ);
  }
  return at(address_of(place));
}

void Memory::send_changes(DaemonLink& link, Packer& packer,
                          const std::function<void(uint32_t, const char*)>& seen) {
  const ContentAt content_at = [&](uint32_t place) {
    const char* content = content_for_cut(place);
    seen(place, content);
    return content;
  };
  whole_pages_ = open_.send_changes(link, packer, content_at) + burst_.send_changes(link, packer, content_at);
}

void Memory::after_cut(Time now, Duration held, size_t epoch_pages, bool had_output) {
  open_.close_cold(now, had_output);
  // A hot page stays open although it is unreadable, as its owner is likely to map it again.
  hid_pages_ = !revealed_.empty();
  for (const PageRun run : std::exchange(revealed_, {})) apply_protections(run);
  burst_.after_cut(now, held, whole_pages_, epoch_pages);
  if (!had_output) sweeps_ = {};  // Or a sleeping guest's next epoch would not count as quiet.
  counted_ = 0;
  note_crowding();
}

}  // namespace keel::vm
