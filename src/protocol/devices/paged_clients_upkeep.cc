// What keeps the tables within their room: dropping old replies, outdated records and idle names.
#include <span>

#include "protocol/devices/inbox_notes.h"
#include "protocol/devices/paged_clients.h"
#include "protocol/limits.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

using Amount = PagedClients::Amount;

// These bound what a new holder counts again.
constexpr size_t kMostUnsettled = 512;
constexpr size_t kMostUnsettledBytes = 256 * KiB;

constexpr size_t kMostKnownNames = 8192;
constexpr size_t kFewRecords = 4096;
constexpr size_t kMostNames = limits::kClients / 2 * 3;
// With fewer idle names than this to any one owner, it is the number of owners that has filled the table.
constexpr size_t kManyNames = 1024;

// A name's latest replies are written again for each share of its owner's later ones, which these bound.
constexpr size_t kMostLatestOfName = 256;
constexpr size_t kMostOutlived = 32 * limits::kRememberedReplies;

bool exceeds(Amount amount, size_t shares) {
  return amount.count > shares * limits::kRememberedReplies ||
         amount.bytes > shares * limits::kRememberedReplyBytes;
}

}  // namespace

bool PagedClients::is_settling_due() const {
  return std::max(unsettled_, journal_.state().replies.clients().size()) >= kMostUnsettled ||
         totals_.counted - settled_ >= kMostUnsettledBytes;
}

void PagedClients::keep_up() {
  for (Table* table : {&names_, &replies_}) {
    if (!table->is_far_behind()) continue;
    table->catch_up();
    journal_.touch();  // Or an idle VM would leave the same work to each of its holders.
  }
  retired_.keep_up();
  if (!count_new()) return;
  // Without spare room no reply comes to make it due.
  if (dropping_ || is_settling_due() || spare_bytes() < 0) {
    const uint64_t before = replies_.begin();
    dropping_ = !replies_.walk(before, kLongestHead, std::bind_front(&PagedClients::prepare_for, this),
                               std::bind_front(&PagedClients::pass, this));
    if (dropping_) return;
    if (must_settle_ || is_settling_due()) settle();
    // Only here, so that settling for other reasons cannot put off the dropping.
    settled_ = totals_.counted;
    unsettled_ = 0;
    tidying_ = true;
  }
  if (known_names_.size() > kMostKnownNames + changed_names_.size()) forget_unchanged();
  if (!tidying_) return;
  tidying_ = !pages_.attempt([this] {
    replies_.catch_up();
    if (!names_.catch_up()) return;
    retire_names();
    // Cleaning would move records from under a census.
    if (!census_ && retiring_.empty()) clean_names();
  });
}

// Those of all names together come to no more than one share.
bool PagedClients::is_among_names_latest(const Filed& filed, const Name& name) const {
  if (!name.tally || !filed.before_in_name) return false;
  const Amount since{name.tally->added.count - filed.before_in_name->count,
                     name.tally->added.bytes - filed.before_in_name->bytes};
  // Names that all have as many replies would only take turns at being moved, hence the 2.
  return since.count <= kMostLatestOfName &&
         !exceeds({2 * since.count * totals_.tallies, since.bytes * totals_.tallies}, 1);
}

// `since` has this reply and all of its owner's later ones.
PagedClients::Doom PagedClients::doom_of(const Filed& filed, const Name& name, Amount since) const {
  const bool is_full = exceeds(totals_.held, limits::kReplyShares);
  if (exceeds(since, 1)) {
    // Large replies borrow the room that others leave. So does one whose client is still below its number,
    // repeating what a full inbox refused: to drop it would raise the floor past those.
    const bool borrows = since.count <= limits::kRememberedReplyBytes / limits::kReply ||
                         filed.key.number > name.client.answered_last;
    if (borrows && !is_full) return Doom::stays;
    if (since.count > kMostOutlived || !is_among_names_latest(filed, name)) return Doom::dropped;
    return exceeds(totals_.held, 1) ? Doom::moved : Doom::stays;
  }
  if (exceeds(totals_.wanted, limits::kReplyShares)) return Doom::dropped;
  // By then each move makes way for a drop.
  return exceeds(totals_.held, 2 * limits::kReplyShares) ? Doom::moved : Doom::stays;
}

