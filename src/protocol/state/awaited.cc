#include "protocol/state/awaited.h"

#include <algorithm>
#include <charconv>

#include "base/protobuf.h"
#include "protocol/limits.h"

namespace keel {

using AwaitedList = Awaited::List;
KEEL_FIELDS(AwaitedList, (1, serial), (2, numbers));

struct PagedReply {
  uint64_t number = 0;
  uint64_t digest = 0;
  uint64_t position = 0;
  uint64_t size = 0;
};
KEEL_FIELDS(PagedReply, (1, number), (2, digest), (3, position), (4, size));

namespace {

size_t charge_for(const Awaited::Reply& reply) {
  return (reply.place ? reply.place->size : reply.size()) + limits::kAwaitedReplyCharge;
}

std::vector<uint64_t> only_in_first(const std::vector<uint64_t>& first, const std::vector<uint64_t>& second) {
  std::vector<uint64_t> only;
  std::ranges::set_difference(first, second, std::back_inserter(only));
  return only;
}

}  // namespace

std::pair<std::string, std::string> Awaited::encode(const Session& session, const List& list) {
  return {fmt::format("{}/{}", session.id, session.client),
          list.numbers.empty() ? "" : protobuf::encode(list)};
}

void Awaited::apply(const std::string& key, const std::string& value, Replies* latest) {
  Session session{key.substr(key.find('/') + 1)};
  std::from_chars(key.data(), key.data() + key.size(), session.id);
  List list = protobuf::decode<List>(Bytes(std::string(value))).value_or(List{});
  // An imported image may hold anything.
  if (std::ranges::adjacent_find(list.numbers, std::greater_equal()) != list.numbers.end()) list = {};

  List& known = sessions_[session];
  for (const uint64_t number : only_in_first(list.numbers, known.numbers))
    ++entries_[{session.client, number}].sessions;
  for (const uint64_t number : only_in_first(known.numbers, list.numbers))
    unlist({session.client, number}, latest);
  known = std::move(list);
  if (known.numbers.empty()) sessions_.erase(session);
}

std::pair<std::string, std::string> Awaited::encode(const RequestKey& key, uint64_t digest, Place place) {
  return {key.client, protobuf::encode(PagedReply{key.number, digest, place.position, place.size})};
}

void Awaited::apply_place(const std::string& key, const std::string& value) {
  const auto paged = protobuf::decode<PagedReply>(Bytes(std::string(value)));
  const auto entry = paged ? entries_.find({key, paged->number}) : entries_.end();
  // An imported image may hold anything.
  if (entry == entries_.end() || paged->size > limits::kWholeMessage ||
      !paged_.emplace(paged->position, entry->first).second)
    return;
  std::optional<Reply>& reply = entry->second.reply;
  if (reply) uncount(*reply);
  reply = Reply{{paged->digest}, Place{paged->position, paged->size}};
  bytes_ += charge_for(*reply);
  paged_bytes_ += charge_for(*reply);
}

void Awaited::uncount(const Reply& reply) {
  bytes_ -= charge_for(reply);
  if (!reply.place) return;
  paged_bytes_ -= charge_for(reply);
  paged_.erase(reply.place->position);
}

void Awaited::each_released(const Session& session, const List& list, const Visit& visit) const {
  const auto known = sessions_.find(session);
  if (known == sessions_.end()) return;
  for (const uint64_t number : only_in_first(known->second.numbers, list.numbers)) {
    const auto& [key, entry] = *entries_.find({session.client, number});
    if (entry.sessions == 1 && entry.reply) visit(key, *entry.reply);
  }
}

void Awaited::unlist(const RequestKey& key, Replies* latest) {
  const auto entry = entries_.find(key);
  if (--entry->second.sessions > 0) return;
  if (std::optional<Reply>& reply = entry->second.reply) {
    uncount(*reply);
    if (latest != nullptr) latest->add(key, std::move(*reply));
  }
  entries_.erase(entry);
}

void Awaited::keep(const RequestKey& key, Replies::Reply reply) {
  Entry& entry = entries_.at(key);
  if (entry.reply) return;
  entry.reply = Reply{std::move(reply)};
  bytes_ += charge_for(*entry.reply);
}

const Awaited::Reply* Awaited::find(const RequestKey& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && entry->second.reply ? &*entry->second.reply : nullptr;
}

Floor Awaited::last_listed(const std::string& client) const {
  const auto after = entries_.upper_bound({client, UINT64_MAX});
  if (after == entries_.begin() || std::prev(after)->first.client != client) return std::nullopt;
  return std::prev(after)->first.number;
}

std::vector<uint64_t> Awaited::replied_numbers(const std::string& client) const {
  std::vector<uint64_t> numbers;
  for (auto next = entries_.lower_bound({client, 0}); next != entries_.end() && next->first.client == client;
       ++next) {
    if (next->second.reply) numbers.push_back(next->first.number);
  }
  return numbers;
}

size_t Awaited::bytes_of(const Session& session) const {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return 0;
  size_t bytes = 0;
  for (const uint64_t number : found->second.numbers) {
    if (const Reply* reply = find({session.client, number})) bytes += charge_for(*reply);
  }
  return bytes;
}

void Awaited::each_reply(const Visit& visit) const {
  for (const auto& [key, entry] : entries_) {
    if (entry.reply) visit(key, *entry.reply);
  }
}

}  // namespace keel
