// What an inbox remembers of its clients: their names, and the latest replies that nobody awaits any more.
// From the seventh level on that is in pages (paged_clients.h), and every lookup may miss. Below it, it must
// be in the journal, where a holder of 0.4.0 looks for it.
#pragma once

#include "protocol/state/journal.h"

namespace keel {

class Clients {
 public:
  using Client = ClientTable::Client;
  using Spared = std::function<std::vector<std::string>()>;  // The names that must not be retired now.

  // What tells a repeat from another request with its number.
  struct Likeness {
    uint64_t digest = 0;  // Of the body.
    uint64_t tag = 0;     // Its hash, or 0 for none.
  };
  // Of a name that `find` does not give, for one who would use it. Another's has been retired.
  enum class Standing : uint8_t { free, anothers, no_room };
  struct Listing {
    std::vector<Client> clients;
    std::optional<uint32_t> next;
  };

  virtual ~Clients() = default;

  virtual const Client* find(const std::string& name) = 0;  // Valid until the next change.
  virtual Standing standing_of(const std::string& name, const std::string& owner) = 0;
  virtual std::optional<Likeness> find_request(const RequestKey& key) = 0;
  virtual std::optional<std::string> reply_to(const RequestKey& key) = 0;  // Nothing if the guest gave none.
  virtual Listing list(uint32_t from, size_t count) = 0;  // `from` is 0, or an earlier `next`.
  virtual std::vector<std::string> names_beginning(const std::string& prefix) = 0;

  // The floor that retired names have left for an owner's new ones, and the highest for any owner.
  virtual Floor inherited_by(const std::string& owner) const = 0;
  virtual Floor highest_inherited() const = 0;

  // The name must have been looked up just before.
  virtual void claim(const std::string& name, const std::string& owner) = 0;
  virtual void remove(const std::string& name) = 0;
};

// Whether another owner could send under the name too.
bool is_open_to_all(const std::string& name, const std::string& owner);
// For a name that the VM does not know. See inbox_notes::ownerless_floor.
Floor ownerless_floor_for(const DeviceState& state, const std::string& name, const std::string& owner);

std::unique_ptr<Clients> clients_in_journal(Journal& journal, Clients::Spared spared);

}  // namespace keel
