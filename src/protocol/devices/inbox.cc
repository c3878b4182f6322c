#include "protocol/devices/inbox.h"

#include <charconv>

#include "base/hash.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/limits.h"
#include "protocol/lineage/lineage.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

// A client that gave up leaves its waiter behind, so the oldest make way.
constexpr size_t kWaitersPerRequest = 16;
constexpr int kTicketBits = 40;       // For each generation.
constexpr size_t kReserve = 8;        // The last eighth of a shared inbox is for owners that have less of it.
constexpr size_t kMostExpected = 16;  // Times its limits, with the calls that its guest may be waiting for.
constexpr size_t kClientsPerPage = 1000;

// Each owner's use of the common name has its own entry in the table. No name can contain this.
constexpr char kBeforeOwner = '@';

std::string common_entry(std::string_view owner) {
  return fmt::format("{}{}{}", kCommonClient, kBeforeOwner, owner);
}

std::string entry_of(const Submission& submission) {
  return submission.client == kCommonClient ? common_entry(submission.owner) : submission.client;
}

std::string name_in(const std::string& entry) { return entry.substr(0, entry.find(kBeforeOwner)); }

bool has_vm_among(const auto& by_owner) {
  const auto first = by_owner.lower_bound(std::string(senders::kVm));
  return first != by_owner.end() && first->first.starts_with(senders::kVm);
}

tl::unexpected<Error> reused(const RequestKey& key) {
  return fail(Errc::conflict, reason::kNumberUsed, "client {} has used number {} for another request",
              name_in(key.client), key.number);
}

Result<std::string> as_answer(std::optional<std::string> reply) {
  if (reply) return std::move(*reply);
  return fail(Errc::abandoned,
              "the guest ended or was replaced without replying to this request, or an operator ended it");
}

}  // namespace

// No ticket is ever used twice, so a guest's second reply to a request cannot answer a later one.
Inbox::Inbox(Journal& journal, Generation generation, AfterCommit after_commit,
             const std::function<Time()>& now, std::function<uint64_t()> random,
             std::function<Version()> level)
    : journal_(journal),
      after_commit_(std::move(after_commit)),
      level_(std::move(level)),
      tables_(std::make_unique<InboxTables>(
          journal, InboxTables::Sources{now, std::move(random), std::bind_front(&Inbox::names_in_use, this),
                                        after_commit_, level_})),
      hostnames_(journal),
      waiting_clients_(journal, {std::bind_front(&Inbox::is_past, this),
                                 [this](const RequestKey& key, const Awaited::Reply& reply) {
                                   if (!reply.place) file(key, reply.digest, reply.text);
                                 },
                                 [this] { return tables_->paged_clients() != nullptr; }}),
      last_ticket_(generation.value << kTicketBits & INT64_MAX),  // A kernel takes a higher one for an error.
      now_(now()) {
  recall_open();
}

Inbox::~Inbox() = default;

Clients& Inbox::clients() const { return tables_->clients(); }

bool Inbox::attempt(const std::function<void()>& reads) const { return tables_->pages().attempt(reads); }

RequestKey Inbox::look_up_sender(const Submission& submission) const {
  if (submission.awaits) waiting_clients_.late_numbers(entry_of(submission), *submission.awaits);
  RequestKey key = key_of(submission);
  if (clients().find(key.client) == nullptr) clients().standing_of(key.client, submission.owner);
  reply_to(key);
  return key;
}

bool Inbox::can_hear(const Submission& submission) const {
  return tables_->paged_clients() == nullptr || tables_->pages().attempt([&] { look_up_sender(submission); });
}

// It makes every lookup that `submit`, `hear`, `numbering` or `fate` will.
Inbox::Wait Inbox::wait_of(const Submission& submission) const {
  if (tables_->paged_clients() == nullptr && !submission.idempotency) return Wait::nothing;
  bool awaits_key = false;
  const bool has_pages = tables_->pages().attempt([&] {
    const RequestKey key = look_up_sender(submission);
    if (!submission.idempotency || knows(key)) return;
    KeyTable& keys = tables_->keys();
    if (const Idempotency* open = keys.find_open(submission.idempotency->key)) {
      awaits_key = KeyTable::is_repeat(*open, *submission.idempotency);
    } else if (!keys.find(*submission.idempotency) && !submission.idempotency->only_reads &&
               keys.room(*submission.idempotency) != KeyTable::Room::free) {
      keys.drop_expired();
      awaits_key = keys.room(*submission.idempotency) == KeyTable::Room::held_by_open_keys;
    }
  });
  return !has_pages ? Wait::pages : awaits_key ? Wait::keys : Wait::nothing;
}

std::pair<std::string, std::string> Inbox::name_and_owner(const std::string& entry) {
  std::string name = name_in(entry);
  std::string owner = entry.substr(std::min(name.size() + 1, entry.size()));
  return {std::move(name), std::move(owner)};
}

