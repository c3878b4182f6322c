// The records' forms, lookups and changes.
#include "protocol/devices/paged_clients.h"

#include "protocol/devices/inbox_notes.h"
#include "protocol/limits.h"
#include "protocol/state/notes.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

using ReplyAmount = PagedClients::Amount;
using ReplyShare = PagedClients::Share;
using FormerOwner = PagedClients::Former;
using NameTally = PagedClients::Tally;
using ClientTotals = PagedClients::Totals;

struct NameRecord {
  std::string owner;
  Floor floor;
  Floor last_number;
  uint64_t behind = 0;  // How far the number of its latest reply is below that.
  uint64_t replies = 0;
  std::vector<FormerOwner> former;
  uint64_t void_before = 0;
  bool forgotten = false;
  std::optional<NameTally> tally;
};

}  // namespace

KEEL_FIELDS(ReplyAmount, (1, count), (2, bytes));
KEEL_FIELDS(ReplyShare, (1, added), (2, passed), (3, held));
KEEL_FIELDS(FormerOwner, (1, until), (2, share));
KEEL_FIELDS(ClientTotals, (1, counted), (2, names), (3, shares), (4, records), (5, held), (6, wanted),
            (480, tallies));
KEEL_FIELDS(NameTally, (1, added), (2, passed));
KEEL_FIELDS(NameRecord, (1, owner), (2, floor), (3, last_number), (4, behind), (5, replies), (6, former),
            (7, void_before), (8, forgotten), (480, tally));

namespace {

// A reply's value has a byte of these, the request's digest, and then each part that they name.
constexpr uint8_t kHasTag = 1;
constexpr uint8_t kHasStamp = 2;
constexpr uint8_t kHasText = 4;
constexpr uint8_t kHasPlaceInName = 8;

constexpr char kBeforeShare = '\0';  // No name begins with this.

// Kept free in each table, for its index and for the awaited replies, which may all be released at once.
constexpr size_t kIndexRoom = 16 * MiB;
constexpr size_t kSlack = kIndexRoom + 2 * limits::kAwaitedReplyBytes;
static_assert(Table::kBytesForReplies > kSlack + 4 * limits::kReplyShares * limits::kRememberedReplyBytes);

std::string reply_key(const RequestKey& key) {
  std::string bytes;
  bytes.reserve(sizeof key.number + key.client.size());
  bytes.append(bytes_of(key.number)).append(key.client);
  return bytes;
}

// Keel's own senders await the replies that they need. So however many they are, one share does for them all.
// They stay separate owners, or a retired name of one would leave its floor to another with lower numbers.
PagedClients::ShareId share_id(std::string_view owner) {
  return hash64(senders::is_keels(owner) ? senders::kGateway : owner);
}

std::string share_key(PagedClients::ShareId id) { return kBeforeShare + std::string(bytes_of(id)); }

template <class Record>
Record decode_value(const Table::Entry& entry) {
  return protobuf::decode<Record>(Bytes(nullptr, entry.value())).value_or(Record{});
}

}  // namespace

PagedClients::PagedClients(Journal& journal, PageCache& pages, const std::function<uint64_t()>& draw,
                           Spared spared, std::function<Version()> level)
    : journal_(journal),
      pages_(pages),
      spared_(std::move(spared)),
      level_(std::move(level)),
      names_(Table::Name::names, journal, pages, draw),
      replies_(Table::Name::replies, journal, pages, draw),
      retired_(journal, pages, draw),
      totals_(read_note<Totals>(journal.state(), extension::kPagedClients)),
      settled_(std::clamp(totals_.counted, replies_.begin(), replies_.end())) {
  totals_.counted = settled_;
  if (!journal.state().has_paged_clients()) return;
  for (const Client& claimed : journal.state().replies.clients().slots()) {
    if (!claimed.name.empty()) bring_in(claimed.name, claimed.owner);
  }
}

