#include "protocol/state/client_table.h"

#include <algorithm>
#include <span>
#include <utility>

namespace keel {
namespace {

// With fewer idle names than this to any one owner, it is the number of owners that has filled the table.
constexpr size_t kManyNames = 1024;
constexpr size_t kRetiredShare = 16;  // One in so many goes at a time, to spread the cost of choosing.

}  // namespace

ClientTable::ClientTable(std::vector<Client> slots) : clients_(std::move(slots)) {
  slots_.reserve(clients_.size());
  for (Slot slot = 0; slot < clients_.size(); ++slot) {
    Client& client = clients_[slot];
    if (!client.name.empty() && slots_.try_emplace(client.name, slot).second) continue;
    client = {};
    free_.push_back(slot);
  }
}

std::optional<ClientTable::Slot> ClientTable::slot_of(const std::string& name) const {
  const auto found = slots_.find(name);
  return found == slots_.end() ? std::nullopt : std::optional(found->second);
}

const ClientTable::Client* ClientTable::find(const std::string& name) const {
  const auto slot = slot_of(name);
  return slot ? &clients_[*slot] : nullptr;
}

Floor ClientTable::inherited_by(const std::string& owner) const {
  const auto of = [&](const std::string& name) {
    return floors_.contains(name) ? floors_.at(name) : Floor();
  };
  return std::max(of(owner), of(""));
}

ClientTable::Slot ClientTable::find_or_add(const std::string& name) {
  if (const auto known = slot_of(name)) return *known;
  if (free_.empty()) {
    free_.push_back(clients_.size());
    clients_.emplace_back();
  }
  const Slot slot = free_.back();
  free_.pop_back();
  clients_[slot].name = name;
  return slots_[name] = slot;
}

void ClientTable::remove(Slot slot) {
  slots_.erase(std::exchange(clients_[slot], {}).name);
  free_.push_back(slot);
}

void ClientTable::claim(const std::string& name, const std::string& owner) {
  const bool added = !slot_of(name);
  Client& client = at(find_or_add(name));
  // The name may have been this owner's before, and retired. One that never had an owner cannot have been.
  if (added || !client.owner.empty()) client.floor = std::max(client.floor, inherited_by(owner));
  client.owner = owner;
}

ClientTable::Retired ClientTable::choose_to_retire(const std::set<Slot>& spared) const {
  using Idle = std::vector<std::pair<Floor, Slot>>;
  Idle of_all;
  boost::unordered_flat_map<std::string_view, Idle> by_owner;
  for (Slot slot = 0; slot < clients_.size(); ++slot) {
    const Client& client = clients_[slot];
    if (client.replies > 0 || client.owner.empty() || spared.contains(slot)) continue;
    of_all.emplace_back(client.floor, slot);
    by_owner[client.owner].emplace_back(client.floor, slot);
  }
  // The owner with the most pays, so that no owner's names can push out another's.
  const auto most = std::ranges::max_element(
      by_owner, {}, [](const auto& each) { return std::pair(each.second.size(), each.first); });
  const bool of_one = most != by_owner.end() && most->second.size() >= kManyNames;
  Idle& idle = of_one ? most->second : of_all;

  // The lowest floors are of clients that count from 1, which an inherited floor would shut out. The highest
  // may be mistakes, which would shut out all. So the names come from between the two.
  const std::span rest = std::span(idle).subspan(idle.size() / 4);
  const std::span chosen = rest.first(idle.size() / kRetiredShare);
  std::ranges::nth_element(idle, idle.begin() + static_cast<ptrdiff_t>(idle.size() - rest.size()));
  std::ranges::nth_element(rest, chosen.end());
  Retired retired{of_one ? std::string(most->first) : ""};
  for (const auto& [floor, slot] : chosen) retired.clients.push_back(clients_[slot].name);
  return retired;
}

void ClientTable::retire(const Retired& retired) {
  for (const std::string& name : retired.clients) {
    const auto slot = slot_of(name);
    if (!slot || at(*slot).replies > 0) continue;
    if (const Floor floor = at(*slot).floor) floors_[retired.owner] = std::max(floors_[retired.owner], floor);
    remove(*slot);
  }
}

ClientTable::Owners ClientTable::save_owners() const {
  Owners saved;
  boost::unordered_flat_map<std::string_view, uint32_t> indexes;
  const auto index_of = [&](const std::string& owner) {
    const auto [index, added] = indexes.try_emplace(owner, saved.owners.size());
    if (added) saved.owners.push_back({owner});
    return index->second;
  };
  for (const auto& [owner, floor] : floors_) saved.owners[index_of(owner)].floor = floor;
  for (const Client& client : clients_) saved.of_clients.push_back(index_of(client.owner));
  return saved;
}

void ClientTable::load_owners(const Owners& saved) {
  for (const auto& [name, floor] : saved.owners) {
    if (floor) floors_[name] = floor;
  }
  auto client = clients_.begin();
  for (const uint32_t index : saved.of_clients) {
    if (client == clients_.end() || index >= saved.owners.size()) return;
    if (!client->name.empty()) client->owner = saved.owners[index].name;
    ++client;
  }
}

}  // namespace keel
