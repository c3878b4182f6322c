// The latest replies that an inbox remembers, and each client's floor for those that it has forgotten.
// They lie in one flat buffer, because a new holder must load them all before the guest can resume.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <compare>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace keel {

struct RequestKey {
  std::string client;
  uint64_t number = 0;

  auto operator<=>(const RequestKey&) const = default;
};

class Replies {
 public:
  struct Reply {
    uint64_t digest = 0;                   // Of the request.
    std::optional<std::string_view> text;  // Nothing if the guest ended first. Valid until the next change.
  };
  struct Client {
    std::string name;               // Empty for a free slot.
    std::optional<uint64_t> floor;  // No number up to here is ever run again.
  };
  struct Saved {
    std::vector<Client> clients;
    Bytes records;
  };

  Replies() = default;
  explicit Replies(Saved saved);  // Stops at the first malformed record.
  Saved save() const;

  void add(const RequestKey& key, const Reply& reply);
  void remove_client(const std::string& name);

  std::optional<Reply> find(const RequestKey& key) const;
  const Client* client(const std::string& name) const;
  size_t client_count() const { return slots_.size(); }

 private:
  // Heads each record, and the reply follows.
  struct Header {
    uint64_t number;
    uint64_t digest;
    uint32_t slot;
    int32_t size;  // Negative for no reply.

    size_t text_size() const { return size < 0 ? 0 : size; }
  };

  Header header_at(size_t offset) const;
  uint32_t slot_for(const std::string& name);
  void forget_oldest();

  std::vector<Client> clients_;
  std::map<std::string, uint32_t> slots_;
  std::string records_;  // Oldest first, from `first_`.
  size_t first_ = 0;
  uint64_t discarded_ = 0;  // Bytes erased from the front, which the index still counts.
  size_t text_bytes_ = 0;
  boost::unordered_flat_map<std::pair<uint32_t, uint64_t>, uint64_t> index_;  // By slot and number.
};

}  // namespace keel