bool PagedClients::would_fit(const DeviceState& state) {
  constexpr size_t kAround = 64;
  size_t longest = 0;
  size_t name_bytes = 0;
  size_t reply_bytes = 0;
  for (const Client& client : state.replies.clients().slots()) {
    longest = std::max(longest, client.name.size() + client.owner.size());
    name_bytes += kAround + client.name.size() + client.owner.size();
  }
  for (const auto& [ticket, taken] : state.open) longest = std::max(longest, taken.key.client.size());
  for (const auto& [session, list] : state.awaited.sessions())
    longest = std::max(longest, session.client.size());
  state.replies.each([&](const RequestKey& key, const Replies::Reply& reply) {
    reply_bytes += kAround + key.client.size() + reply.size();
  });
  return kAround + longest <= Table::kLongestKey && name_bytes + kIndexRoom < Table::kBytesForNames &&
         reply_bytes + kSlack < Table::kBytesForReplies;
}

void PagedClients::move_in() {
  const DeviceState& state = journal_.state();
  KEEL_ASSERT_VM(!state.has_paged_clients());
  // 0.1.0 recorded a name only with its first reply.
  for (const auto& [ticket, taken] : state.open) {
    if (state.replies.clients().find(taken.key.client) == nullptr)
      journal_.record(device::Claimed{taken.key.client});
  }
  for (const auto& [owner, floor] : state.replies.clients().inherited())
    inbox_notes::raise_inherited_floor(journal_, owner, floor);
  for (const Client& client : state.replies.clients().slots()) {
    if (client.name.empty()) continue;
    ++totals_.names;
    Name name{client};
    if (std::exchange(name.client.replies, 0) == 0) {
      add_name(name);
    } else {
      note_changed(known_names_[client.name].value.emplace(std::move(name)));
      known_shares_.try_emplace(share_id(client.owner));
    }
  }
  state.replies.each([&](const RequestKey& key, const Replies::Reply& reply) {
    file(key, {reply.digest, inbox_notes::tag_of(state, key)}, reply.text);
  });
  state.replies.each([this](const RequestKey& key, const auto&) { inbox_notes::set_tag(journal_, key, ""); });
  settle();
  journal_.forget_history();
}

PagedClients::Filed PagedClients::parse(const Table::Entry& entry) {
  std::string_view rest = entry.key();
  const auto take = [&]<class T>(T& value) {
    value = start_of<T>(rest);
    rest.remove_prefix(std::min(sizeof value, rest.size()));
  };
  Filed filed;
  take(filed.key.number);
  filed.key.client = std::exchange(rest, entry.value());
  uint8_t parts = 0;
  take(parts);
  take(filed.likeness.digest);
  if ((parts & kHasTag) != 0) take(filed.likeness.tag);
  if ((parts & kHasStamp) != 0) take(*(filed.stamp = Stamp{}));
  if ((parts & kHasPlaceInName) != 0) take(*(filed.before_in_name = Amount{}));
  filed.has_text = (parts & kHasText) != 0;
  filed.text_size = entry.value_size - (entry.value().size() - rest.size());
  return filed;
}

void PagedClients::add_reply(const Filed& filed, std::string_view text) {
  const auto& [digest, tag] = filed.likeness;
  const int parts = (tag != 0 ? kHasTag : 0) | (filed.stamp ? kHasStamp : 0) |
                    (filed.before_in_name ? kHasPlaceInName : 0) | (filed.has_text ? kHasText : 0);
  std::string head(1, static_cast<char>(parts));
  head += bytes_of(digest);
  if (tag != 0) head += bytes_of(tag);
  if (filed.stamp) head += bytes_of(*filed.stamp);
  if (filed.before_in_name) head += bytes_of(*filed.before_in_name);
  replies_.add(reply_key(filed.key), head, text);
}

std::optional<PagedClients::ShareId> PagedClients::share_in(const Table::Entry& entry) {
  if (entry.key().empty()) return 0;  // It is malformed, and is dropped like a share that holds nothing.
  return entry.key()[0] == kBeforeShare ? std::optional(start_of<ShareId>(entry.key().substr(1)))
                                        : std::nullopt;
}

PagedClients::Share PagedClients::parse_share(const Table::Entry& entry) {
  return decode_value<Share>(entry);
}