bool PagedClients::pass(const Table::Entry& reply) {
  Filed filed = parse(reply);
  if (Name* name = look_up(filed.key.client)) {
    const ShareId id = filed.stamp ? filed.stamp->share : share_of(*name, reply.position);
    Share& share = *look_up(id);
    const Amount before = filed.stamp ? filed.stamp->before : share.passed;
    const bool is_void = reply.position < name->void_before;
    const bool passes_tally = name->tally && !is_void && !filed.stamp;
    if (passes_tally) filed.before_in_name = name->tally->passed;
    const Amount since{share.added.count - before.count, share.added.bytes - before.bytes};
    const Doom doom = is_void ? Doom::dropped : doom_of(filed, *name, since);
    if (doom == Doom::stays) return false;
    const std::optional<Table::Entry> whole =
        doom == Doom::moved ? replies_.read(reply.position) : std::nullopt;
    if (doom == Doom::moved && !whole) return false;
    if (!filed.stamp) share.passed = {before.count + 1, before.bytes + filed.text_size};
    if (passes_tally) {
      name->tally->passed = {filed.before_in_name->count + 1, filed.before_in_name->bytes + filed.text_size};
      note_changed(*name);
    }
    if (whole) {
      filed.stamp = {id, before};
      add_reply(filed, whole->value().substr(whole->value_size - filed.text_size));
      totals_.counted = replies_.end();
      change_held(id, 0, 0);
    } else {
      change_held(id, -1, -static_cast<int64_t>(filed.text_size));
    }
    if (!whole && !is_void) {
      name->client.floor = std::max(name->client.floor, Floor(filed.key.number));
      if (--name->client.replies == 0) end_tally(*name);
      note_changed(*name);
    }
  }
  replies_.drop_through(reply);
  settle_soon();
  return true;
}

// A record is written anew for each change, so the table is kept to twice those that are current.
void PagedClients::clean_names() {
  const auto has_surplus = [this](size_t least) {
    return totals_.records > 2 * (totals_.names + totals_.shares) + least;
  };
  const auto is_needed = [this](const Table::Entry& entry) {
    if (share_in(entry)) return parse_share(entry).held.count > 0;
    const Name name = parse_name(entry);
    const auto known = known_names_.find(name.client.name);
    if (!name.forgotten || name.void_before > replies_.begin()) return true;
    if (known != known_names_.end() && known->second.changed) return true;
    known_names_.erase(name.client.name);
    --totals_.names;
    return false;
  };
  bool is_latest = false;
  const auto prepare = [&](const Table::Entry& entry) { is_latest = names_.is_latest(entry); };
  const auto take = [&](const Table::Entry& entry) {
    names_.drop_through(entry);
    is_latest&& is_needed(entry) ? names_.add(entry.key(), entry.value()) : void(--totals_.records);
    settle_soon();
    // Stopping at the bound would make each settling lead to the next.
    return has_surplus(0);
  };
  if (has_surplus(kFewRecords)) names_.walk(names_.begin(), Table::kLongestValue, prepare, take);
}

void PagedClients::retire_names() {
  if (!census_ && retiring_.empty()) {
    if (totals_.names < std::max(kMostNames, next_census_) || retired_.is_full()) return;
    census_ = {names_.begin(), names_.end()};
  }
  if (census_) {
    if (!take_census(*census_)) return;
    retiring_ = choose_to_retire(std::move(census_->idle), totals_.names - limits::kClients);
    census_.reset();
  }
  if (!retiring_.empty()) retire_some();
  if (!retiring_.empty()) return pages_.defer();
  next_census_ = totals_.names + kFewRecords;  // In case too few were idle.
}

