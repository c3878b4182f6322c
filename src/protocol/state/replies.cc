#include "protocol/state/replies.h"

#include <algorithm>
#include <cstring>

#include "protocol/limits.h"

namespace keel {
namespace {

// Heads each saved record, and the reply follows.
struct Header {
  uint64_t number;
  uint64_t digest;
  uint32_t slot;
  int32_t size;  // Negative for no reply.
};

}  // namespace

Replies::Replies(Saved saved) {
  std::vector<Saved::Client> clients = std::move(saved.clients);
  std::vector<ClientTable::Client> slots;
  slots.reserve(clients.size());
  for (auto& [name, floor] : clients) slots.push_back({.name = std::move(name), .floor = floor});
  clients_ = ClientTable(std::move(slots));
  for (std::string_view rest = saved.records.view(); rest.size() >= sizeof(Header);) {
    Header header{};
    std::memcpy(&header, rest.data(), sizeof header);
    rest.remove_prefix(sizeof header);
    const size_t size = std::max(header.size, 0);
    if (size > rest.size() || header.slot >= clients_.slots().size() || clients_.at(header.slot).name.empty())
      break;
    Reply reply{header.digest};
    if (header.size >= 0) reply.text = rest.substr(0, size);
    remember({header.slot, header.number, std::move(reply)});
    rest.remove_prefix(size);
  }
}

Replies::Saved Replies::save() const {
  Saved saved;
  saved.clients.reserve(clients_.slots().size());
  for (const ClientTable::Client& client : clients_.slots())
    saved.clients.push_back({client.name, client.floor});
  std::string records;
  records.reserve(records_.size() * sizeof(Header) + bytes_);
  for (const auto& [serial, record] : records_) {
    const Reply& reply = record.reply;
    const Header header{record.number, reply.digest, record.slot,
                        reply.text ? static_cast<int32_t>(reply.size()) : -1};
    records.append(reinterpret_cast<const char*>(&header), sizeof header);
    if (reply.text) records += *reply.text;
  }
  saved.records = Bytes(std::move(records));
  return saved;
}

void Replies::load_owners(const ClientTable::Owners& owners) {
  clients_.load_owners(owners);
  share_anew();
}

void Replies::share_anew() {
  shares_.clear();
  borrowers_.clear();
  aside_.clear();
  for (const auto& [serial, record] : records_) add_to_share(serial, record);
  for (const auto& [owner, share] : shares_) {
    while (share.overflows()) set_aside(*share.serials.begin());
  }
}

// A share has room for some number of replies, however large. So large ones borrow the VM's spare room.
bool Replies::Share::overflows() const {
  return serials.size() > limits::kRememberedReplyBytes / limits::kReply &&
         (serials.size() > limits::kRememberedReplies || bytes > limits::kRememberedReplyBytes);
}

void Replies::set_aside(Serial serial) {
  remove_from_share(serial, records_.at(serial));
  aside_.insert(serial);
}

void Replies::add_to_share(Serial serial, const Record& record) {
  Share& share = shares_[clients_.at(record.slot).owner];
  share.serials.insert(share.serials.end(), serial);
  share.bytes += record.reply.size();
  if (share.bytes > limits::kRememberedReplyBytes) borrowers_.insert(clients_.at(record.slot).owner);
}

void Replies::remember(Record record) {
  if (!index_.try_emplace({record.slot, record.number}, ++last_serial_).second) return;
  ClientTable::Client& client = clients_.at(record.slot);
  client.last_number = std::max(client.last_number, std::optional(record.number));
  client.answered_last = record.number;
  ++client.replies;
  bytes_ += record.reply.size();
  add_to_share(last_serial_, record);
  records_.emplace_hint(records_.end(), last_serial_, std::move(record));
}

void Replies::add(const RequestKey& key, Reply reply) {
  const ClientTable::Slot slot = clients_.find_or_add(key.client);
  remember({slot, key.number, std::move(reply)});
  const Share& share = shares_.at(clients_.at(slot).owner);
  while (share.overflows()) {
    // A client that repeats what a full inbox refused is still below the numbers that got in. To forget one
    // of those would raise its floor past the rest, so they stay for as long as the VM has room.
    const Serial oldest = *share.serials.begin();
    const Record& record = records_.at(oldest);
    record.number > clients_.at(record.slot).answered_last ? set_aside(oldest) : forget(oldest);
  }
  while (records_.size() > limits::kReplyShares * limits::kRememberedReplies ||
         bytes_ > limits::kReplyShares * limits::kRememberedReplyBytes) {
    if (!aside_.empty()) {
      forget(*aside_.begin());
      continue;
    }
    const auto bytes_of = [this](const auto& owner) { return shares_.at(owner).bytes; };
    forget(borrowers_.empty() ? records_.begin()->first
                              : *shares_.at(std::ranges::max(borrowers_, {}, bytes_of)).serials.begin());
  }
}

void Replies::forget(Serial serial) {
  const Record record = std::move(records_.extract(serial).mapped());
  index_.erase({record.slot, record.number});
  aside_.erase(serial);
  ClientTable::Client& client = clients_.at(record.slot);
  client.floor = std::max(client.floor, Floor(record.number));
  --client.replies;
  bytes_ -= record.reply.size();
  remove_from_share(serial, record);
}

void Replies::remove_from_share(Serial serial, const Record& record) {
  const auto share = shares_.find(clients_.at(record.slot).owner);
  if (share == shares_.end() || share->second.serials.erase(serial) == 0) return;
  share->second.bytes -= record.reply.size();
  if (share->second.bytes <= limits::kRememberedReplyBytes) borrowers_.erase(share->first);
  if (share->second.serials.empty()) shares_.erase(share);
}

void Replies::claim(const std::string& client, const std::string& owner) {
  clients_.claim(client, owner);
  if (clients_.find(client)->replies > 0) share_anew();
}

void Replies::remove_client(const std::string& name) {
  const auto slot = clients_.slot_of(name);
  if (!slot) return;
  for (auto next = records_.begin(); clients_.at(*slot).replies > 0;) {
    const auto record = next++;
    if (record->second.slot == *slot) forget(record->first);
  }
  clients_.remove(*slot);
}

void Replies::each(const std::function<void(const RequestKey&, const Reply&)>& visit) const {
  for (const auto& [serial, record] : records_)
    visit({clients_.slots()[record.slot].name, record.number}, record.reply);
}

const Replies::Reply* Replies::find(const RequestKey& key) const {
  const auto slot = clients_.slot_of(key.client);
  const auto found = slot ? index_.find({*slot, key.number}) : index_.end();
  return found == index_.end() ? nullptr : &records_.at(found->second).reply;
}

}  // namespace keel
