// The requests whose replies clients have said that they still await, and those replies. Such a reply is kept
// apart from the latest ones (replies.h), and joins them only when nobody awaits it any more.
//
// So a listed number's reply is never dropped, and one that has neither a reply nor an open request has never
// run, whatever its client's floor has become. That holds only if a number is first listed while it is above
// the floor and has no reply among the latest.
#pragma once

#include "protocol/state/replies.h"

namespace keel {

class Awaited {
 public:
  // One sender's use of a client's name. A process and its successor have a list each.
  struct Session {
    std::string client;
    uint64_t id = 0;

    auto operator<=>(const Session&) const = default;
  };
  struct List {
    uint64_t serial = 0;            // The sender's, so that a late list cannot replace a newer one.
    std::vector<uint64_t> numbers;  // In rising order.
  };
  // Of a text in the table of awaited_pages.h.
  struct Place {
    uint64_t position = 0;
    uint64_t size = 0;
  };
  struct Reply : Replies::Reply {
    std::optional<Place> place;  // Instead of its text.
  };

  using Visit = std::function<void(const RequestKey&, const Reply&)>;

  // The key and value of an Extension that gives a session this list. With no numbers, it ends the session.
  static std::pair<std::string, std::string> encode(const Session& session, const List& list);
  // Takes those. Replies that are then in no list go to `latest`, which is null if that is in pages.
  void apply(const std::string& key, const std::string& value, Replies* latest);
  // Likewise for an Extension that gives a listed number a reply in pages, or moves that.
  static std::pair<std::string, std::string> encode(const RequestKey& key, uint64_t digest, Place place);
  void apply_place(const std::string& key, const std::string& value);
  // The replies that will be in no list once the session has this one.
  void each_released(const Session& session, const List& list, const Visit& visit) const;

  bool lists(const RequestKey& key) const { return entries_.contains(key); }
  void keep(const RequestKey& key, Replies::Reply reply);  // For a listed number.
  const Reply* find(const RequestKey& key) const;

  const std::map<Session, List>& sessions() const { return sessions_; }
  Floor last_listed(const std::string& client) const;
  std::vector<uint64_t> replied_numbers(const std::string& client) const;
  // Of replies, with a charge for each, so that this also bounds their count.
  size_t bytes() const { return bytes_; }
  size_t paged_bytes() const { return paged_bytes_; }  // Of those.
  size_t bytes_of(const Session& session) const;
  void each_reply(const Visit& visit) const;
  const std::map<uint64_t, RequestKey>& paged() const { return paged_; }  // By position.

 private:
  struct Entry {
    size_t sessions = 0;
    std::optional<Reply> reply;
  };

  void unlist(const RequestKey& key, Replies* latest);
  void uncount(const Reply& reply);

  std::map<Session, List> sessions_;
  std::map<RequestKey, Entry> entries_;
  std::map<uint64_t, RequestKey> paged_;
  size_t bytes_ = 0;
  size_t paged_bytes_ = 0;
};

}  // namespace keel