bool PagedClients::take_census(Census& census) {
  bool is_latest = false;
  const auto prepare = [&](const Table::Entry& entry) { is_latest = names_.is_latest(entry); };
  const auto take = [&](const Table::Entry& entry) {
    if (is_latest && !share_in(entry)) {
      const auto [client, former, void_before, forgotten, tally] = parse_name(entry);
      const bool may_retire = !client.owner.empty() && !client.owner.starts_with(senders::kGateway);
      const RetiredNames::Owner owner = is_open_to_all(client.name, client.owner)
                                            ? RetiredNames::hash_of(client.owner)
                                            : RetiredNames::kNobody;
      if (may_retire && client.replies == 0 && void_before <= replies_.begin())
        census.idle[client.owner].push_back({client.floor, entry.position, print_of(client.name), owner});
    }
    census.position = entry.next;
    return census.position < census.end;
  };
  return names_.walk(census.position, Table::kLongestValue, prepare, take);
}

// The names that stand under a group leave their floor to all its owners.
PagedClients::IdleByOwner PagedClients::choose_to_retire(IdleByOwner idle, size_t count) {
  // The owners with the most pay, so that no owner's names can push out another's few.
  std::vector<std::pair<size_t, std::string>> largest;
  for (const auto& [owner, names] : idle) {
    if (names.size() >= kManyNames) largest.emplace_back(names.size(), owner);
  }
  if (largest.empty()) {
    for (const auto& [owner, names] : std::exchange(idle, {}))
      std::ranges::copy(names, std::back_inserter(idle[group_of(owner)]));
    for (const auto& [group, names] : idle) largest.emplace_back(names.size(), group);
  }
  std::ranges::sort(largest, std::greater());
  IdleByOwner chosen;
  size_t so_far = 0;
  for (const auto& [size, owner] : largest) {
    // The lowest floors are of clients that count from 1, which an inherited floor would shut out. The
    // highest may be mistakes, which would shut out all. So the names come from between the two.
    const std::span names(idle.at(owner));
    const std::span rest = names.subspan(size / 4);
    const std::span between = rest.first(std::min(size / 3, count - so_far));
    std::ranges::nth_element(names, rest.begin());
    std::ranges::nth_element(rest, between.end());
    if (!between.empty()) chosen[owner].assign(between.begin(), between.end());
    so_far += between.size();
    if (2 * so_far >= count) break;
  }
  return chosen;
}

void PagedClients::retire_some() {
  boost::unordered_flat_set<Table::Hash> spared;
  for (const std::string& name : spared_()) spared.insert(names_.hash(name));
  for (const std::string& name : changed_names_) spared.insert(names_.hash(name));
  auto& [owner, names] = *retiring_.begin();
  const std::span turn = std::span(names).last(std::min(names.size(), Table::kEntriesPerTurn));
  // An earlier holder may have known of the level before this one.
  const bool keeps_owners = level_() >= kNinthLevel || !retired_.empty();
  if (keeps_owners)
    inbox_notes::fix_ownerless_floor(journal_, inbox_notes::ownerless_floor(journal_.state()));
  Floor floor;
  const auto done = std::ranges::remove_if(turn, [&](const Idle& idle) {
    return spared.contains(idle.name.secret) || pages_.attempt([&] {
      // A name that has been used since the census has a later record.
      if (!names_.unlist(idle.name.secret, idle.position)) return;
      if (keeps_owners && idle.owner != RetiredNames::kNobody) retired_.add(idle.name, idle.owner);
      floor = std::max(floor, idle.floor);
      --totals_.names;
      settle_soon();
    });
  });
  inbox_notes::raise_inherited_floor(journal_, owner, floor);
  names.resize(names.size() - done.size());
  if (names.empty()) retiring_.erase(retiring_.begin());
  forget_unchanged();
}

void PagedClients::forget_unchanged() {
  const auto is_unchanged = [](const auto& each) { return !each.second.changed; };
  std::erase_if(known_names_, is_unchanged);
  std::erase_if(known_shares_, is_unchanged);
}

}  // namespace keel