void Inbox::tick(Time now) {
  now_ = now;
  waiting_clients_.tick(now);
  if (!ownerless_.empty()) attempt([this] { recall_owners(); });
}

void Inbox::recall_open() {
  waiting_clients_.recall(now_);
  for (const auto& [ticket, taken] : journal_.state().open) {
    const size_t size = inbox_notes::body_size(journal_.state(), ticket);
    open_[taken.key] = {taken.digest, "", true, {}, ticket, size, now_};
    ownerless_.push_back(taken.key);
    ++loads_[""].open;
    loads_[""].given_bytes += size;
  }
  inbox_notes::sweep_body_sizes(journal_);
  attempt([this] { recall_owners(); });
}

void Inbox::recall_owners() {
  std::erase_if(ownerless_, [this](const RequestKey& key) {
    const auto request = open_.find(key);
    const Clients::Client* client = nullptr;
    if (request != open_.end() && !attempt([&] { client = clients().find(key.client); })) return false;
    if (client == nullptr) return true;
    unload(request->second);
    Load& load = loads_[request->second.owner = client->owner];
    ++load.open;
    load.given_bytes += request->second.size;
    return true;
  });
}

void Inbox::imported() {
  tables_->reopen();
  recall_open();
  // They were the original's senders. A VM among them is asked what it still awaits.
  for (const std::string& client : waiting_clients_.clients()) {
    if (!senders::is_vm(client)) waiting_clients_.end_sessions_of(client);
  }
}

std::optional<Clients::Likeness> Inbox::find_answered(const RequestKey& key) const {
  const Replies::Reply* awaited = journal_.state().awaited.find(key);
  if (awaited == nullptr) return clients().find_request(key);
  return Clients::Likeness{awaited->digest, inbox_notes::tag_of(journal_.state(), key)};
}

std::optional<std::string> Inbox::reply_to(const RequestKey& key) const {
  const Awaited::Reply* awaited = journal_.state().awaited.find(key);
  if (awaited == nullptr) return clients().reply_to(key);
  return awaited->place ? tables_->awaited().read(*awaited->place) : awaited->text;
}

bool Inbox::knows(const Submission& submission) const {
  if (knows(key_of(submission))) return true;
  const std::optional<Idempotency>& keyed = submission.idempotency;
  return keyed && (tables_->keys().find_open(keyed->key) != nullptr || tables_->keys().find(*keyed));
}

bool Inbox::is_past(const RequestKey& key) const {
  const Clients::Client* client = clients().find(key.client);
  return client != nullptr &&
         (floor_of(key.client, client->owner) >= key.number || clients().find_request(key));
}

// Until the clients are in pages, the journal's own events put a reply among the latest.
void Inbox::file(const RequestKey& key, uint64_t digest, const std::optional<std::string>& reply) {
  if (PagedClients* paged = tables_->paged_clients())
    paged->file(key, {digest, inbox_notes::tag_of(journal_.state(), key)}, reply);
}

void Inbox::keep_reply(uint64_t ticket, const RequestKey& key, uint64_t digest,
                       const std::optional<std::string>& reply) {
  if (tables_->paged_clients() == nullptr) return journal_.record(device::Replied{ticket, reply});
  if (journal_.state().awaited.lists(key)) {
    AwaitedPages& pages = tables_->awaited();
    if (!reply || !pages.is_needed_for(*reply)) return journal_.record(device::Replied{ticket, reply});
    // Only a guest that has overwritten its runner goes on replying when it is told to wait.
    if (!pages.has_room_for(*reply)) return journal_.record(device::Replied{ticket});
    // It joins the latest now as well, since its release cannot wait for a read.
    pages.add(key, digest, *reply);
  }
  file(key, digest, reply);
  journal_.record(device::Filed{ticket});
}

uint64_t Inbox::allowance(uint64_t replied) const {
  const PagedClients* paged = tables_->paged_clients();
  const int64_t spare = paged != nullptr ? std::min(tables_->awaited().spare_bytes(), paged->spare_bytes())
                                         : waiting_clients_.spare_bytes();
  return std::max<int64_t>(static_cast<int64_t>(replied) + spare, 0);
}

// An older release kept all owners' numbers for the common name in one entry, which stays theirs together.
RequestKey Inbox::key_of(const Submission& submission) const {
  RequestKey plain{submission.client, submission.number};
  if (plain.client != kCommonClient) return plain;
  RequestKey own{common_entry(submission.owner), submission.number};
  clients().find(own.client);  // Its callers go on to this, whichever key it gives.
  const Clients::Client* old = clients().find(plain.client);
  const bool is_old = knows(plain) || (old != nullptr && old->floor >= plain.number);
  return is_old && !knows(own) ? plain : own;
}

