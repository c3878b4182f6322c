// How a primary lets out its console's text, once that is committed.
#include "protocol/devices/console.h"
#include "protocol/holder/primary.h"
#include "protocol/wire/reasons.h"

namespace keel {

Console& Primary::console() {
  if (context_.level() >= kSeventhLevel) console_->allow_pages();
  return *console_;
}

ConsoleEnd Primary::console_end() const {
  const ReplicaMeta& meta = local_.meta();
  return {meta.vm, meta.name, generation(), console_->end(), journal_.state().exit.has_value()};
}

void Primary::note_console_filed(const ConsoleCursor& cursor) { console_->note_filed(cursor); }

void Primary::read_console(const ConsoleQuery& query, Callback<ConsoleText> done) {
  Console::Reading reading = console().read(query);
  reading.text.vm = local_.meta().vm;
  if (query.after && !reading.text.has_offsets) {
    return done(fail(Errc::conflict, reason::kOlderHost,
                     "a console can be followed only after `keel host raise-level`"));
  }
  // A value may have become a secret since, or a holder of 0.4.0 may have kept one that came in two epochs.
  auto answer = [this, hides = !query.to_file, done = std::move(done)](Result<ConsoleText> read) {
    if (read && hides && !read->text.empty()) read->text = without_secrets(read->text, journal_.state());
    done(std::move(read));
  };
  after_commit([this, reading = std::move(reading), answer = std::move(answer)] {
    if (reading.pages.empty()) return answer(reading.text);
    const auto on_read = [this, reading, answer](const Result<Bytes>& pages) {
      Result<ConsoleText> read =
          pages.and_then([&](const Bytes& changes) { return console_->complete(reading, changes.view()); });
      if (read) return answer(std::move(read));
      local_.mark_damaged(read.error().message);
      answer(fail(Errc::unavailable, "the primary's replica is being repaired: {}", read.error().message));
    };
    snapshots_.push_back({group_.committed(), [this, pages = reading.pages, on_read] {
                            context_.ports.store.read_pages(local_.meta().vm, Space::state, pages,
                                                            life_.guard(on_read));
                          }});
    take_snapshots();
  });
}

}  // namespace keel
