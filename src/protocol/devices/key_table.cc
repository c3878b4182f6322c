#include "protocol/devices/key_table.h"

#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/state/notes.h"
#include "protocol/timing.h"
#include "protocol/wire/key_binding.h"
#include "protocol/wire/wire_schema.h"

namespace keel {
namespace {

constexpr size_t kLongestKey = 1 * KiB;
constexpr size_t kLongestFingerprint = 64;
constexpr Duration kLongestLifetime = 24h * 3660;

// Those that have taken little may use the space for open keys, down to this.
constexpr size_t kAlwaysFree = 4 * MiB;

size_t count_of(const auto& counts, uint32_t taker) {
  const auto found = counts.find(taker);
  return found != counts.end() ? found->second : 0;
}

void count_down(auto& counts, uint32_t taker) {
  if (--counts.at(taker) == 0) counts.erase(taker);
}

}  // namespace

KeyTable::KeyTable(Journal& journal, PageCache& pages, std::function<uint64_t()> draw,
                   std::function<Time()> now)
    : journal_(journal),
      clock_(extension::kKeyClock, journal, std::move(now)),
      table_(Table::Name::keys, journal, pages, std::move(draw)),
      takers_(journal) {
  static_assert(kLongestKey + sizeof(Head) + kLongestFingerprint + KeyBinding::kLongestEncoding +
                        limits::kWholeMessage + 2 * kPageSize <=
                    kHeldByOpenKey &&
                kHeldByOpenKey <= Table::kLongestValue);
  static_assert(kAlwaysFree > kHeldByOpenKey);
  takers_.forget_before(table_.begin());
  for (const std::string& ticket : note_keys(journal.state(), extension::kOpenKey)) {
    auto idempotency = read_note<Idempotency>(journal.state(), extension::kOpenKey, ticket);
    if (check(idempotency)) admit(start_of<uint64_t>(ticket), std::move(idempotency));
  }
}

void KeyTable::grow_to(ImageSizes sizes) {
  table_.grow_to(sizes);
  key_room_ = sizes.key_pages * kPageSize;
}

bool KeyTable::frees_key(const Idempotency& idempotency, std::string_view reply) {
  if (http_guest::is_by_keel(reply)) return http_guest::says_not_run(reply);
  const auto status = static_cast<uint32_t>(http_guest::status_of(reply));
  return std::ranges::count(idempotency.freeing_statuses, status) > 0;
}

Result<> KeyTable::check(const Idempotency& idempotency) {
  const auto& [key, fingerprint, lifetime, statuses, binding, held_for, address, caller, only_reads] =
      idempotency;
  if (key.empty() || key.size() > kLongestKey || fingerprint.size() > kLongestFingerprint ||
      binding.size() > KeyBinding::kLongestEncoding)
    return fail(Errc::invalid, "an idempotency key has 1 to {} bytes, with its hostname", kLongestKey);
  if (lifetime <= Duration{} || lifetime > kLongestLifetime)
    return fail(Errc::invalid, "an idempotency key needs a lifetime, of at most ten years");
  return {};
}

bool KeyTable::is_repeat(const Idempotency& first, const Idempotency& later) {
  return first.binding.empty() || later.binding.empty() ? first.fingerprint == later.fingerprint
                                                        : is_bound_alike(first.binding, later.binding);
}

const Idempotency* KeyTable::find_open(const std::string& key) const {
  const auto ticket = ticket_of(key);
  return ticket ? &open_.at(*ticket) : nullptr;
}

std::optional<uint64_t> KeyTable::ticket_of(const std::string& key) const {
  const auto ticket = tickets_.find(key);
  return ticket == tickets_.end() ? std::nullopt : std::optional(ticket->second);
}

std::string KeyTable::key_of(uint64_t ticket) const {
  const auto open = open_.find(ticket);
  return open == open_.end() ? "" : open->second.key;
}

std::optional<KeyTable::Kept> KeyTable::find(const Idempotency& request) {
  const std::optional<Table::Entry> entry = table_.find(request.key);
  if (!entry || entry->value_size < sizeof(Head)) return std::nullopt;
  const auto head = start_of<Head>(entry->value());
  const Duration expired_for = clock() - request.held_for - head.expiry;
  std::string_view rest = entry->value().substr(sizeof head);
  Kept kept;
  kept.first.fingerprint = rest.substr(0, head.fingerprint_size);
  rest.remove_prefix(kept.first.fingerprint.size());
  kept.first.binding = rest.substr(0, head.binding_size);
  // Nobody has counted the request's way to the first host, so a true repeat gets the benefit of that doubt.
  if (expired_for > (is_repeat(kept.first, request) ? timing::kSubmit : Duration{})) return std::nullopt;
  if (head.has_reply != 0) kept.reply = rest.substr(kept.first.binding.size());
  return kept;
}

// In a small room a sixteenth is under what nobody may use, so the last term keeps an address well above
// that.
size_t KeyTable::left_for_others(KeyTakers::Taken taken) {
  return std::max(
      {taken.by_caller / 8, taken.by_address / 16, std::min(taken.by_address / 6, kAlwaysFree * 3 / 2)});
}

size_t KeyTable::least_free(KeyTakers::Taken taken) const {
  return std::max(left_for_others(taken) + kHeldByOpenKey,
                  taken.by_caller >= key_room_ / 4 ? Table::kBytesForOpenKeys : kAlwaysFree);
}

KeyTable::Room KeyTable::room(const Idempotency& request) const {
  KeyTakers::Taken taken = takers_.taken_by(request);
  if (table_.room() < least_free(taken)) return Room::full;
  taken.by_caller += count_of(open_by_caller_, request.caller) * kHeldByOpenKey;
  taken.by_address += count_of(open_by_address_, request.address) * kHeldByOpenKey;
  return table_.room() < (open_.size() + 1) * kHeldByOpenKey + left_for_others(taken)
             ? Room::held_by_open_keys
             : Room::free;
}

bool KeyTable::is_full_for_some() const {
  return !table_.empty() && table_.room() < std::max(least_free(takers_.most()), Table::kBytesForOpenKeys);
}

bool KeyTable::may_have_forgotten(const Idempotency& request) const {
  return clock_.forgotten_until() > std::max(clock() - request.held_for, Duration{});
}

void KeyTable::admit(uint64_t ticket, Idempotency idempotency) {
  tickets_[idempotency.key] = ticket;
  ++open_by_caller_[idempotency.caller];
  ++open_by_address_[idempotency.address];
  open_[ticket] = std::move(idempotency);
}

void KeyTable::taken(uint64_t ticket) {
  if (const auto open = open_.find(ticket); open != open_.end())
    journal_.record(as_note(extension::kOpenKey, std::string(bytes_of(ticket)), open->second));
}

void KeyTable::withdraw(uint64_t ticket) {
  const auto closed = open_.extract(ticket);
  if (!closed) return;
  Idempotency& idempotency = closed.mapped();
  tickets_.erase(idempotency.key);
  count_down(open_by_caller_, idempotency.caller);
  count_down(open_by_address_, idempotency.address);
  if (closed_) closed_->push_back(std::move(idempotency.key));
}

std::vector<std::string> KeyTable::take_closed() {
  return std::exchange(closed_ ? *closed_ : closed_.emplace(), {});
}

void KeyTable::replied(uint64_t ticket, const std::optional<std::string>& reply,
                       const HostnameTable& hostnames) {
  const auto open = open_.find(ticket);
  if (open == open_.end()) return;
  auto& [key, fingerprint, lifetime, statuses, binding, held_for, address, caller, only_reads] = open->second;
  if (const HostnameTerms* now = hostnames.find(std::string_view(key).substr(0, key.find(' ')))) {
    lifetime = std::clamp(now->key_lifetime, lifetime, kLongestLifetime);
    std::erase_if(statuses,
                  [now](uint32_t status) { return std::ranges::count(now->freeing_statuses, status) == 0; });
  }
  // Only a forged export has open keys for which no room is held.
  const bool fits = table_.can_take(key.size() + sizeof(Head) + fingerprint.size() + binding.size() +
                                    (reply ? reply->size() : 0));
  if (fits && (!reply || !frees_key(open->second, *reply))) {
    const Head head{clock() + lifetime, static_cast<uint32_t>(fingerprint.size()),
                    static_cast<uint16_t>(reply.has_value()), static_cast<uint16_t>(binding.size())};
    if (table_.empty()) first_expiry_ = head.expiry;
    const uint64_t begin = table_.end();
    table_.add(key, std::string(bytes_of(head)) + fingerprint + binding,
               reply ? std::string_view(*reply) : "");
    takers_.count(open->second, begin, table_.end(), capacity());
  }
  journal_.record(device::Extension{extension::kOpenKey, std::string(bytes_of(ticket))});
  withdraw(ticket);
}

}  // namespace keel