Floor Inbox::floor_of(const std::string& entry, const std::string& owner) const {
  const Clients::Client* client = clients().find(entry);
  // The last differs only for the common name, whose entry of an older release was every owner's.
  return std::max({client != nullptr ? client->floor : clients().inherited_by(owner),
                   client != nullptr ? Floor() : ownerless_floor_for(journal_.state(), entry, owner),
                   inbox_notes::forgotten_floor(journal_.state(), entry),
                   inbox_notes::forgotten_floor(journal_.state(), name_in(entry))});
}

Result<> Inbox::check_owner(const std::string& entry, const std::string& owner) const {
  const Clients::Client* client = clients().find(entry);
  if (client != nullptr && (client->owner.empty() || client->owner == owner)) return {};
  const auto standing = client != nullptr ? Clients::Standing::anothers : clients().standing_of(entry, owner);
  if (standing == Clients::Standing::free) return {};
  if (standing == Clients::Standing::no_room)
    return fail(Errc::forbidden,
                "the VM has no room for more clients' names; use one from `keel vm clients`");
  return fail(Errc::forbidden, "the client name {} belongs to another certificate's holder", name_in(entry));
}

Result<Numbering> Inbox::numbering(const Submission& question) const {
  const std::string entry = entry_of(question);
  if (const Result<> own = check_owner(entry, question.owner); !own) return pass_on(own);
  Numbering numbering{.floor = floor_of(entry, question.owner)};
  Floor last = journal_.state().awaited.last_listed(entry);
  // The two differ for the common name, whose entry of an older release binds every owner.
  for (const std::string& name : {entry, question.client}) {
    if (const Clients::Client* client = clients().find(name)) {
      numbering.floor = std::max(numbering.floor, client->floor);
      last = std::max(last, client->last_number);
    }
  }
  if (const auto after = open_.upper_bound({entry, UINT64_MAX});
      after != open_.begin() && std::prev(after)->first.client == entry)
    last = std::max(last, Floor(std::prev(after)->first.number));
  numbering.last_number = std::max(last, numbering.floor);
  return numbering;
}

bool Inbox::is_too_old(const RequestKey& key, Floor floor) const {
  return floor >= key.number && !journal_.state().awaited.lists(key);
}

void Inbox::hear(const Submission& submission) {
  if (!submission.awaits) return;
  const std::string entry = entry_of(submission);
  const Clients::Client* client = clients().find(entry);
  if (client == nullptr || client->owner != submission.owner) return;
  if (waiting_clients_.knows(entry, *submission.awaits) || knows(key_of(submission)))
    waiting_clients_.hear(entry, *submission.awaits, now_);
}

bool Inbox::has_other_tag(const RequestKey& key, const std::string& tag) const {
  if (tag.empty()) return false;
  const uint64_t first = open_.contains(key) ? inbox_notes::tag_of(journal_.state(), key)
                                             : find_answered(key).value_or(Clients::Likeness{}).tag;
  return first != 0 && first != inbox_notes::hash_of_tag(tag);
}

// A copy knows its original's requests up to the export, and its own senders then use the next numbers again.
// So a copy tags its own requests with its id, and no request for the original can pass for one of them.
Result<> Inbox::address(Submission& submission, VmId own) const {
  const DeviceState& state = journal_.state();
  const bool for_another = submission.vm_id && submission.vm_id != own;
  if (submission.tag.empty() && !senders::is_keels(submission.owner) && state.import.parts > 0 &&
      (for_another || !knows(submission)))
    submission.tag = kBeforeOwner + to_hex((for_another ? submission.vm_id : own).value);
  if (!for_another || state.import.open) return {};
  if (lineage::may_come_from(state, submission.vm_id) && knows(submission) &&
      !has_other_tag(key_of(submission), submission.tag))
    return {};
  return fail(Errc::not_found, reason::kOtherVm, "{} is now another VM, with id {}", submission.vm,
              to_hex(own.value));
}

