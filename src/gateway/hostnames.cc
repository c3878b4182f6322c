#include "gateway/hostnames.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace keel::gateway {
namespace {

constexpr const char* kPrefix = "/keel/hostnames/";
constexpr const char* kEditionKey = "/keel/hostnames-edition";
// A writer that died before it renewed the edition confirmed nothing, but hosts must come to agree.
constexpr Duration kListEvery = 1min;

constexpr const char* kRecordsFile = "hostnames";
constexpr const char* kAgesFile = "hostname-deletions";
constexpr Duration kSaveAgesEvery = 1min;

// A read changes nothing, so the caller may go to another host.
tl::unexpected<Error> unread(const Error& error) {
  return tl::unexpected<Error>(error.code == Errc::unknown ? Error{Errc::unavailable, error.message} : error);
}

}  // namespace

Hostnames::Hostnames(LeaseStore& leases, Ports ports)
    : leases_(leases),
      ports_(std::move(ports)),
      ages_(ports_.load(kAgesFile), ports_.now()),
      ages_saved_at_(ports_.now()) {
  const std::string saved = ports_.load(kRecordsFile);
  Records records;
  for (const auto line : std::views::split(saved, '\n')) {
    const std::string text(line.begin(), line.end());
    const Result<Exposure> exposure = decode_exposure(text);
    if (!exposure) continue;
    records[exposure->hostname] = std::make_shared<Record>(Record{*exposure, text});
    ages_.see(*exposure, ports_.now());
  }
  has_copy_ = !records.empty();
  records_ = std::make_shared<Records>(std::move(records));
}

Hostnames::Snapshot Hostnames::snapshot() const {
  const std::scoped_lock lock(mutex_);
  return records_;
}

std::shared_ptr<const Exposure> Hostnames::find(const std::string& hostname) const {
  const Snapshot records = snapshot();
  const auto found = records->find(hostname);
  if (found == records->end() || !found->second->exposure.exposed) return nullptr;
  return {found->second, &found->second->exposure};
}

std::optional<Exposure> Hostnames::copy_of(const std::string& hostname) const {
  const Snapshot records = snapshot();
  const auto found = records->find(hostname);
  return found == records->end() ? std::nullopt : std::optional(found->second->exposure);
}

std::vector<Exposure> Hostnames::all() const {
  const Snapshot records = snapshot();
  std::vector<Exposure> all;
  all.reserve(records->size());
  for (const auto& [hostname, record] : *records) all.push_back(record->exposure);
  return all;
}

// Strangers can cause this with any hostname, so they all share one read at a time.
void Hostnames::refresh(Callback<> done) {
  next_round_.push_back(std::move(done));
  if (this_round_.empty()) begin_round();
}

void Hostnames::begin_round() {
  this_round_ = std::exchange(next_round_, {});
  leases_.get(kEditionKey, lifetime_.guard([this](const Result<Entry>& edition) {
    if (!edition) return end_round(pass_on(edition));
    if (edition->value == edition_ && ports_.now() - listed_at_ < kListEvery) return end_round({});
    leases_.list(kPrefix, lifetime_.guard([this, edition = edition->value](const auto& entries) {
      end_round(entries.map([&](const std::vector<Entry>& listed) { take_list(listed, edition); }));
    }));
  }));
}

void Hostnames::take_list(const std::vector<Entry>& entries, const std::string& edition) {
  const Time now = ports_.now();
  Records records = *snapshot();
  std::map<std::string, Revision> behind;  // The store's records that are older than the copy's, or missing.
  for (const auto& [hostname, own] : records) behind[hostname] = 0;
  for (const Entry& entry : entries) {
    const std::string hostname = entry.key.substr(std::string_view(kPrefix).size());
    const std::shared_ptr<const Record> own = behind.erase(hostname) > 0 ? records.at(hostname) : nullptr;
    if (own && own->text == entry.value) continue;
    const Result<Exposure> stored = decode_exposure(entry.value);
    if (!stored) {
      // Its terms may be stricter than the copy's.
      if (own) spdlog::warn("{} is not served: {}", hostname, stored.error().message);
      records.erase(hostname);
    } else if (own && own->exposure.changed_ns > stored->changed_ns) {
      behind[hostname] = entry.revision;
    } else {
      records[hostname] = std::make_shared<Record>(Record{*stored, entry.value});
      ages_.see(*stored, now);
    }
  }
  has_copy_ = true;
  listed_at_ = now;
  edition_ = behind.empty() ? std::optional(edition) : std::nullopt;
  for (const auto& [hostname, revision] : behind) {
    leases_.swap(key_of(hostname), revision, records.at(hostname)->text,
                 lifetime_.guard([this](const Result<Swapped>&) { renew_edition([](const Result<>&) {}); }));
  }
  if (records != *snapshot()) publish(std::move(records));
  if (now - ages_saved_at_ < kSaveAgesEvery) return;
  ages_saved_at_ = now;
  if (std::string ages = ages_.to_save(now); !ages.empty()) ports_.save(kAgesFile, [ages] { return ages; });
}

