#include "storage/segments/replica.h"

namespace keel::storage::segments {
namespace {

// Hands a reader's error to the caller, where any other task's would take the disk out of service.
template <class T>
Result<Result<T>> for_caller(Result<T> result) {
  return Result<Result<T>>(tl::in_place, std::move(result));
}

tl::unexpected<Error> was_removed() { return fail(Errc::not_found, "the replica was removed"); }

void set_body(Writer::Entry& entry, const Checkpoint& checkpoint) {
  entry.body = {checkpoint.guest, checkpoint.devices};
  entry.packed = checkpoint.unpacked_size != 0;
}

}  // namespace

Replica::Replica(const Parts& parts, VmId vm) : parts_(parts), vm_(vm) {
  if (!parts.contents.replicas.contains(vm)) return;
  life_ = std::make_shared<Life>(Life{durable().images, held().index->shared_vault()});
}

Store::Done Replica::finishing(Kind kind, Done done) {
  return [this, kind, done = std::move(done)] {
    order_.finished(kind);
    if (done) done();
  };
}

void Replica::once_removed(Life& life, Done then) {
  life.removed ? parts_.disk.after({}, std::move(then)) : life.overtaken.push_back(std::move(then));
}

void Replica::log(const std::shared_ptr<Life>& life, Record record, Done done) {
  if (life->doomed) return once_removed(*life, std::move(done));
  Writer::Entry entry{.record = to_stored(record), .vault = life->vault, .done = std::move(done)};
  if (const auto* append = std::get_if<AppendRecord>(&record)) set_body(entry, append->entry.checkpoint);
  entry.enter = [this, vault = life->vault, size = entry.left(),
                 record = std::move(record)](const Extents& body) {
    parts_.sweeper.note_change(vm_);
    // A copy compares every page, and most of the log that it drops is likely to be right.
    const auto* reset = std::get_if<ResetRecord>(&record);
    while (reset != nullptr && !reset->images_synced && !durable().log.empty()) apply_next();
    const bool was_mendable = parts_.contents.replicas.contains(vm_) && durable().meta.mendable;
    KEEL_ASSERT(parts_.contents.add(record, body));
    // The bad bytes may still be in the log since the last root, and a start would drop all of that for them.
    if (was_mendable && !durable().meta.mendable) parts_.sweeper.sweep_soon();
    held().unswept += size;
    if (held().index && std::holds_alternative<MetaRecord>(record)) held().index->grow(durable().meta.sizes);
    if (held().index) return;
    held().index = std::make_shared<Index>(
        View{.vault = vault, .sizes = durable().meta.sizes, .era = parts_.sweeper.era()});
  };
  parts_.writer.add(vm_, std::move(entry));
}

void Replica::log_in_turn(Kind kind, std::function<Record()> make_record, Done done) {
  order_.add(kind,
             [this, life = life_, make = std::move(make_record), then = finishing(kind, std::move(done))] {
               life->doomed ? once_removed(*life, then) : log(life, make(), then);
             });
}

void Replica::save(const ReplicaMeta& meta, Done done) {
  if (exists()) {
    // The id of a key from format 2 must not spread any further.
    const uint64_t key = parts_.pool.format() == kFormatWithoutNonces ? life_->key : 0;
    return log_in_turn(
        Kind::log, [record = MetaRecord{meta, key}] { return record; }, std::move(done));
  }
  const Key key = parts_.settings.new_key();
  life_ = std::make_shared<Life>(
      Life{parts_.settings.new_key_id(key, parts_.pool.format()), parts_.pool.vault(key)});
  order_.add(Kind::alone, [this, key, meta, life = life_, then = finishing(Kind::alone, std::move(done))] {
    parts_.disk.run(
        Crew::images, [this, id = life->key, key] { return save_key(parts_.disk.files(), id, key); },
        [this, meta, life, then] {
          log(life, MetaRecord{meta, life->key}, then);
        });
  });
}

void Replica::append(const Checkpoint& checkpoint, Done done) {
  log_in_turn(
      Kind::log,
      [this, checkpoint] {
        return AppendRecord{vm_, {checkpoint}, durable().applied.number};
      },
      std::move(done));
}

void Replica::cut(CheckpointNumber last_kept, Done done) {
  log_in_turn(
      Kind::log, [record = CutRecord{vm_, last_kept}] { return record; }, std::move(done));
}

void Replica::remove(Done done) {
  const std::shared_ptr<Life> life = exists() ? std::exchange(life_, nullptr) : std::make_shared<Life>();
  life->doomed = true;
  life->overtaken = parts_.writer.abandon(vm_);
  const auto enter = [this](const Extents&) {
    KEEL_ASSERT(parts_.contents.add(RemoveRecord{vm_}, {}));
    parts_.sweeper.note_change(vm_);
    parts_.sweeper.sweep_soon();
  };
  const auto removed = [life] {
    while (!life->overtaken.empty()) {  // Each may add more.
      for (const Done& overtaken : std::exchange(life->overtaken, {})) overtaken();
    }
    life->removed = true;
  };
  parts_.writer.add(vm_, {.record = to_stored(RemoveRecord{vm_}), .enter = enter, .done = removed});

  order_.add(Kind::alone, [this, life, then = finishing(Kind::alone, std::move(done))] {
    once_removed(*life, [this, key = life->key, then] {
      parts_.disk.run(
          Crew::images, [this, key] { return key != 0 ? destroy_key(parts_.disk.files(), key) : Result<>{}; },
          then);
    });
  });
}

void Replica::apply_next() {
  held().index->add(durable().log.front().checkpoint, held().bodies.front());
  parts_.contents.mark_applied(vm_);
  parts_.sweeper.note_change(vm_);
}

// It only changes the index in memory, so it needs no worker. Reads, exports and copies wait for it.
void Replica::apply(const Checkpoint& checkpoint, Done done) {
  auto apply = [this, life = life_, position = checkpoint.position,
                then = finishing(Kind::images, std::move(done))] {
    if (!life->doomed) {
      KEEL_ASSERT(!durable().log.empty() && durable().log.front().checkpoint.position == position);
      apply_next();
    }
    then();
  };
  order_.add(Kind::images, [this, asked_at = parts_.disk.now(), apply = std::move(apply)]() mutable {
    parts_.applies.add(asked_at, std::move(apply));
  });
}

// In its turn, calls `read` on a worker with a view of the ranges, or with none if the replica was removed.
template <class Read, class Then>
void Replica::read(Ranges ranges, Read read, Then then) {
  order_.add(Kind::images, [this, life = life_, ranges = std::move(ranges), read = std::move(read), then] {
    std::optional<View> view;
    Unsettled unsettled;
    if (!life->doomed) view = held().index->view(ranges);
    if (!life->doomed && durable().mixed()) {
      for (const LogEntry& entry : durable().log) unsettled.push_back(entry.checkpoint);
    }
    parts_.disk.run(
        Crew::images, [read, view = std::move(view), mix = std::move(unsettled)] { return read(view, mix); },
        [this, then](auto value) {
          order_.finished(Kind::images);
          then(std::move(value));
        });
  });
}

void Replica::read_state(Callback<Bytes> done) {
  read(
      {{page_key(Space::state, 0), kEndOfPages}},
      [](const std::optional<View>& view, const Unsettled& mix) {
        return for_caller(view ? segments::read_state(*view, mix) : was_removed());
      },
      std::move(done));
}

void Replica::read_pages(Space space, std::vector<uint32_t> pages, Callback<Bytes> done) {
  Ranges ranges;
  for (const uint32_t page : pages) ranges.emplace_back(page_key(space, page), page_key(space, page) + 1);
  read(
      std::move(ranges),
      [space, pages = std::move(pages)](const std::optional<View>& view, const Unsettled& mix) {
        return for_caller(view ? segments::read_pages(*view, space, pages, mix) : was_removed());
      },
      std::move(done));
}

void Replica::read_sums(PageRange range, std::vector<uint32_t> doubted,
                        std::function<void(std::vector<uint64_t>)> done) {
  const PageKey first = page_key(range.space, range.first);
  const PageKey end = first + range.count;
  read(
      {{first, end}},
      [=, doubted = std::move(doubted)](const std::optional<View>& view,
                                        const Unsettled&) -> Result<std::vector<uint64_t>> {
        if (!view) return std::vector(end - first, kLostSum);
        return checked_sums(*view, range, doubted);
      },
      std::move(done));
}

void Replica::count_unused(PageRange range, std::function<void(uint32_t)> done) {
  order_.add(Kind::images, [this, life = life_, range, done = std::move(done)] {
    const PageKey first = page_key(range.space, range.first);
    const PageKey end = first + range.count;
    const auto leaf = life->doomed ? std::optional<uint64_t>(0) : held().index->next_leaf(first / kLeafPages);
    const auto unused =
        static_cast<uint32_t>(std::clamp(leaf ? *leaf * kLeafPages : end, first, end) - first);
    parts_.disk.after({}, finishing(Kind::images, [done, unused] { done(unused); }));
  });
}

void Replica::begin_copy(Position start, Done done) {
  log_in_turn(
      Kind::alone, [record = ResetRecord{vm_, start}] { return record; }, std::move(done));
}

void Replica::write_pages(Bytes changes, Done done) {
  order_.add(Kind::log, [this, life = life_, changes = std::move(changes),
                         then = finishing(Kind::log, std::move(done))] {
    if (life->doomed) return once_removed(*life, then);
    Writer::Entry entry{.body = {changes}, .vault = life->vault, .done = then};
    entry.record.set_vm(vm_.value);
    entry.record.mutable_pages();
    entry.enter = [this, changes](const Extents& body) {
      held().index->add({.guest = changes}, body);
      held().unswept += changes.size();
      parts_.sweeper.note_change(vm_);
    };
    parts_.writer.add(vm_, std::move(entry));
  });
}

void Replica::fill_hole(const Checkpoint& checkpoint, Done done) {
  order_.add(Kind::log, [this, life = life_, checkpoint, then = finishing(Kind::log, std::move(done))] {
    if (life->doomed) return once_removed(*life, then);
    Writer::Entry entry{.record = to_stored(CutRecord{vm_, UINT64_MAX}), .vault = life->vault, .done = then};
    *entry.record.mutable_fills() = to_stored(AppendRecord{vm_, {checkpoint}}).append();
    set_body(entry, checkpoint);
    entry.enter = [this, checkpoint](const Extents& body) {
      KEEL_ASSERT(parts_.contents.fill_hole(vm_, checkpoint, body));
      held().unswept += checkpoint.size();
      parts_.sweeper.note_change(vm_);
    };
    parts_.writer.add(vm_, std::move(entry));
  });
}

// In its turn, so that it never brings back a key that a removal has destroyed.
void Replica::mend_key() {
  if (std::exchange(mending_key_, true)) return;
  order_.add(Kind::images, [this, life = life_] {
    parts_.disk.run(
        Crew::images,
        [this, life] {
          // The replica's other work must not wait for room or for a descriptor.
          const Result<> mended = life->vault->mend_key(parts_.disk.files(), life->key);
          return !mended && mended.error().code == Errc::busy ? Result<>{} : mended;
        },
        finishing(Kind::images, [this] { mending_key_ = false; }));
  });
}

void Replica::take_instant(Callback<Instant> done) {
  order_.add(Kind::at_once, [this, life = life_, done = std::move(done)] {
    if (life->doomed) return done(was_removed());
    if (durable().mixed()) return done(fail(Errc::busy, "the replica is catching up after a copy"));
    done(Instant{held().index->whole_view(), durable().applied, held().index});
  });
}

}  // namespace keel::storage::segments
