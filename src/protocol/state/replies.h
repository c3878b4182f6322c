// The latest replies that an inbox remembers, and the clients that they went to. Each owner has room for its
// own, so that its traffic does not make the VM forget another's. This is how the journal holds them below
// the seventh level; paged_clients.h keeps to the same rules.
#pragma once

#include <compare>
#include <functional>
#include <set>

#include "base/bytes.h"
#include "protocol/state/client_table.h"

namespace keel {

struct RequestKey {
  std::string client;
  uint64_t number = 0;

  auto operator<=>(const RequestKey&) const = default;
};

class Replies {
 public:
  struct Reply {
    uint64_t digest = 0;              // Of the request.
    std::optional<std::string> text;  // Nothing if the guest ended first.

    size_t size() const { return text ? text->size() : 0; }
  };
  // All but the owners, which follow it in the state image.
  struct Saved {
    struct Client {
      std::string name;  // Empty for a free slot.
      Floor floor;
    };

    std::vector<Client> clients;
    Bytes records;
  };

  Replies() = default;
  explicit Replies(Saved saved);  // Stops at the first malformed record.
  Saved save() const;
  void load_owners(const ClientTable::Owners& owners);

  void add(const RequestKey& key, Reply reply);
  void claim(const std::string& client, const std::string& owner);
  void retire(const ClientTable::Retired& retired) { clients_.retire(retired); }
  void remove_client(const std::string& name);

  const Reply* find(const RequestKey& key) const;
  void each(const std::function<void(const RequestKey&, const Reply&)>& visit) const;  // The oldest first.
  const ClientTable& clients() const { return clients_; }

 private:
  using Serial = uint64_t;  // Counts replies, in the order in which they were added.

  struct Record {
    ClientTable::Slot slot = 0;
    uint64_t number = 0;
    Reply reply;
  };
  // What is remembered for one owner.
  struct Share {
    std::set<Serial> serials;
    size_t bytes = 0;

    bool overflows() const;
  };

  void remember(Record record);
  void forget(Serial serial);
  void add_to_share(Serial serial, const Record& record);
  void remove_from_share(Serial serial, const Record& record);
  void share_anew();
  void set_aside(Serial serial);

  ClientTable clients_;
  std::map<Serial, Record> records_;
  boost::unordered_flat_map<std::pair<ClientTable::Slot, uint64_t>, Serial> index_;  // By slot and number.
  std::map<std::string, Share> shares_;
  std::set<std::string> borrowers_;  // The owners of those that are over their bytes.
  std::set<Serial> aside_;           // Kept beyond their owners' shares, and so the first to go.
  Serial last_serial_ = 0;
  size_t bytes_ = 0;
};

}  // namespace keel
