#include "protocol/replica/mender.h"

#include <numeric>

namespace keel {
namespace {

constexpr uint32_t kCheckedPages = 2048;  // At a time.
constexpr size_t kAskedPages = 64;
constexpr size_t kGivenBytes = 1 * MiB;  // Of checkpoints in one answer, though the last may overshoot.
constexpr Duration kPatience = 1s;

struct Candidate {
  uint64_t wanted_sum = 0;
  std::array<char, kPageSize> content{};

  bool right() const { return page_sum(content.data()) == wanted_sum; }
};
using Candidates = std::map<uint32_t, Candidate>;

// Takes each wanted page from `changes`. One of another age may be older than wanted, so the log's patches
// are applied to it until it has its sum.
Candidates bring_forward(const Bytes& changes, Space space, const std::map<uint32_t, uint64_t>& wanted,
                         const Log& log) {
  Candidates pages;
  std::set<uint32_t> wrong;
  for (std::string_view rest = changes.view(); const auto patch = take_patch(rest);) {
    const auto sum = wanted.find(patch->header.page);
    if (sum == wanted.end() || patch->header.space != space || patch->header.kind == PatchKind::clear)
      continue;
    Candidate& page = pages[sum->first] = {sum->second};
    apply_patch(*patch, page.content.data());
    if (!page.right()) wrong.insert(sum->first);
  }
  for (CheckpointNumber number = log.base().number; !wrong.empty() && number < log.last().number;) {
    for (const Bytes& part : log.at(++number).changes()) {
      for (std::string_view rest = part.view(); const auto patch = take_patch(rest);) {
        const PatchHeader& header = patch->header;
        if (header.space != space || header.kind == PatchKind::clear || !wrong.contains(header.page))
          continue;
        Candidate& page = pages.at(header.page);
        apply_patch(*patch, page.content.data());
        if (page.right()) wrong.erase(header.page);
      }
    }
  }
  return pages;
}

// The pages of `changes` that are known to be as they were at some checkpoint from `first` to `last`. They
// were read once `applied` was, and after a copy any of them may be of a later checkpoint in the log.
Candidates date(const Bytes& changes, Space space, const Log& log, CheckpointNumber applied,
                CheckpointNumber first, CheckpointNumber last) {
  Candidates pages;
  std::map<uint32_t, uint64_t> read_sums;
  for (std::string_view rest = changes.view(); const auto patch = take_patch(rest);) {
    Candidate page{patch->header.sum};
    apply_patch(*patch, page.content.data());
    if (!page.right()) continue;
    pages[patch->header.page] = page;
    read_sums[patch->header.page] = page.wanted_sum;
  }
  for (CheckpointNumber number = std::min(applied, last) + 1; number <= log.last().number; ++number) {
    if (number > first && number <= last) continue;
    for (const Bytes& part : log.at(number).changes()) {
      for (std::string_view rest = part.view(); const auto patch = take_patch(rest);) {
        const PatchHeader& header = patch->header;
        if (header.space != space) continue;
        if (header.kind == PatchKind::clear) return {};
        const auto page = pages.find(header.page);
        if (page == pages.end()) continue;
        if (number <= first) {
          apply_patch(*patch, page->second.content.data());
          page->second.wanted_sum = header.sum;
        } else if (header.sum == read_sums.at(header.page)) {
          pages.erase(page);
        }
      }
    }
  }
  std::erase_if(pages, [](const auto& page) { return !page.second.right(); });
  return pages;
}

Bytes as_changes(Space space, const Candidates& pages) {
  std::string changes(pages.size() * kMaxPatchSize, '\0');
  char* out = changes.data();
  for (const auto& [number, page] : pages) out = write_page_patch(out, space, number, page.content.data());
  changes.resize(out - changes.data());
  return Bytes(std::move(changes));
}

std::vector<Checkpoint> find_checkpoints(const Log& log, const std::vector<Position>& wanted) {
  std::vector<Checkpoint> found;
  size_t bytes = 0;
  for (const Position& position : wanted) {
    if (bytes < kGivenBytes && position != log.base() && log.contains(position) &&
        !log.at(position.number).is_hole())
      bytes += found.emplace_back(log.at(position.number)).size();
  }
  return found;
}

}  // namespace

void Mender::tick() {
  if (busy_ || (asked_at_ && context_.now() - *asked_at_ < kPatience)) return;
  // The disk may read again by now.
  stuck_ = asked_at_.has_value();
  check();
}

PageRange Mender::range() const {
  const Space space = kSpaces.at(space_);
  return {space, meta_.sizes.page_at(space, place_),
          std::min(meta_.sizes.run_at(space, place_), kCheckedPages)};
}

void Mender::check() {
  if (std::vector<Position> holes = log_.holes(); !holes.empty())
    return send_to_others({.vm = meta_.vm, .holes = std::move(holes)});
  busy_ = true;
  std::vector<uint32_t> all(range().count);
  std::iota(all.begin(), all.end(), range().first);
  context_.ports.store.read_sums(meta_.vm, range(), std::move(all), life_.guard([this](const auto& read) {
    if (std::ranges::count(read, kLostSum) == 0) return pass(read.size());
    context_.ports.store.read_sums(meta_.vm,
                                   {range().space, range().first, static_cast<uint32_t>(read.size())}, {},
                                   life_.guard([this, read](const auto& recorded) { ask(read, recorded); }));
  }));
}

void Mender::pass(uint32_t pages) {
  wanted_.clear();
  asked_at_.reset();
  stuck_ = false;
  place_ += pages;
  if (place_ == meta_.sizes.pages(kSpaces.at(space_))) {
    ++space_;
    place_ = 0;
  }
  // A copy, because it may destroy this.
  space_ == kSpaces.size() ? std::function{hooks_.mended}() : check();
}

void Mender::ask(const std::vector<uint64_t>& read, const std::vector<uint64_t>& recorded) {
  busy_ = false;
  wanted_.clear();
  for (uint32_t index = 0; index < read.size() && wanted_.size() < kAskedPages; ++index) {
    if (read[index] == kLostSum) wanted_[range().first + index] = recorded[index];
  }
  PagesWanted wanted{
      .vm = meta_.vm, .space = range().space, .applied = applied_, .log = {.run_ends = log_.run_ends()}};
  for (const auto& [page, sum] : wanted_) {
    wanted.pages.push_back(page);
    wanted.sums.push_back(sum);
  }
  send_to_others(wanted);
}

void Mender::send_to_others(const PagesWanted& wanted) {
  const VmRecord* record = context_.directory.find(meta_.name);
  asked_at_ = context_.now();
  if (record == nullptr) return;
  for (const HostId& host : record->hosts()) {
    if (host != context_.self()) context_.send(host, wanted);
  }
}

void Mender::note_progress() {
  life_.renew();  // A check that is under way has not seen what is now written.
  busy_ = true;
  stuck_ = false;
  asked_at_ = context_.now();
}

void Mender::fill_holes(std::vector<Checkpoint> found) {
  std::erase_if(found,
                [this](const Checkpoint& each) { return !log_.lacks(each) || !each.intact(meta_.sizes); });
  if (found.empty()) return;
  note_progress();
  hooks_.fill_holes(found, life_.guard([this] {
    busy_ = false;
    check();
  }));
}

void Mender::on(const PagesFound& found) {
  if (!found.checkpoints.empty()) return fill_holes(found.checkpoints);
  for (const Bytes& changes : {found.changes, found.dated}) {
    if (!valid_changes(changes.view(), meta_.sizes, Author::daemon)) return;
  }
  const Space space = range().space;
  Candidates pages = bring_forward(found.changes, space, wanted_, log_);
  std::erase_if(pages, [](const auto& page) { return !page.second.right(); });
  // As after a copy, the log will be applied over a page that is newer than the images.
  const bool in_log = found.first == applied_ && log_.contains(found.last);
  for (std::string_view rest = in_log ? found.dated.view() : ""; const auto patch = take_patch(rest);) {
    Candidate page{patch->header.sum};
    if (patch->header.space != space || patch->header.kind == PatchKind::clear) continue;
    apply_patch(*patch, page.content.data());
    if (page.right() && wanted_.contains(patch->header.page)) pages.emplace(patch->header.page, page);
  }
  if (pages.empty()) return;
  for (const auto& [number, page] : pages) wanted_.erase(number);
  note_progress();
  hooks_.write(as_changes(space, pages), life_.guard([this] {
    busy_ = false;
    if (wanted_.empty()) check();
  }));
}

void find_pages(Context& context, const ReplicaMeta& meta, const Log& log, CheckpointNumber applied,
                const Lifetime& life, const HostId& asker, const PagesWanted& wanted) {
  if (auto found = find_checkpoints(log, wanted.holes); !found.empty())
    return context.send(asker, PagesFound{.vm = wanted.vm, .checkpoints = std::move(found)});
  const std::vector<uint32_t>& pages = wanted.pages;
  if (pages.empty() || pages.size() > kAskedPages || pages.size() != wanted.sums.size() ||
      !std::ranges::is_sorted(pages) || pages.back() - pages.front() >= kCheckedPages ||
      !meta.sizes.has(wanted.space, pages.back()))
    return;
  const bool half_copied = meta.copying_over && !meta.mendable;
  // One bad page would fail the reading of all, so those are left out first.
  const auto read_sound = [&context, &meta, &log, &life, applied, half_copied, asker,
                           wanted](const std::vector<uint64_t>& own) {
    std::vector<uint32_t> sound;
    std::map<uint32_t, uint64_t> sums;
    for (size_t at = 0; const uint32_t page : wanted.pages) {
      sums[page] = wanted.sums[at++];
      if (own[page - wanted.pages.front()] != kLostSum) sound.push_back(page);
    }
    const auto answer = [&context, &meta, &log, applied, half_copied, asker, sums,
                         wanted](const Result<Bytes>& read) {
      if (!read) return;
      const Candidates pages = bring_forward(*read, wanted.space, sums, log);
      PagesFound found{wanted.vm, as_changes(wanted.space, pages)};
      // The pages of half a copy are of no known age, and a hole may have changed any page.
      const bool can_date = !half_copied && (!meta.copying_over || meta.mendable) && log.holes().empty();
      const auto shared = can_date ? log.match(wanted.log) : std::nullopt;
      if (shared && *shared >= wanted.applied.number && log.base().number <= applied) {
        Candidates dated = date(*read, wanted.space, log, applied, wanted.applied.number, *shared);
        std::erase_if(dated, [&](const auto& page) { return pages.at(page.first).right(); });
        found.dated = as_changes(wanted.space, dated);
        found.first = wanted.applied;
        found.last = log.position(*shared);
      }
      context.send(asker, std::move(found));
    };
    if (!sound.empty())
      context.ports.store.read_pages(wanted.vm, wanted.space, std::move(sound), life.guard(answer));
  };
  context.ports.store.read_sums(meta.vm, {wanted.space, pages.front(), pages.back() - pages.front() + 1},
                                pages, life.guard(read_sound));
}

}  // namespace keel