PagedClients::Name PagedClients::parse_name(const Table::Entry& entry) {
  auto record = decode_value<NameRecord>(entry);
  return {{std::string(entry.key()), std::move(record.owner), record.floor, record.last_number,
           record.replies, record.last_number.value_or(0) - record.behind},
          std::move(record.former),
          record.void_before,
          record.forgotten,
          record.tally};
}

void PagedClients::add_name(Name& name) {
  std::erase_if(name.former, [this](const Former& former) { return former.until <= replies_.begin(); });
  const Client& client = name.client;
  names_.add(client.name, protobuf::encode(NameRecord{client.owner, client.floor, client.last_number,
                                                      client.last_number.value_or(0) - client.answered_last,
                                                      client.replies, name.former, name.void_before,
                                                      name.forgotten, name.tally}));
  ++totals_.records;
}

PagedClients::Name* PagedClients::look_up(const std::string& name) {
  auto known = known_names_.find(name);
  if (known == known_names_.end()) {
    std::optional<Table::Entry> entry;
    if (!pages_.attempt([&] { entry = names_.find(name); })) return nullptr;
    known = known_names_.try_emplace(name).first;
    if (entry) known->second.value = parse_name(*entry);
  }
  std::optional<Name>& found = known->second.value;
  return found ? &*found : nullptr;
}

PagedClients::Share* PagedClients::look_up(ShareId id) {
  auto known = known_shares_.find(id);
  if (known == known_shares_.end()) {
    std::optional<Table::Entry> entry;
    if (!pages_.attempt([&] { entry = names_.find(share_key(id)); })) return nullptr;
    known = known_shares_.try_emplace(id).first;
    if (entry) known->second.value = parse_share(*entry);
  }
  return &known->second.value;
}

void PagedClients::note_changed(const Name& name) {
  if (!std::exchange(known_names_.at(name.client.name).changed, true))
    changed_names_.push_back(name.client.name);
}

const Clients::Client* PagedClients::find(const std::string& name) {
  count_new();
  const Name* found = look_up(name);
  return found != nullptr && !found->forgotten ? &found->client : nullptr;
}

Clients::Standing PagedClients::standing_of(const std::string& name, const std::string& owner) {
  if (retired_.empty() || !is_open_to_all(name, owner)) return Standing::free;
  if (retired_.is_anothers(print_of(name), owner)) return Standing::anothers;
  return retired_.is_full() ? Standing::no_room : Standing::free;
}

std::optional<Table::Entry> PagedClients::find_reply(const RequestKey& key, size_t most) {
  // So a new request, whose number is its client's highest, reads no index.
  const Client* client = find(key.client);
  if (client == nullptr || client->replies == 0 || client->last_number < key.number) return std::nullopt;
  std::optional<Table::Entry> entry = replies_.find(reply_key(key), most);
  if (entry && entry->position < look_up(key.client)->void_before) return std::nullopt;
  return entry;
}

std::optional<Clients::Likeness> PagedClients::find_request(const RequestKey& key) {
  const std::optional<Table::Entry> entry = find_reply(key, kLongestHead);
  return entry ? std::optional(parse(*entry).likeness) : std::nullopt;
}

std::optional<std::string> PagedClients::reply_to(const RequestKey& key) {
  const std::optional<Table::Entry> entry = find_reply(key, Table::kLongestValue);
  if (!entry) return std::nullopt;
  const Filed filed = parse(*entry);
  if (!filed.has_text) return std::nullopt;
  return entry->bytes.substr(entry->bytes.size() - filed.text_size);
}

Clients::Listing PagedClients::list(uint32_t from, size_t count) {
  // New names have their places in the order only once they are in the index.
  if (count_new() && journal_.state().replies.clients().size() > 0) settle();
  const Table::Listing found = names_.list(from, count);
  Listing listing{.next = found.next};
  for (const uint64_t position : found.positions) {
    const std::optional<Table::Entry> entry = names_.read(position, 0);
    if (!entry || share_in(*entry)) continue;
    if (const Client* client = find(std::string(entry->key()))) listing.clients.push_back(*client);
  }
  std::ranges::sort(listing.clients, {}, &Client::name);
  return listing;
}

