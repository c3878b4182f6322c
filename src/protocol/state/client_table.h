// The names that clients of a VM have used: whose each is, and which of its numbers can never run again.
//
// An owner is the role and name in a certificate, such as "client:branch-7", so it outlasts renewals.
// The table is bounded. A name that is retired from it leaves its floor with its owner, and every name that
// the owner brings in afterwards starts from that floor.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace keel {

using Floor = std::optional<uint64_t>;  // No number up to here is ever run again.

class ClientTable {
 public:
  using Slot = uint32_t;

  struct Client {
    std::string name;   // Empty for a free slot.
    std::string owner;  // Empty if an older release recorded the name, and nobody has used it since.
    Floor floor;
    std::optional<uint64_t> last_number;  // The highest that is remembered, or has been since loading.
    size_t replies = 0;                   // How many are remembered.
    uint64_t answered_last = 0;           // The number of its latest reply.
  };
  struct Owner {
    std::string name;  // The floor of the empty name applies to every owner.
    Floor floor;
  };
  struct Owners {
    std::vector<Owner> owners;
    std::vector<uint32_t> of_clients;  // An index for each slot.
  };
  struct Retired {
    std::string owner;  // Empty if the names are of many owners.
    std::vector<std::string> clients;
  };

  ClientTable() = default;
  explicit ClientTable(std::vector<Client> slots);

  const std::vector<Client>& slots() const { return clients_; }
  size_t size() const { return slots_.size(); }
  std::optional<Slot> slot_of(const std::string& name) const;
  const Client* find(const std::string& name) const;
  Floor inherited_by(const std::string& owner) const;
  const std::map<std::string, Floor>& inherited() const { return floors_; }

  Slot find_or_add(const std::string& name);
  Client& at(Slot slot) { return clients_[slot]; }
  void claim(const std::string& name, const std::string& owner);
  void remove(Slot slot);

  // Chooses among the names that have no remembered reply, and are not `spared`.
  Retired choose_to_retire(const std::set<Slot>& spared) const;
  void retire(const Retired& retired);

  Owners save_owners() const;
  void load_owners(const Owners& saved);

 private:
  // One array, because the whole table is walked on the thread that commits, for each snapshot.
  std::vector<Client> clients_;
  std::vector<Slot> free_;
  boost::unordered_flat_map<std::string, Slot> slots_;
  std::map<std::string, Floor> floors_;  // By owner, for its retired names.
};

}  // namespace keel