std::optional<GuestRequest> Inbox::submit(Submission submission, Callback<std::string> done,
                                          const std::string& closed) {
  const RequestKey key = key_of(submission);
  const std::string& owner = submission.owner;
  if (const Result<> own = check_owner(key.client, owner); !own) {
    answer(std::move(done), pass_on(own));
    return std::nullopt;
  }
  const Result<> route = check_route(submission.came_by);
  if (submission.idempotency && !knows(key)) {
    if (!has_use_for(*submission.idempotency)) {
      submission.idempotency.reset();
    } else if (auto known = verdict(*submission.idempotency)) {
      // Under outdated terms, a true repeat may seem to have other credentials.
      if (!route && !*known && known->error().is(reason::kKeyMismatch)) *known = pass_on(route);
      answer(std::move(done), std::move(*known));
      return std::nullopt;
    }
  }
  if (has_other_tag(key, submission.tag)) {
    answer(std::move(done), reused(key));
    return std::nullopt;
  }
  const uint64_t digest = hash64(submission.body);
  const auto request = open_.find(key);
  // Repeating an older release's request is a use of its name. Guessing wrong at one is not.
  if (const auto answered = find_answered(key);
      request != open_.end() ? request->second.digest == digest : answered && answered->digest == digest) {
    claim(key.client, owner);
  }
  if (auto known = verdict(key, digest, owner)) {
    if (!*known && known->error().code == Errc::too_old) {
      known->error().reason = reason::kOnlyTry.name;
      waiting_clients_.note_past(key);
    }
    answer(std::move(done), std::move(*known));
    return std::nullopt;
  }
  if (request != open_.end()) {
    wait(request->second, {digest, std::move(done)});
    return std::nullopt;
  }
  // Once this is committed, no try under its number can run any more.
  if (!route) {
    answer(std::move(done), pass_on(route));
    return std::nullopt;
  }
  if (closed.empty() && !suits_program(submission.body)) {
    answer(std::move(done),
           fail(Errc::invalid, "a method, path or content type needs a VM with an HTTP port"));
    return std::nullopt;
  }
  if (owner != last_owner_) shared_ |= !std::exchange(last_owner_, owner).empty();
  if (const auto room = closed.empty() ? check_room(submission) : fail(Errc::unavailable, "{}", closed);
      !room) {
    done(pass_on(room));
    return std::nullopt;
  }
  claim(key.client, owner);
  if (submission.awaits) waiting_clients_.hear(entry_of(submission), *submission.awaits, now_);
  if (!submission.tag.empty()) {
    // A reply that is in pages has its tag with it.
    inbox_notes::sweep_tags(journal_, swept_tag_, [this](const RequestKey& each) {
      const DeviceState& state = journal_.state();
      return open_.contains(each) || state.awaited.find(each) != nullptr ||
             state.replies.find(each) != nullptr;
    });
  }
  inbox_notes::set_tag(journal_, key, submission.tag);
  Load& load = loads_[owner];
  ++load.open;
  load.queued_bytes += submission.body.size();
  load.given_bytes += submission.body.size();
  queued_bytes_ += submission.body.size();
  queued_[++last_ticket_] = key;
  if (submission.idempotency) tables_->keys().admit(last_ticket_, std::move(*submission.idempotency));
  wait(open_[key] = {digest,
                     owner,
                     false,
                     {},
                     last_ticket_,
                     submission.body.size(),
                     now_,
                     kLongAgo,
                     http_guest::method_and_path(submission.body),
                     std::move(submission.came_by)},
       {digest, std::move(done)});
  return GuestRequest{last_ticket_, std::move(submission.client), submission.number,
                      std::move(submission.body), owner};
}

void Inbox::check() const {
  const DeviceState& state = journal_.state();
  KEEL_ASSERT_VM(open_.size() == state.open.size() + queued_.size());
  for (const auto& [ticket, taken] : state.open) {
    const auto open = open_.find(taken.key);
    KEEL_ASSERT_VM(open != open_.end() && open->second.taken && open->second.ticket == ticket);
  }
  Load all;
  for (const auto& [owner, load] : loads_) {
    all.open += load.open;
    all.waiting += load.waiting;
    all.queued_bytes += load.queued_bytes;
  }
  KEEL_ASSERT_VM(all.open == open_.size() && all.queued_bytes == queued_bytes_);
  KEEL_ASSERT_VM(all.waiting == waiting_count_ && waiting_count_ <= queued_.size());
  for (const auto& [name, marks] : state.tables)
    KEEL_ASSERT_VM(marks.begin <= marks.indexed && marks.indexed <= marks.end);
}

void Inbox::hold(GuestRequest request) {
  if (!queued_.contains(request.ticket)) return;  // An operator has ended it.
  Load& load = loads_.at(request.owner);
  ++load.waiting;
  load.given_bytes -= request.body.size();
  ++waiting_count_;
  auto& line = waiting_[request.owner];
  const uint64_t ticket = request.ticket;
  line.emplace(ticket, std::move(request));
}

std::optional<GuestRequest> Inbox::stop_waiting(const std::string& owner, uint64_t ticket) {
  const auto line = waiting_.find(owner);
  if (line == waiting_.end() || !line->second.contains(ticket)) return std::nullopt;
  GuestRequest request = std::move(line->second.extract(ticket).mapped());
  if (line->second.empty()) waiting_.erase(line);
  Load& load = loads_.at(request.owner);
  --load.waiting;
  load.given_bytes += request.body.size();
  --waiting_count_;
  return request;
}