std::vector<std::string> PagedClients::names_beginning(const std::string& prefix) {
  if (!pages_.attempt([this] { names_.read_everything(); })) return {};
  std::set<std::string> names;
  for (const std::string& name : changed_names_) {
    if (name.starts_with(prefix)) names.insert(name);
  }
  for (uint64_t position = names_.begin(); position < names_.end();) {
    const Table::Entry entry = names_.read(position, 0).value();
    if (entry.key().starts_with(prefix)) names.emplace(entry.key());
    position = entry.next;
  }
  std::erase_if(names, [this](const std::string& name) { return find(name) == nullptr; });
  return {names.begin(), names.end()};
}

std::string PagedClients::group_of(const std::string& owner) {
  return std::string(owner.starts_with(senders::kVm) ? senders::kVm : "");
}

Floor PagedClients::inherited_by(const std::string& owner) const {
  if (owner.starts_with(senders::kGateway)) return {};  // Its names are never retired.
  const DeviceState& state = journal_.state();
  return std::max(inbox_notes::inherited_floor(state, owner),
                  inbox_notes::inherited_floor(state, group_of(owner)));
}

Floor PagedClients::highest_inherited() const {
  Floor highest;
  for (const std::string& owner : note_keys(journal_.state(), extension::kInheritedFloor))
    highest = std::max(highest, inherited_by(owner));
  return highest;
}

void PagedClients::bring_in(const std::string& name, const std::string& owner) {
  ++totals_.names;
  note_changed(known_names_[name].value.emplace(Name{{name, owner, inherited_by(owner)}}));
}

void PagedClients::pass_from_owner(Name& name) {
  if (name.client.replies > 0) name.former.push_back({replies_.end(), share_id(name.client.owner)});
  note_changed(name);
  settle_soon();
}

void PagedClients::claim(const std::string& name, const std::string& owner) {
  count_new();
  Name* known = look_up(name);
  if (known == nullptr) {
    journal_.record(device::Claimed{name, owner});
    bring_in(name, owner);
    // A later holder could not tell it from a name that an older release let in.
    Floor& floor = look_up(name)->client.floor;
    if (const Floor least = ownerless_floor_for(journal_.state(), name, owner); least > floor) {
      floor = least;
      settle_soon();
    }
    return;
  }
  pass_from_owner(*known);
  // The name may have been this owner's before, and retired. One that never had an owner cannot have been.
  if (std::exchange(known->forgotten, false) || !known->client.owner.empty())
    known->client.floor = std::max(known->client.floor, inherited_by(owner));
  known->client.owner = owner;
}

void PagedClients::remove(const std::string& name) {
  count_new();
  Name& known = *look_up(name);
  pass_from_owner(known);
  end_tally(known);
  known.client = {name};
  known.void_before = replies_.end();
  known.forgotten = true;
  if (!retired_.empty())
    retired_.add(print_of(name), RetiredNames::kNobody);  // It may once have been retired.
}

PagedClients::ShareId PagedClients::share_of(const Name& name, uint64_t position) {
  const auto former = std::ranges::upper_bound(name.former, position, {}, &Former::until);
  return former != name.former.end() ? former->share : share_id(name.client.owner);
}

void PagedClients::file(const RequestKey& key, Likeness likeness, const std::optional<std::string>& reply) {
  // Only a guest that has overwritten its runner goes on replying when it is told to wait.
  const bool has_text = reply && reply->size() + kIndexRoom <= replies_.room() &&
                        reply->size() + kLongestHead <= Table::kLongestValue;
  const std::string_view text = has_text ? std::string_view(*reply) : "";
  const bool was_counted = totals_.counted == replies_.end();
  add_reply({.key = key, .likeness = likeness, .has_text = has_text}, text);

  const auto known = known_names_.find(key.client);
  if (!was_counted || known == known_names_.end()) return;
  std::optional<Name>& name = known->second.value;
  if (!name || !known_shares_.contains(share_id(name->client.owner))) return;
  count(*name, share_id(name->client.owner), key.number, text.size());
  totals_.counted = replies_.end();
}

