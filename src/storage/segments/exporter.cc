#include "storage/segments/exporter.h"

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr Duration kAskTakerAgain = 10ms;
constexpr size_t kComparedLeaves = 16;  // In one step.

}  // namespace

void Exporter::start(Result<Replica::Instant> instant) {
  if (!instant)
    return parts_.disk.after({}, [this, error = instant.error()] { finish(tl::unexpected(error)); });
  instant_ = std::move(*instant);
  for (auto leaf = instant_.view.next_leaf(0); leaf; leaf = instant_.view.next_leaf(*leaf + 1))
    owed_[*leaf].set();
  sink_.begin(instant_.applied);
  parts_.disk.after({}, [this] { go_on(); });
}

void Exporter::finish(const Result<Position>& result) { std::exchange(done_, nullptr)(result); }

void Exporter::go_on() {
  if (owed_.empty()) return finish(Position(instant_.applied));
  const auto held = parts_.contents.replicas.find(vm_);
  if (held == parts_.contents.replicas.end() || held->second.index != instant_.index.lock())
    return finish(fail(Errc::not_found, "the replica was removed"));
  if (move_ && owed_.lower_bound(move_->leaf) == owed_.end()) instant_.view = std::exchange(move_, {})->to;
  if (!move_ && instant_.view.era != parts_.sweeper.era())
    move_.emplace(Move{held->second.index->whole_view()});
  // An error ends the export, and not the disk's service.
  parts_.disk.run(
      Crew::images, [this] { return Result<Result<bool>>(tl::in_place, step()); },
      [this](const Result<bool>& gave) {
        if (!gave) return finish(pass_on(gave));
        *gave ? go_on() : wait_for_taker();
      });
}

void Exporter::wait_for_taker() {
  if (move_ && parts_.sweeper.full()) move_->held_up += kAskTakerAgain;
  if (move_ && move_->held_up > kPatience) {
    return finish(fail(Errc::busy, "the disk is full, and the VM changes faster than its export is read"));
  }
  parts_.disk.after(kAskTakerAgain, [this] { go_on(); });
}

Result<bool> Exporter::step() {
  const Result<ExportSink::Room> room = sink_.room();
  KEEL_TRY(room);
  if (*room < (move_ ? ExportSink::Room::for_changed : ExportSink::Room::for_any)) return false;
  size_t given = 0;
  for (size_t compared = 0; move_ && compared < kComparedLeaves && given < kLeafPages; ++compared) {
    const auto leaf = owed_.lower_bound(move_->leaf);
    if (leaf == owed_.end()) break;
    move_->leaf = leaf->first + 1;
    const Result<size_t> count = give_changed(leaf);
    KEEL_TRY(count);
    given += *count;
  }
  // Also during a move, since on a busy host one may follow another without end.
  if (*room == ExportSink::Room::for_any && given < kLeafPages && !owed_.empty()) {
    KEEL_TRY(owed_pages(owed_.begin()).and_then([this](const auto& pages) { return give(pages); }));
    owed_.erase(owed_.begin());
  }
  return true;
}

// Leaves owed only the pages that both views have alike.
Result<size_t> Exporter::give_changed(Owed::iterator leaf) {
  const PageKey first = leaf->first * kLeafPages;
  Result<std::vector<Page>> pages = owed_pages(leaf);
  KEEL_TRY(pages);
  const Result<std::vector<uint64_t>> now = move_->to.sums(first, first + kLeafPages);
  KEEL_TRY(now);
  std::vector<Page> changed;
  leaf->second.reset();
  for (Page& page : *pages) {
    const size_t at = page.key - first;
    page.sum == (*now)[at] ? void(leaf->second.set(at)) : changed.push_back(std::move(page));
  }
  if (leaf->second.none()) owed_.erase(leaf);
  return give(changed).map([&] { return changed.size(); });
}

Result<> Exporter::give(std::span<const Page> pages) const {
  return PatchReader(instant_.view).visit(pages, [this](const Page& page, const char* content) -> Result<> {
    if (page_sum(content) != page.sum) return corrupt_page(space_of(page.key), page_of(page.key));
    if (all_zeros(content)) return {};
    return sink_.take(space_of(page.key), page_of(page.key), {content, kPageSize});
  });
}

Result<std::vector<Page>> Exporter::owed_pages(Owed::const_iterator leaf) const {
  const PageKey first = leaf->first * kLeafPages;
  return instant_.view.find(first, first + kLeafPages).map([&](std::vector<Page> pages) {
    std::erase_if(pages, [&](const Page& page) { return !leaf->second[page.key - first]; });
    return pages;
  });
}

}  // namespace keel::storage::segments