const GuestRequest& Inbox::next_in_line() const {
  const auto line = std::ranges::min_element(waiting_, {}, [this](const auto& each) {
    return std::pair(loads_.at(each.first).given(), each.second.begin()->first);
  });
  return line->second.begin()->second;
}

std::optional<GuestRequest> Inbox::give(const std::function<bool(const Demand&)>& fits) {
  if (waiting_.empty()) return std::nullopt;
  const GuestRequest& next = next_in_line();
  if (fits && !fits(demand_with(next))) return std::nullopt;
  return stop_waiting(next.owner, next.ticket);
}

std::optional<GuestRequest> Inbox::give_from_vm(const std::function<bool(const Demand&)>& fits) {
  for (const auto& [owner, line] : waiting_) {
    const GuestRequest& next = line.begin()->second;
    if (senders::is_vm(owner) && fits(demand_with(next))) return stop_waiting(next.owner, next.ticket);
  }
  return std::nullopt;
}

std::vector<const GuestRequest*> Inbox::waiting_requests(std::string_view owners) const {
  std::vector<const GuestRequest*> requests;
  for (const auto& [owner, line] : waiting_) {
    if (!owner.starts_with(owners)) continue;
    for (const auto& [ticket, request] : line) requests.push_back(&request);
  }
  return requests;
}

bool Inbox::has_waiting_calls() const { return has_vm_among(waiting_); }

bool Inbox::has_calls() const { return has_vm_among(loads_); }

void Inbox::turn_away(uint64_t ticket, std::string reply) {
  take(ticket);
  replied(ticket, std::move(reply));
}

std::vector<Inbox::TakenRequest> Inbox::taken_requests() const {
  std::vector<TakenRequest> requests;
  for (const auto& [ticket, taken] : journal_.state().open) {
    const Open& open = open_.at(taken.key);
    requests.push_back({ticket, taken.key.number, open.owner, open.taken_at});
  }
  return requests;
}

std::optional<Demand> Inbox::next_demand() const {
  return waiting_.empty() ? std::nullopt : std::optional(demand_with(next_in_line()));
}

Demand Inbox::demand_with(const GuestRequest& request) const {
  const size_t size = request.body.size();
  Demand demand{.waited = now_ - open_.at(queued_.at(request.ticket)).since, .size = size};
  for (const auto& [owner, load] : loads_) {
    Demand::Part part{load.given(), load.given_bytes};
    if (owner == request.owner) {
      demand.own = part = {part.requests + 1, part.bytes + size};
    } else if (part.requests > demand.largest.requests) {
      demand.largest = part;
    }
    demand.all = {demand.all.requests + part.requests, demand.all.bytes + part.bytes};
  }
  return demand;
}

std::optional<Result<std::string>> Inbox::verdict(const RequestKey& key, uint64_t digest,
                                                  const std::string& owner) const {
  if (const auto request = open_.find(key); request != open_.end()) {
    if (request->second.taken && request->second.digest != digest) return reused(key);
    return std::nullopt;
  }
  if (const auto answered = find_answered(key)) {
    if (answered->digest != digest) return reused(key);
    return as_answer(reply_to(key));
  }
  if (!is_too_old(key, floor_of(key.client, owner))) return std::nullopt;
  const bool may_be_anothers = clients().find(key.client) == nullptr &&
                               clients().inherited_by(owner) < key.number &&
                               ownerless_floor_for(journal_.state(), key.client, owner) >= key.number;
  return fail(Errc::too_old,
              "the VM no longer knows whether number {} of client {} ran. It may have, and will not run now. "
              "Before you send it under a new number, ask the guest or its bank whether it was done{}",
              key.number, name_in(key.client),
              may_be_anothers
                  ? ". An older release may have retired this name: see `keel vm clients --old-names-settled`"
                  : "");
}

std::optional<Result<std::string>> Inbox::verdict(const Idempotency& idempotency) const {
  if (const Result<> valid = KeyTable::check(idempotency); !valid) return pass_on(valid);
  if (const Idempotency* open = tables_->keys().find_open(idempotency.key)) {
    KEEL_ASSERT_VM(!KeyTable::is_repeat(*open, idempotency));  // A repeat waits outside.
  } else if (std::optional<KeyTable::Kept> kept = tables_->keys().find(idempotency); !kept) {
    if (!tables_->keys().may_have_forgotten(idempotency)) return std::nullopt;
    return fail(Errc::unavailable,
                "the request was held for so long that its key may have expired meanwhile");
  } else if (KeyTable::is_repeat(kept->first, idempotency)) {
    return as_answer(std::move(kept->reply));
  }
  return fail(Errc::conflict, reason::kKeyMismatch, "this idempotency key has been used for another request");
}

