#include "storage/segments/replay.h"

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

Result<Checkpoint> load(const Vault& vault, const Unread& unread, const ImageSizes& sizes) {
  bool unreadable = false;
  auto bytes = vault.read(unread.body, &unreadable);
  KEEL_TRY(bytes);
  if (unreadable) return fail(Errc::corrupt, "the disk cannot read a logged checkpoint");
  const Bytes body(std::move(*bytes));
  Checkpoint checkpoint = unread.checkpoint.value_or(Checkpoint::seal({}, body, {}));
  if (unread.checkpoint && unread.guest_size <= body.size()) {
    checkpoint.guest = body.slice(0, unread.guest_size);
    checkpoint.devices = body.slice(unread.guest_size);
  }
  if (!checkpoint.intact(sizes)) return fail(Errc::corrupt, "a logged checkpoint fails its checksum");
  return checkpoint;
}

// An earlier start has found it damaged.
bool is_hole(const Unread& unread) {
  return unread.checkpoint && unread.body.empty() && unread.checkpoint->is_hole();
}

class Replayer {
 public:
  Replayer(FileSystem& files, Survey& survey, VmId vm)
      : survey_(survey),
        replica_(survey.contents.catalog.replicas.at(vm)),
        held_(survey.contents.replicas.at(vm)),
        replay_(survey.replays.at(vm)),
        vault_(held_.index->vault().with_sure_reads(files)) {}

  Result<Saved> run() {
    const auto entered = enter_committed();
    KEEL_TRY(entered);
    const bool leads_to_log = *entered == replay_.committed.size() || return_to_log(*entered);
    KEEL_TRY(load_log());
    if (replica_.damage.empty()) return Saved::all;
    const bool half_copied = replica_.meta.copying_over && !replica_.meta.mendable;
    return leads_to_log && !half_copied ? Saved::holed : Saved::tail;
  }

 private:
  bool in_mended_frame(const Extents& body) const {
    return std::ranges::any_of(survey_.mended, [&](const FoundFrame& frame) {
      return std::ranges::any_of(
          body, [&](const Extent& at) { return at.address - frame.address < frame.bytes.size(); });
    });
  }

  // Nothing if it is damaged.
  Result<std::optional<Checkpoint>> read(const Unread& unread) {
    auto checkpoint = load(*vault_, unread, replica_.meta.sizes);
    // Only their frames vouch for the pages of a copy.
    if (!unread.checkpoint && in_mended_frame(unread.body))
      checkpoint = fail(Errc::corrupt, "copied pages are damaged");
    if (checkpoint) return std::move(*checkpoint);
    if (checkpoint.error().code != Errc::corrupt) return pass_on(checkpoint);
    if (replica_.damage.empty()) replica_.damage = checkpoint.error().message;
    return std::nullopt;
  }

  // Up to the first that is damaged. Says how many those are.
  Result<size_t> enter_committed() {
    for (size_t at = 0; at < replay_.committed.size(); ++at) {
      const Unread& unread = replay_.committed[at];
      if (at < replay_.before_base && is_hole(unread))
        continue;  // The copy that followed went without it too.
      const auto checkpoint = read(unread);
      KEEL_TRY(checkpoint);
      if (!*checkpoint) return at;
      held_.index->add(**checkpoint, unread.body);
      held_.unswept += (*checkpoint)->size();
    }
    return replay_.committed.size();
  }

  // Only a checkpoint's body says which pages it changed, so nothing after a damaged one may be applied.
  // False if the log cannot stand for all that is left out, since some of that came by copy.
  bool return_to_log(size_t first) {
    const std::vector<Unread>& committed = replay_.committed;
    bool only_log = first >= replay_.before_base;
    first = std::max(first, replay_.before_base);
    for (size_t at = committed.size(); at-- > first;) {
      only_log = only_log && committed[at].checkpoint;
      if (!committed[at].checkpoint) continue;
      replay_.logged.push_front(committed[at]);
      replica_.log.push_front({*committed[at].checkpoint});
      held_.bodies.push_front(committed[at].body);
    }
    replica_.applied = replay_.base;
    for (size_t at = replay_.before_base; at < first; ++at) {
      if (committed[at].checkpoint) replica_.applied = committed[at].checkpoint->position;
    }
    replica_.committed = replica_.applied.number;
    return only_log;
  }

  Result<> load_log() {
    for (size_t at = 0; at < replica_.log.size(); ++at) {
      const Unread& unread = replay_.logged[at];
      if (is_hole(unread) && replica_.meta.copying_over) continue;
      auto checkpoint = read(unread);
      KEEL_TRY(checkpoint);
      if (*checkpoint) {
        replica_.log[at].checkpoint = std::move(**checkpoint);
      } else {
        held_.bodies[at].clear();
        survey_.records[unread.record].clear_body();
      }
    }
    return {};
  }

  Survey& survey_;
  CatalogReplica& replica_;
  Held& held_;
  Replay& replay_;
  const std::shared_ptr<const Vault> vault_;
};

}  // namespace

Result<Saved> replay(FileSystem& files, Survey& survey, VmId vm) { return Replayer(files, survey, vm).run(); }

}  // namespace keel::storage::segments
