#include "protocol/devices/replies.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/limits.h"

namespace keel {

Replies::Replies(Saved saved) : clients_(std::move(saved.clients)), records_(saved.records.view()) {
  for (uint32_t slot = 0; slot < clients_.size(); ++slot) {
    if (!clients_[slot].name.empty()) slots_[clients_[slot].name] = slot;
  }
  index_.reserve(std::min(records_.size() / sizeof(Header), limits::kRememberedReplies));
  size_t offset = 0;
  while (records_.size() - offset >= sizeof(Header)) {
    const Header header = header_at(offset);
    const size_t end = offset + sizeof header + header.text_size();
    if (end > records_.size() || header.slot >= clients_.size()) break;
    index_[{header.slot, header.number}] = offset;
    text_bytes_ += header.text_size();
    offset = end;
  }
  records_.resize(offset);
}

Replies::Saved Replies::save() const { return {clients_, Bytes(records_.substr(first_))}; }

Replies::Header Replies::header_at(size_t offset) const {
  Header header{};
  std::memcpy(&header, &records_[offset], sizeof header);
  return header;
}

uint32_t Replies::slot_for(const std::string& name) {
  if (const auto known = slots_.find(name); known != slots_.end()) return known->second;
  const auto slot = static_cast<uint32_t>(std::ranges::find(clients_, "", &Client::name) - clients_.begin());
  if (slot == clients_.size()) clients_.emplace_back();
  clients_[slot] = {name};
  return slots_[name] = slot;
}

void Replies::add(const RequestKey& key, const Reply& reply) {
  const Header header{key.number, reply.digest, slot_for(key.client),
                      reply.text ? static_cast<int32_t>(reply.text->size()) : -1};
  index_[{header.slot, header.number}] = discarded_ + records_.size();
  records_.append(reinterpret_cast<const char*>(&header), sizeof header).append(reply.text.value_or(""));
  text_bytes_ += header.text_size();
  while (index_.size() > limits::kRememberedReplies || text_bytes_ > limits::kRememberedReplyBytes)
    forget_oldest();
  if (first_ > records_.size() / 4) {
    records_.erase(0, first_);
    discarded_ += std::exchange(first_, 0);
  }
}

void Replies::forget_oldest() {
  const Header header = header_at(first_);
  std::optional<uint64_t>& floor = clients_[header.slot].floor;
  floor = std::max(floor.value_or(0), header.number);
  index_.erase({header.slot, header.number});
  text_bytes_ -= header.text_size();
  first_ += sizeof header + header.text_size();
}

void Replies::remove_client(const std::string& name) {
  const auto removed = slots_.find(name);
  if (removed == slots_.end()) return;
  std::string kept;
  for (size_t offset = first_; offset < records_.size();) {
    const Header header = header_at(offset);
    const size_t size = sizeof header + header.text_size();
    if (header.slot != removed->second) kept.append(records_, offset, size);
    offset += size;
  }
  clients_[removed->second] = {};
  *this = Replies({std::move(clients_), Bytes(std::move(kept))});
}

std::optional<Replies::Reply> Replies::find(const RequestKey& key) const {
  const auto slot = slots_.find(key.client);
  const auto found = slot == slots_.end() ? index_.end() : index_.find({slot->second, key.number});
  if (found == index_.end()) return std::nullopt;
  const size_t offset = found->second - discarded_;
  const Header header = header_at(offset);
  if (header.size < 0) return Reply{header.digest};
  return Reply{header.digest, std::string_view(records_).substr(offset + sizeof header, header.size)};
}

const Replies::Client* Replies::client(const std::string& name) const {
  const auto slot = slots_.find(name);
  return slot == slots_.end() ? nullptr : &clients_[slot->second];
}

}  // namespace keel