bool Inbox::has_use_for(const Idempotency& idempotency) const {
  if (!idempotency.only_reads) return true;
  if (const Idempotency* open = tables_->keys().find_open(idempotency.key))
    return KeyTable::is_repeat(*open, idempotency);
  const std::optional<KeyTable::Kept> kept = tables_->keys().find(idempotency);
  return kept && KeyTable::is_repeat(kept->first, idempotency);
}

// Below the tenth level a later holder might run what this one has refused, beside the gateway's next try.
Result<> Inbox::check_route(const std::optional<HostnameEdition>& came_by) const {
  if (!came_by || !hostnames_.is_outdated(*came_by) || level_() < kTenthLevel) return {};
  return fail(Errc::conflict, reason::kOutdatedRoute, "{} has changed since the gateway read its record",
              came_by->hostname);
}

Result<> Inbox::check_room(const Submission& submission) const {
  if (submission.idempotency && tables_->keys().room(*submission.idempotency) != KeyTable::Room::free) {
    return fail(Errc::busy, reason::kKeysFull,
                "the VM's room for idempotency keys is full; see `keel vm grow --key-room`");
  }
  const auto found = loads_.find(submission.owner);
  const Load own = found == loads_.end() ? Load{} : found->second;
  const auto fits = [&](size_t all, size_t Load::*part, size_t more, size_t limit) {
    // All that fills the inbox may be waiting for this call.
    if (expected_.contains(submission.owner) && own.*part < 2 * limit) return all < kMostExpected * limit;
    if (senders::is_vm(submission.owner) && own.queued_bytes == 0) return all + more < 2 * limit;
    const size_t reserve = limit / kReserve;
    if (own.*part + more > reserve) return all + more <= (shared_ ? limit - reserve : limit);
    if (all + more <= limit) return true;
    // An owner that was alone may have filled the reserve too, with requests that never end.
    size_t most = limit - reserve;
    for (const auto& [owner, load] : loads_) most = std::max(most, load.*part);
    return all + more <= most + reserve;
  };
  if (fits(open_requests(), &Load::open, 1, limits::kOpenRequests) &&
      fits(queued_bytes_, &Load::queued_bytes, submission.body.size(), limits::kQueuedRequestBytes)) {
    return submission.awaits
               ? waiting_clients_.check_room(entry_of(submission), *submission.awaits, open_requests())
               : Result<>();
  }
  return fail(Errc::busy, "the inbox is full");
}

void Inbox::claim(const std::string& client, const std::string& owner) {
  const Clients::Client* known = clients().find(client);
  if (client == kCommonClient || (known != nullptr && known->owner == owner)) return;
  clients().claim(client, owner);
}

std::vector<std::string> Inbox::names_in_use() const {
  // A retired name leaves its floor with its last owner alone, so an earlier one's numbers would run again.
  std::vector<std::string> names = inbox_notes::reassigned_names(journal_.state());
  for (const auto& [key, request] : open_) names.push_back(key.client);
  std::ranges::copy(waiting_clients_.clients(), std::back_inserter(names));
  return names;
}

void Inbox::wait(Open& request, Waiter waiter) {
  std::vector<Waiter>& waiters = request.waiters;
  waiters.push_back(std::move(waiter));
  if (waiters.size() <= kWaitersPerRequest) return;
  const Waiter oldest = std::move(waiters.front());
  waiters.erase(waiters.begin());
  oldest.done(fail(Errc::unknown, "later tries of this request are waiting in its place"));
}

