#include "gateway/hostnames.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace keel::gateway {
namespace {

constexpr const char* kPrefix = "/keel/hostnames/";
constexpr const char* kEditionKey = "/keel/hostnames-edition";
// A writer that died before it renewed the edition confirmed nothing, but hosts must come to agree.
constexpr int kRoundsBetweenLists = 60;

}  // namespace

Hostnames::Hostnames(LeaseStore& leases, std::string_view saved, std::function<void(std::string)> save,
                     std::function<int64_t()> wall_clock_ns)
    : leases_(leases), save_(std::move(save)), wall_clock_ns_(std::move(wall_clock_ns)) {
  for (const auto line : std::views::split(saved, '\n')) {
    if (const Result<Exposure> record = decode_exposure({line.begin(), line.end()}))
      records_[record->hostname] = std::make_shared<Exposure>(*record);
  }
  has_copy_ = !records_.empty();
}

std::shared_ptr<const Exposure> Hostnames::find(const std::string& hostname) const {
  const std::scoped_lock lock(mutex_);
  const auto found = records_.find(hostname);
  return found != records_.end() && found->second->exposed ? found->second : nullptr;
}

std::optional<Exposure> Hostnames::copy_of(const std::string& hostname) const {
  const std::scoped_lock lock(mutex_);
  const auto found = records_.find(hostname);
  return found == records_.end() ? std::nullopt : std::optional(*found->second);
}

std::vector<Exposure> Hostnames::all() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Exposure> all;
  all.reserve(records_.size());
  for (const auto& [hostname, record] : records_) all.push_back(*record);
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
    if (edition->value == edition_ && ++rounds_since_list_ < kRoundsBetweenLists) return end_round({});
    leases_.list(kPrefix, lifetime_.guard([this, edition = edition->value](const auto& entries) {
      end_round(entries.map([&](const std::vector<Entry>& listed) { take_list(listed, edition); }));
    }));
  }));
}

void Hostnames::take_list(const std::vector<Entry>& entries, const std::string& edition) {
  std::map<std::string, Revision> behind;  // The store's records that are older than the copy's, or missing.
  for (const Exposure& own : all()) behind[own.hostname] = 0;
  bool changed = false;
  for (const Entry& entry : entries) {
    const std::string hostname = entry.key.substr(std::string_view(kPrefix).size());
    const Result<Exposure> stored = decode_exposure(entry.value);
    const std::optional<Exposure> own = copy_of(hostname);
    behind.erase(hostname);
    const std::scoped_lock lock(mutex_);
    if (!stored) {
      // Its terms may be stricter than the copy's.
      if (own) spdlog::warn("{} is not served: {}", hostname, stored.error().message);
      changed |= records_.erase(hostname) > 0;
    } else if (own && own->changed_ns > stored->changed_ns) {
      behind[hostname] = entry.revision;
    } else if (own != *stored) {
      records_[hostname] = std::make_shared<Exposure>(*stored);
      changed = true;
    }
  }
  has_copy_ = true;
  rounds_since_list_ = 0;
  edition_ = behind.empty() ? std::optional(edition) : std::nullopt;
  for (const auto& [hostname, revision] : behind) {
    leases_.swap(kPrefix + hostname, revision, encode(*copy_of(hostname)),
                 lifetime_.guard([this](const Result<Swapped>&) { renew_edition([](const Result<>&) {}); }));
  }
  if (!changed) return;
  std::string text;
  for (const Exposure& record : all()) text += encode(record) + '\n';
  save_(std::move(text));
}

void Hostnames::end_round(const Result<>& result) {
  for (const Callback<>& done : std::exchange(this_round_, {})) done(result);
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
  leases_.get(kPrefix + hostname,
              lifetime_.guard([this, hostname, done = std::move(done)](const Result<Entry>& entry) {
                done(entry.and_then([&](const Entry& stored) { return latest(hostname, stored); }));
              }));
}

void Hostnames::replace(const std::optional<Exposure>& last, Exposure next, Callback<> done) {
  next.changed_ns = std::max(wall_clock_ns_(), last ? last->changed_ns + 1 : 0);
  const auto overtaken = fail(Errc::busy, "another command has just changed {}", next.hostname);
  const auto swapped = [=, this, done = std::move(done)](const Result<Swapped>& result) {
    if (!result) return done(pass_on(result));
    result->done || result->now.value == encode(next) ? renew_edition(done) : done(overtaken);
  };
  const std::string key = kPrefix + next.hostname;
  leases_.get(key, lifetime_.guard([=, this](const Result<Entry>& entry) {
    if (!entry) return swapped(pass_on(entry));
    if (const auto now = latest(next.hostname, *entry); !now || *now != last) return swapped(overtaken);
    leases_.swap(key, entry->revision, encode(next), lifetime_.guard(swapped));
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
    leases_.swap(kEditionKey, edition->revision, fmt::format("{}-{}", wall_clock_ns_(), edition->revision),
                 end);
  }));
}

}  // namespace keel::gateway