void PagedClients::prepare_to_file(const std::string& name) {
  if (const Client* client = find(name)) look_up(share_id(client->owner));
}

int64_t PagedClients::spare_bytes() const {
  return static_cast<int64_t>(std::min(replies_.room(), names_.room() + kSlack - kIndexRoom)) -
         int64_t{kSlack};
}

void PagedClients::change_held(ShareId id, int64_t count, int64_t bytes) {
  Cached<Share>& cached = known_shares_.at(id);
  if (!std::exchange(cached.changed, true)) changed_shares_.push_back(id);
  Amount& held = cached.value.held;
  const auto change = [&](uint64_t Amount::*part, int64_t by, uint64_t share) {
    totals_.wanted.*part -= std::min(held.*part, share);
    held.*part += by;
    totals_.held.*part += by;
    totals_.wanted.*part += std::min(held.*part, share);
  };
  totals_.shares -= held.count > 0 ? 1 : 0;
  change(&Amount::count, count, limits::kRememberedReplies);
  change(&Amount::bytes, bytes, limits::kRememberedReplyBytes);
  totals_.shares += held.count > 0 ? 1 : 0;
}

void PagedClients::count(Name& name, ShareId id, uint64_t number, size_t size) {
  Client& client = name.client;
  client.last_number = std::max(client.last_number, Floor(number));
  client.answered_last = number;
  // Keel's own senders await the replies that they need.
  if (client.replies == 0 && !senders::is_keels(client.owner)) {
    name.tally = Tally{};
    ++totals_.tallies;
  }
  if (name.tally) name.tally->added = {name.tally->added.count + 1, name.tally->added.bytes + size};
  ++client.replies;
  note_changed(name);
  Amount& added = known_shares_.at(id).value.added;
  added = {added.count + 1, added.bytes + size};
  change_held(id, 1, static_cast<int64_t>(size));
  ++unsettled_;
}

void PagedClients::end_tally(Name& name) {
  if (std::exchange(name.tally, std::nullopt)) --totals_.tallies;
}

void PagedClients::prepare_for(const Table::Entry& reply) {
  const Filed filed = parse(reply);
  if (const Name* name = look_up(filed.key.client))
    look_up(filed.stamp ? filed.stamp->share : share_of(*name, reply.position));
}

bool PagedClients::count_new() {
  if (totals_.counted == replies_.end()) return true;
  if (stuck_at_ == pages_.supplies()) {
    pages_.defer();
    return false;
  }
  const auto take = [this](const Table::Entry& entry) {
    const Filed filed = parse(entry);
    if (Name* name = look_up(filed.key.client); name != nullptr && !filed.stamp)
      count(*name, share_of(*name, entry.position), filed.key.number, filed.text_size);
    totals_.counted = entry.next;
    return true;
  };
  if (!replies_.walk(totals_.counted, kLongestHead, std::bind_front(&PagedClients::prepare_for, this), take))
    stuck_at_ = pages_.supplies();
  return totals_.counted == replies_.end();
}

void PagedClients::settle_soon() {
  must_settle_ = true;
  journal_.touch();
}

void PagedClients::settle() {
  for (const std::string& name : std::exchange(changed_names_, {})) {
    auto& [value, changed] = known_names_.at(name);
    add_name(value.value());
    changed = false;
  }
  for (const ShareId id : std::exchange(changed_shares_, {})) {
    auto& [value, changed] = known_shares_.at(id);
    names_.add(share_key(id), protobuf::encode(value));
    ++totals_.records;
    changed = false;
  }
  if (!journal_.state().replies.clients().slots().empty()) journal_.record(Replies::Saved{});
  journal_.record(as_note(extension::kPagedClients, "", totals_));
  must_settle_ = false;
  tidying_ = true;
}

void PagedClients::record() {
  if (must_settle_) settle();
  names_.record();
  replies_.record();
  retired_.record();
}

}  // namespace keel
