#include "host/address_book.h"

#include <algorithm>
#include <set>
#include <sstream>
#include <utility>

#include "net/names.h"
#include "net/tls_dial.h"

namespace keel::host {
namespace {

constexpr Duration kRefresh = 60s;
constexpr Duration kQuickRefresh = 250ms;  // The period doubles from this while nothing changes.
constexpr Duration kRefreshRetry = 3s;
constexpr Duration kSeekAgain = 500ms;
constexpr Duration kAfterDialling = TlsDial::kDeadline + 2 * kQuickRefresh;
constexpr size_t kMaxWaitingMessages = 16;  // For each host being looked up. The protocol repeats the rest.

}  // namespace

AddressBook::AddressBook(PeerNetwork& peers, LeaseStore& leases, Clock& clock, HostRecord self,
                         std::string_view remembered, std::function<void(std::string)> remember, Vouch vouch)
    : peers_(peers),
      leases_(leases),
      clock_(clock),
      self_(self.name),
      remember_(std::move(remember)),
      vouch_(std::move(vouch)) {
  records_[self_] = std::move(self);
  std::istringstream lines{std::string(remembered)};
  for (std::string key, value; lines >> key && std::getline(lines, value);) {
    if (const Result<HostRecord> record = decode_host({key, value, 1})) learn(*record);
  }
}

void AddressBook::send(const HostId& to, Message message) {
  if (records_.contains(to)) {
    peers_.send(to, std::move(message));
  } else if (to != kOperator) {
    std::vector<Message>& waiting = seek(to).waiting;
    if (waiting.size() < kMaxWaitingMessages) waiting.push_back(std::move(message));
  } else if (to_operator_) {
    to_operator_(message);
  }
}

std::vector<HostId> AddressBook::hosts() const {
  std::vector<HostId> names;
  names.reserve(records_.size());
  for (const auto& [name, record] : records_) names.push_back(name);
  return names;
}

void AddressBook::tick() {
  if (clock_.now() >= next_reread_) reread_dialled();
  if (clock_.now() < next_refresh_) return;
  next_refresh_ = clock_.now() + kRefreshRetry;
  refresh([](const Result<>&) {});
}

// A host that has restarted may be at another address, or on another rack. It can accept a connection before
// it has written its record, so the reads go on for a while.
void AddressBook::reread_dialled() {
  next_reread_ = clock_.now() + kQuickRefresh;
  for (const HostId& host : peers_.dialled_since(clock_.now() - kAfterDialling)) {
    if (rereading_.insert(host).second) read(host, [this, host](const auto&) { rereading_.erase(host); });
  }
}

void AddressBook::notice(const Message& message) {
  std::visit(
      [this](const auto& chosen) {
        if constexpr (requires { chosen.record; }) {
          for (const HostId& host : chosen.record.hosts()) expect(host);
        }
      },
      message);
}

void AddressBook::expect(const HostId& host) {
  if (!records_.contains(host)) seek(host);
}

const HostRecord* AddressBook::find(const HostId& host) const {
  const auto found = records_.find(host);
  return found == records_.end() ? nullptr : &found->second;
}

void AddressBook::look_up(const HostId& host, Callback<HostRecord> done) {
  if (const HostRecord* known = find(host)) return done(*known);
  read(host, std::move(done));
}

void AddressBook::introduce(const HostRecord& record) {
  if (find(record.name) == nullptr && learn(record)) changed();
}

void AddressBook::read(const HostId& host, Callback<HostRecord> done) {
  leases_.get(host_key(host),
              lifetime_.guard([this, host, done = std::move(done)](const Result<Entry>& entry) {
                if (entry && entry->revision == 0)
                  return done(fail(Errc::not_found, "there is no host named {}", host));
                const Result<HostRecord> record = entry.and_then(decode_host);
                if (record && learn(*record)) changed();
                done(record);
              }));
}

void AddressBook::refresh(Callback<> done) {
  // A host that is learnt while the listing is on its way may be missing from it.
  auto listed = [this, absent = hosts(), was_listed = ever_listed_, listing = ++listings_,
                 done = std::move(done)](Result<std::vector<Entry>> entries) mutable {
    if (!entries) return done(pass_on(entries));
    bool news = false;
    std::set<HostId> gone(absent.begin(), absent.end());
    for (const Entry& entry : *entries) {
      const Result<HostRecord> record = decode_host(entry);
      if (!record) continue;
      gone.erase(record->name);
      news = learn(*record) || news;
    }
    ever_listed_ = ever_listed_ || !gone.contains(self_);
    if (!gone.contains(self_)) judge_removal(listing, false);
    refresh_after(std::clamp(2 * refresh_period_, kQuickRefresh, kRefresh));
    if (news) changed();
    if (gone.empty()) return done({});
    vouch_(lifetime_.guard([this, gone, was_listed, listing, done = std::move(done)](const Result<>& sound) {
      if (sound) {
        judge_removal(listing, was_listed && gone.contains(self_));
        forget(gone);
      }
      done({});
    }));
  };
  leases_.list(std::string(kHostKeyPrefix), lifetime_.guard(std::move(listed)));
}

// Listings can end out of order, and an earlier one must not take back what a later one found.
void AddressBook::judge_removal(uint64_t listing, bool removed) {
  if (listing < judged_by_) return;
  judged_by_ = listing;
  removed_ = removed;
}

void AddressBook::forget(const std::set<HostId>& gone) {
  for (const HostId& host : gone) {
    if (host == self_) continue;
    records_.erase(host);
    peers_.remove_peer(host);
    changed();
  }
}

// Returns whether the host is new, or has a new address.
bool AddressBook::learn(const HostRecord& record) {
  const Result<Address> address = parse_address(record.peer_address);
  if (!address) return false;
  HostRecord& known = records_[record.name];
  const bool moved = known.peer_address != record.peer_address || known.api_address != record.api_address;
  if (record.name == self_ && moved) return false;  // An earlier life's.
  known = record;
  if (moved) {
    peers_.set_peer(record.name, *address);
    NameLookup::prepare(address->host);
    if (const Result<Address> api = parse_address(record.api_address)) NameLookup::prepare(api->host);
  }
  if (auto sought = sought_.extract(record.name)) {
    for (Message& message : sought.mapped().waiting) peers_.send(record.name, std::move(message));
  }
  return moved;
}

void AddressBook::refresh_after(Duration period) {
  refresh_period_ = period;
  next_refresh_ = clock_.now() + period / 2 + Duration(clock_.random() % period.count());
}

// Hosts tend to come in groups, so one change is soon followed by another look.
void AddressBook::changed() {
  refresh_after(kQuickRefresh);
  std::string lines;
  for (const auto& [name, record] : records_) {
    if (name != self_) lines += fmt::format("{} {}\n", host_key(name), encode_host(record));
  }
  remember_(std::move(lines));
}

AddressBook::Sought& AddressBook::seek(const HostId& host) {
  Sought& sought = sought_[host];
  if (clock_.now() - sought.asked_at >= kSeekAgain) {
    sought = {.asked_at = clock_.now()};
    look_up(host, [](const Result<HostRecord>&) {});
  }
  return sought;
}

}  // namespace keel::host