void Inbox::answer(Callback<std::string> done, Result<std::string> result) {
  after_commit_([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
}

bool Inbox::suits_program(std::string_view body) const {
  const std::optional<Program>& program = journal_.state().program;
  return !body.starts_with(http_guest::kMark) || (program && http_guest::port_in(program->environment) != 0);
}

RequestKey Inbox::unqueue(uint64_t ticket) {
  RequestKey key = std::move(queued_.extract(ticket).mapped());
  const Open& open = open_.at(key);
  stop_waiting(open.owner, ticket);
  queued_bytes_ -= open.size;
  loads_.at(open.owner).queued_bytes -= open.size;
  return key;
}

void Inbox::unload(const Open& request) {
  const auto load = loads_.find(request.owner);
  load->second.given_bytes -= request.size;
  if (--load->second.open == 0) loads_.erase(load);
}

void Inbox::withdraw_unsuited() {
  std::map<uint64_t, Error> unsuited;
  for (const auto& [owner, line] : waiting_) {
    for (const auto& [ticket, request] : line) {
      if (const Result<> route = check_route(open_.at(queued_.at(ticket)).came_by); !route) {
        unsuited[ticket] = route.error();
      } else if (!suits_program(request.body)) {
        unsuited[ticket] = {Errc::unavailable, "the VM's new program has no HTTP port"};
      }
    }
  }
  // An answer can bring the next request at once, so none is given before all are out.
  std::vector<std::pair<Waiter, Error>> refused;
  for (const auto& [ticket, error] : unsuited) {
    auto closed = open_.extract(unqueue(ticket));
    tables_->keys().withdraw(ticket);
    unload(closed.mapped());
    for (Waiter& waiter : closed.mapped().waiters) refused.emplace_back(std::move(waiter), error);
  }
  for (auto& [waiter, error] : refused) answer(std::move(waiter.done), tl::unexpected(std::move(error)));
}

void Inbox::taken(const GuestRequest& request, Time now) {
  if (const auto key = queued_.find(request.ticket); key != queued_.end())
    open_.at(key->second).taken_at = now;
  take(request.ticket);
}

void Inbox::take(uint64_t ticket) {
  if (!queued_.contains(ticket)) return;  // An operator has ended it.
  const RequestKey key = unqueue(ticket);
  Open& open = open_.at(key);
  open.taken = true;
  inbox_notes::set_body_size(journal_, ticket, open.size);
  if (senders::is_vm(key.client)) {
    // A later holder may get the reply before it hears from the caller, and must know to keep it.
    waiting_clients_.record_lists();
    inbox_notes::note_called(journal_);
  }
  journal_.record(device::Taken{ticket, key, open.digest});
  tables_->keys().taken(ticket);
  std::erase_if(open.waiters, [&](Waiter& waiter) {
    if (waiter.digest != open.digest) answer(std::move(waiter.done), reused(key));
    return waiter.digest != open.digest;
  });
}

void Inbox::replied(uint64_t ticket, std::optional<std::string> reply) {
  auto closed = open_.extract(journal_.state().open.at(ticket).key);
  unload(closed.mapped());
  inbox_notes::set_body_size(journal_, ticket, 0);
  waiting_clients_.record_lists();
  tables_->keys().replied(ticket, reply, hostnames_);
  keep_reply(ticket, closed.key(), closed.mapped().digest, reply);
  // Those with another body were refused when it was taken.
  std::vector<Waiter>& waiters = closed.mapped().waiters;
  for (Waiter& waiter : waiters)
    answer(std::move(waiter.done), as_answer(&waiter == &waiters.back() ? std::exchange(reply, {}) : reply));
}

void Inbox::abandon_open() {
  const auto& open = journal_.state().open;
  while (!open.empty()) replied(open.begin()->first, std::nullopt);
}

std::vector<uint64_t> Inbox::tickets_of(const RequestFilter& filter) const {
  std::vector<uint64_t> tickets;
  for (const auto& [key, request] : open_) {
    if (filter.matches(name_in(key.client), key.number, request.owner)) tickets.push_back(request.ticket);
  }
  return tickets;
}

// One that was only refused would come straight back, since clients repeat those.
size_t Inbox::abandon(const std::vector<uint64_t>& tickets) {
  const size_t before = open_.size();
  std::vector<uint64_t> with_guest;
  for (const uint64_t ticket : tickets) {
    if (is_open(ticket)) {
      with_guest.push_back(ticket);
    } else {
      tables_->keys().withdraw(ticket);  // It has not run, so its key is free.
      take(ticket);
    }
    if (is_open(ticket)) replied(ticket, std::nullopt);
  }
  inbox_notes::add_ended_tickets(journal_, with_guest);
  return before - open_.size();
}

std::vector<OpenRequest> Inbox::list_open() const {
  std::vector<OpenRequest> list;
  list.reserve(open_.size());
  for (const auto& [key, request] : open_) {
    list.push_back({name_in(key.client), key.number, request.owner, request.taken, now_ - request.since,
                    request.request, tables_->keys().key_of(request.ticket)});
  }
  std::ranges::stable_sort(list, std::greater(), &OpenRequest::age);
  return list;
}

size_t Inbox::older_than(Duration age) const {
  return std::ranges::count_if(open_, [&](const auto& each) { return now_ - each.second.since > age; });
}

Fate Inbox::fate(const Submission& submission) const {
  using State = Fate::State;
  const RequestKey key = key_of(submission);
  const Clients::Client* client = clients().find(key.client);
  const std::string owner = client != nullptr ? client->owner : "";
  if (const auto request = open_.find(key); request != open_.end())
    return {request->second.taken ? State::taken : State::queued, owner};
  if (find_answered(key)) {
    std::optional<std::string> reply = reply_to(key);
    return {reply ? State::replied : State::abandoned, owner, std::move(reply)};
  }
  // A name that is not there may have been retired, and nothing says whose it was.
  const Floor floor =
      std::max(floor_of(key.client, owner), client == nullptr ? clients().highest_inherited() : Floor());
  return {is_too_old(key, floor) ? State::too_old : State::not_run, owner};
}

std::string Inbox::owner_of(const std::string& client) const {
  const Clients::Client* known = clients().find(client);
  return known != nullptr ? known->owner : "";
}

size_t Inbox::open_requests_of(const std::string& client) const {
  return std::distance(open_.lower_bound({client, 0}), open_.upper_bound({client, UINT64_MAX}));
}

Result<ClientPage> Inbox::list_clients(const std::string& after) const {
  uint32_t from = 0;
  const auto [end, error] = std::from_chars(after.data(), after.data() + after.size(), from);
  if (end != after.data() + after.size() || error == std::errc::result_out_of_range)
    return fail(Errc::invalid, "after must be the next of an earlier page");
  const Clients::Listing listing = clients().list(from, kClientsPerPage);
  ClientPage page;
  if (listing.next) page.next = std::to_string(*listing.next);
  for (const Clients::Client& client : listing.clients) {
    const Floor floor = floor_of(client.name, client.owner);
    const std::vector<uint64_t> awaited = journal_.state().awaited.replied_numbers(client.name);
    const Floor last = std::max({floor, client.last_number, awaited.empty() ? Floor() : awaited.back()});
    const auto is_apart = [&](uint64_t number) {
      return floor >= number || !journal_.state().awaited.find({client.name, number})->place;
    };
    page.clients.push_back({name_in(client.name), client.owner, floor, last,
                            client.replies + std::ranges::count_if(awaited, is_apart),
                            open_requests_of(client.name)});
  }
  return page;
}

Result<> Inbox::check_at_rest(const std::string& client) const {
  if (open_requests_of(client) == 0) return {};
  return fail(Errc::conflict, "client {} still has requests open", name_in(client));
}

std::vector<std::string> Inbox::entries_of(const std::string& client) const {
  std::vector<std::string> entries;
  if (client == kCommonClient) entries = clients().names_beginning(common_entry(""));
  if (clients().find(client) != nullptr) entries.push_back(client);
  return entries;
}

void Inbox::prepare_change(const std::string& client) const {
  PagedClients* paged = tables_->paged_clients();
  if (paged == nullptr) return;
  for (const std::string& entry : entries_of(client)) paged->prepare_to_file(entry);
}

Result<> Inbox::check_room_for_floors(size_t count) const {
  if (inbox_notes::count_forgotten(journal_.state()) + count <= limits::kForgottenClients) return {};
  return fail(Errc::too_large, "a VM keeps the floors of at most {} forgotten clients",
              limits::kForgottenClients);
}

Result<> Inbox::assign_client(const std::string& client, const std::string& owner) {
  if (client == kCommonClient) return fail(Errc::invalid, "every owner has the name {} already", client);
  if (senders::is_keels_client(client))
    return fail(Errc::invalid, "only its own VM or gateway can have the name {}", client);
  const Clients::Client* known = clients().find(client);
  if (known != nullptr && known->owner == owner) return {};
  // A name that is not there may have been retired, and have left its floor with any owner.
  const Floor retired = known == nullptr ? clients().highest_inherited() : Floor();
  // The ownerless floor binds a name only while it is unknown, so it is no substitute.
  const bool needs_floor = retired > std::max(clients().inherited_by(owner),
                                              inbox_notes::forgotten_floor(journal_.state(), client));
  if (Result<> room = check_room_for_floors(needs_floor ? 1 : 0); !room) return room;
  return check_at_rest(client).map([&] {
    if (needs_floor) inbox_notes::raise_forgotten_floor(journal_, client, retired);
    waiting_clients_.end_sessions_of(client);
    if (known != nullptr) inbox_notes::set_reassigned(journal_, client, true);
    claim(client, owner);
  });
}

Result<> Inbox::settle_old_names() {
  if (level_() < kNinthLevel)
    return fail(Errc::conflict, reason::kOlderHost,
                "names are retired without their holder until `keel host raise-level`");
  inbox_notes::fix_ownerless_floor(journal_, {});
  return {};
}

Result<> Inbox::remove_client(const std::string& client) {
  if (auto at_rest = check_at_rest(client); !at_rest) return at_rest;
  const std::vector<std::string> entries = entries_of(client);
  for (const std::string& entry : entries) {
    if (auto at_rest = check_at_rest(entry); !at_rest) return at_rest;
  }
  if (entries.empty()) return fail(Errc::not_found, "the VM has no client named {}", client);
  if (Result<> room = check_room_for_floors(entries.size()); !room) return room;
  inbox_notes::set_reassigned(journal_, client, false);
  for (const std::string& entry : entries) {
    waiting_clients_.end_sessions_of(entry);
    const Clients::Client& known = *clients().find(entry);
    inbox_notes::raise_forgotten_floor(journal_, entry, std::max(known.floor, known.last_number));
    clients().remove(entry);
  }
  return {};
}

}  // namespace keel