void Hostnames::learn(const std::string& text) {
  const Result<Exposure> news = decode_exposure(text);
  if (!news) return;
  if (const auto own = copy_of(news->hostname); own && own->changed_ns >= news->changed_ns) return;
  Records records = *snapshot();
  records[news->hostname] = std::make_shared<Record>(Record{*news, text});
  ages_.see(*news, ports_.now());
  edition_.reset();
  publish(std::move(records));
}

std::string Hostnames::key_of(const std::string& hostname) { return kPrefix + hostname; }

void Hostnames::publish(Records records) {
  const Snapshot next = std::make_shared<Records>(std::move(records));
  {
    const std::scoped_lock lock(mutex_);
    records_ = next;
  }
  // One that has been replaced before its turn is not worth writing.
  ports_.save(kRecordsFile, [wanted = std::weak_ptr(next)]() -> std::optional<std::string> {
    const Snapshot still = wanted.lock();
    if (!still) return std::nullopt;
    std::string text;
    for (const auto& [hostname, record] : *still) text.append(record->text).push_back('\n');
    return text;
  });
}

void Hostnames::end_round(const Result<>& result) {
  for (const Callback<>& done : std::exchange(this_round_, {}))
    done(result ? result : unread(result.error()));
  if (this_round_.empty() && !next_round_.empty()) begin_round();
}

Result<std::optional<Exposure>> Hostnames::latest(const std::string& hostname, const Entry& entry) const {
  std::optional<Exposure> own = copy_of(hostname);
  if (entry.revision == 0) return own;
  return decode_exposure(entry.value).map([&](const Exposure& stored) {
    return own && own->changed_ns > stored.changed_ns ? own : std::optional(stored);
  });
}

void Hostnames::read(const std::string& hostname, Callback<std::optional<Exposure>> done) {
  leases_.get(key_of(hostname),
              lifetime_.guard([this, hostname, done = std::move(done)](const Result<Entry>& entry) {
                done(entry ? latest(hostname, *entry) : unread(entry.error()));
              }));
}

void Hostnames::replace(const std::optional<Exposure>& last, Exposure next, Callback<Exposure> done,
                        std::vector<Entry> conditions) {
  next.changed_ns = std::max(ports_.wall_clock_ns(), last ? last->changed_ns + 1 : 0);
  const auto overtaken = fail(Errc::busy, "another command has just changed {}", next.hostname);
  const auto swapped = [=, this, done = std::move(done)](const Result<Swapped>& result) {
    if (!result) return done(pass_on(result));
    if (!result->done && result->now.value != encode(next)) return done(overtaken);
    learn(encode(next));
    renew_edition([=](const Result<>& renewed) { done(renewed.map([&] { return next; })); });
  };
  const std::string key = key_of(next.hostname);
  leases_.get(key, lifetime_.guard([=, this, conditions = std::move(conditions)](const Result<Entry>& entry) {
    if (!entry) return swapped(unread(entry.error()));
    if (const auto now = latest(next.hostname, *entry); !now || *now != last) return swapped(overtaken);
    leases_.swap_if(conditions, key, entry->revision, encode(next), lifetime_.guard(swapped));
  }));
}

// A swap that loses has lost to a later renewal, which serves as well.
void Hostnames::renew_edition(Callback<> done) {
  const auto end = [done = std::move(done)](const auto& result) {
    done(result ? Result<>()
                : fail(Errc::unknown, "the change is recorded, but hosts may take a minute to see it: {}",
                       result.error().message));
  };
  leases_.get(kEditionKey, lifetime_.guard([this, end](const Result<Entry>& edition) {
    if (!edition) return end(edition);
    leases_.swap(kEditionKey, edition->revision,
                 fmt::format("{}-{}", ports_.wall_clock_ns(), edition->revision), end);
  }));
}

}  // namespace keel::gateway
