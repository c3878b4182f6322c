#include "storage/stored_replica.h"

namespace keel::storage {
namespace {

constexpr size_t kApplyTogether = 4 * MiB;

// Hands a reader's error to the caller, where any other task's would take the disk out of service.
template <class T>
Result<Result<T>> for_caller(Result<T> result) {
  return Result<Result<T>>(tl::in_place, std::move(result));
}

}  // namespace

struct StoredReplica::Reading {
  PageSink sink;
  bool check_sums = false;
  Callback<Position> done;
  Position applied;
  std::shared_ptr<Images> images;
  std::shared_ptr<Instant> instant;
};

StoredReplica::StoredReplica(Parts& parts, VmId vm, std::shared_ptr<Images> images)
    : parts_(parts), vm_(vm), images_(std::move(images)) {
  if (!images_) return;
  number_ = durable().images;
  copying_ = durable().meta.copying_over.has_value();
}

void StoredReplica::add(Kind kind, Sequencer::Start start) {
  if (kind != Kind::log) gathering_.reset();
  order_.add(kind, std::move(start));
}

// Ends a step of this kind with a record.
void StoredReplica::log(Kind kind, Record record, Done done) {
  parts_.log.add(std::move(record), [this, kind, done = std::move(done)] {
    order_.finished(kind);
    if (done) done();
  });
}

// In its turn, runs the task that `make_task` returns on a worker, and passes its value to `then`.
template <class MakeTask, class Then>
void StoredReplica::on_images(MakeTask make_task, Then then) {
  add(Kind::images, [this, make_task = std::move(make_task), then = std::move(then)]() mutable {
    parts_.disk.run(Crew::images, make_task(), [this, then = std::move(then)](auto... value) {
      order_.finished(Kind::images);
      then(std::move(value)...);
    });
  });
}

void StoredReplica::save(const ReplicaMeta& meta, const Done& done) {
  if (!meta.copying_over) copying_ = same_catch_up_ = false;
  const bool is_new = !exists();
  if (is_new) number_ = ++parts_.highest_images;
  const MetaRecord record{meta, number_};
  if (!is_new) return add(Kind::log, [=, this] { log(Kind::log, record, done); });

  // The files need no sync: until a snapshot names them, recovery can make them again from the log.
  add(Kind::alone, [=, this] {
    parts_.disk.run(
        Crew::images,
        [this, record] { return Images::open(parts_.disk.files(), record.meta, record.images); },
        [=, this](std::shared_ptr<Images> images) {
          images_ = std::move(images);
          log(Kind::alone, record, done);
        });
  });
}

void StoredReplica::append(const Checkpoint& checkpoint, Done done) {
  const auto logging = [this](LogEntry entry, Done then) -> Sequencer::Start {
    return [this, entry = std::move(entry), then = std::move(then)]() mutable {
      log(Kind::log, AppendRecord{vm_, std::move(entry), durable().applied.number}, std::move(then));
    };
  };
  if (checkpoint.size() < parts_.bulk_from) return add(Kind::log, logging({checkpoint}, std::move(done)));

  Sequencer::Start& start = order_.reserve(Kind::log);
  parts_.bulk.write(checkpoint, [=, this, &start](BulkPlace place) {
    start = logging({checkpoint, place}, [=, this] {
      parts_.bulk.logged(place);
      if (done) done();
    });
    order_.advance();
  });
}

void StoredReplica::cut(CheckpointNumber last_kept, Done done) {
  add(Kind::log, [this, last_kept, done = std::move(done)] {
    log(Kind::log, CutRecord{vm_, last_kept}, done);
  });
}

void StoredReplica::remove(Done done) {
  add(Kind::alone, [this, number = std::exchange(number_, 0), done = std::move(done)] {
    if (images_) images_->abandon_instants({Errc::not_found, "the replica was removed"});
    parts_.log.add(RemoveRecord{vm_}, [=, this] {
      if (std::exchange(images_, nullptr)) {
        for (std::string& name : Images::names(vm_, number)) parts_.eraser.erase(std::move(name));
      }
      order_.finished(Kind::alone);
      done();
    });
  });
}

void StoredReplica::apply(const Checkpoint& checkpoint, Done done) {
  const bool joins = gathering_ && gathering_->bytes < kApplyTogether;
  if (!joins) gathering_ = std::make_shared<Applying>();
  gathering_->checkpoints.push_back(checkpoint);
  gathering_->callbacks.push_back(std::move(done));
  gathering_->bytes += checkpoint.size() + checkpoint.unpacked_size;
  if (!joins) order_.add(Kind::images, [this, batch = gathering_] { start_applying(batch); });
}

void StoredReplica::start_applying(const std::shared_ptr<Applying>& batch) {
  if (gathering_ == batch) gathering_.reset();
  const std::deque<LogEntry>& logged = durable().log;
  for (size_t index = 0; index < batch->checkpoints.size(); ++index) {
    KEEL_ASSERT(index < logged.size() &&
                logged[index].checkpoint.position == batch->checkpoints[index].position);
  }
  parts_.disk.run(
      Crew::images, [images = images_, batch] { return images->apply(batch->checkpoints); },
      [this, batch] {
        durable().mark_applied(batch->checkpoints.size());
        order_.finished(Kind::images);
        for (const Done& done : batch->callbacks) {
          if (done) done();
        }
      });
}

Unsettled StoredReplica::unsettled() const {
  Unsettled checkpoints;
  if (!durable().mixed()) return checkpoints;
  for (const LogEntry& entry : durable().log) checkpoints.push_back(entry.checkpoint);
  return checkpoints;
}

void StoredReplica::read_state(Callback<Bytes> done) {
  on_images(
      [this] {
        return [images = images_, mix = unsettled()] { return for_caller(images->read_state(mix)); };
      },
      std::move(done));
}

void StoredReplica::read_pages(Space space, std::vector<uint32_t> pages, Callback<Bytes> done) {
  on_images(
      [this, space, pages = std::move(pages)] {
        return [space, pages, images = images_, mix = unsettled()] {
          return for_caller(images->read_pages(space, pages, mix));
        };
      },
      std::move(done));
}

void StoredReplica::read_sums(PageRange range, std::function<void(std::vector<uint64_t>)> done) {
  on_images(
      [this, range, hash = copying_] {
        return [=, images = images_] { return hash ? images->hash_pages(range) : images->read_sums(range); };
      },
      std::move(done));
}

void StoredReplica::begin_copy(Done done) {
  copying_ = true;
  add(Kind::alone, [this, repeated = std::exchange(same_catch_up_, true), done = std::move(done)] {
    if (!repeated) images_->forget_hashed();
    images_->abandon_instants({Errc::busy, "the replica began to catch up by copy"});
    log(Kind::alone, ResetRecord{vm_, durable().applied}, done);
  });
}

void StoredReplica::write_pages(Bytes changes, Done done) {
  on_images(
      [this, changes = std::move(changes)] {
        return [changes, images = images_] { return images->write_pages(changes.view()); };
      },
      [done = std::move(done)] {
        if (done) done();
      });
}

void StoredReplica::end_copy(Position applied, Done done) {
  copying_ = false;
  add(Kind::alone, [this, applied, done = std::move(done)] {
    parts_.flusher.flush({images_}, Flusher::hurry, [=, this] {
      log(Kind::alone, ResetRecord{vm_, applied, true}, done);
    });
  });
}

void StoredReplica::read_instant(PageSink sink, bool check_sums, Callback<Position> done) {
  read_window(std::make_shared<Reading>(Reading{std::move(sink), check_sums, std::move(done)}));
}

// Each window queues anew, behind the checkpoints that have come in meanwhile.
void StoredReplica::read_window(const std::shared_ptr<Reading>& reading) {
  const auto make_task = [this, reading] {
    if (!reading->instant) {
      reading->applied = durable().applied;
      reading->images = images_;
      reading->instant = images_->watch(std::move(reading->sink), reading->check_sums);
      if (durable().mixed()) {
        reading->instant->abandon({Errc::busy, "the replica is catching up after a copy or a restart"});
      }
    }
    return [instant = reading->instant] {
      instant->step();
      return for_caller(instant->result().map([&] { return instant->finished(); }));
    };
  };
  on_images(make_task, [this, reading](const Result<bool>& finished) {
    if (finished && !*finished) return read_window(reading);
    reading->done(finished.map([&](bool) { return reading->applied; }));
  });
}

void StoredReplica::scrub(Space space, uint32_t page, Callback<std::optional<uint32_t>> done) {
  on_images(
      [=, this] {
        return [=, images = images_, mixed = durable().mixed()] {
          return for_caller(mixed ? Result<std::optional<uint32_t>>{} : images->scrub(space, page));
        };
      },
      std::move(done));
}

}  // namespace keel::storage
