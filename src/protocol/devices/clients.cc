#include "protocol/devices/clients.h"

#include "protocol/devices/inbox_notes.h"
#include "protocol/limits.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

class JournalClients final : public Clients {
 public:
  JournalClients(Journal& journal, Spared spared) : journal_(journal), spared_(std::move(spared)) {}

  const Client* find(const std::string& name) override { return table().find(name); }

  Standing standing_of(const std::string&, const std::string&) override { return Standing::free; }

  std::optional<Likeness> find_request(const RequestKey& key) override {
    const Replies::Reply* reply = journal_.state().replies.find(key);
    if (reply == nullptr) return std::nullopt;
    return Likeness{reply->digest, inbox_notes::tag_of(journal_.state(), key)};
  }

  std::optional<std::string> reply_to(const RequestKey& key) override {
    const Replies::Reply* reply = journal_.state().replies.find(key);
    return reply != nullptr ? reply->text : std::nullopt;
  }

  // The cursor is a slot, which a name keeps through snapshots and failovers.
  Listing list(uint32_t from, size_t count) override {
    Listing listing;
    const std::vector<Client>& slots = table().slots();
    for (; from < slots.size() && listing.clients.size() < count; ++from) {
      if (!slots[from].name.empty()) listing.clients.push_back(slots[from]);
    }
    if (from < slots.size()) listing.next = from;
    return listing;
  }

  std::vector<std::string> names_beginning(const std::string& prefix) override {
    std::vector<std::string> names;
    for (const Client& client : table().slots()) {
      if (client.name.starts_with(prefix)) names.push_back(client.name);
    }
    return names;
  }

  Floor inherited_by(const std::string& owner) const override { return table().inherited_by(owner); }

  Floor highest_inherited() const override {
    Floor highest;
    for (const auto& [owner, floor] : table().inherited()) highest = std::max(highest, floor);
    return highest;
  }

  void claim(const std::string& name, const std::string& owner) override {
    if (find(name) == nullptr && table().size() >= limits::kClients) {
      std::set<ClientTable::Slot> spared;
      for (const std::string& each : spared_()) {
        if (const auto slot = table().slot_of(each)) spared.insert(*slot);
      }
      journal_.record(table().choose_to_retire(spared));
    }
    journal_.record(device::Claimed{name, owner});
  }

  void remove(const std::string& name) override { journal_.record(device::ClientRemoved{name}); }

 private:
  const ClientTable& table() const { return journal_.state().replies.clients(); }

  Journal& journal_;
  Spared spared_;
};

}  // namespace

// No other owner can send under one of Keel's own names, or under an owner's entry for the common name.
bool is_open_to_all(const std::string& name, const std::string& owner) {
  return limits::valid_name(name) && !senders::is_keels(owner);
}

Floor ownerless_floor_for(const DeviceState& state, const std::string& name, const std::string& owner) {
  return is_open_to_all(name, owner) ? inbox_notes::ownerless_floor(state) : Floor();
}

std::unique_ptr<Clients> clients_in_journal(Journal& journal, Clients::Spared spared) {
  return std::make_unique<JournalClients>(journal, std::move(spared));
}

}  // namespace keel
