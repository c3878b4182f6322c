// Clients' names and latest replies, in two tables. A third has the owners of retired names.
//
// A reply goes straight to the end of its table. What it changes in its name's record and its owner's share
// is kept in memory, and written for many replies at once, which is called settling. A new name waits in the
// journal until then. So a new holder reads the few replies since the last settling, and counts them again.
//
// Replies are dropped from the table's beginning, once they are beyond their owner's share. One that is
// within it is moved to the end instead, when it holds up too many others. From the eighth level so are the
// latest few of each name, for which all names have one more share, in equal parts.
#pragma once

#include <unordered_map>

#include "protocol/devices/clients.h"
#include "protocol/devices/retired_names.h"
#include "protocol/wire/version.h"

namespace keel {

class PagedClients final : public Clients {
 public:
  struct Amount {
    uint64_t count = 0;
    uint64_t bytes = 0;
  };
  // An owner's replies. Those that have `passed` were dropped, or moved for the first time.
  struct Share {
    Amount added;
    Amount passed;
    Amount held;
  };
  using ShareId = uint64_t;  // The hash of its owner.
  // The replies before `until` count for an owner that the name had then.
  struct Former {
    uint64_t until = 0;
    ShareId share = 0;
  };
  // A name's replies, since it last had none.
  struct Tally {
    Amount added;
    Amount passed;
  };
  struct Name {
    Client client;
    std::vector<Former> former;
    uint64_t void_before = 0;    // An operator has had its earlier replies forgotten.
    bool forgotten = false;      // And nobody has used it since.
    std::optional<Tally> tally;  // Nothing if some are from below the eighth level.
  };
  struct Totals {
    uint64_t counted = 0;  // Names and shares take account of the replies before this position.
    uint64_t names = 0;
    uint64_t shares = 0;   // That hold any reply.
    uint64_t records = 0;  // Of both in their table, outdated ones too.
    Amount held;
    Amount wanted;  // As `held`, but with no more than a share for each owner.
    uint64_t tallies = 0;
  };

  PagedClients(Journal& journal, PageCache& pages, const std::function<uint64_t()>& draw, Spared spared,
               std::function<Version()> level);
  // Only a forged export holds what does not.
  static bool would_fit(const DeviceState& state);
  // Takes all names and replies from the journal, as one change.
  void move_in();

  const Client* find(const std::string& name) override;
  Standing standing_of(const std::string& name, const std::string& owner) override;
  std::optional<Likeness> find_request(const RequestKey& key) override;
  std::optional<std::string> reply_to(const RequestKey& key) override;
  Listing list(uint32_t from, size_t count) override;
  std::vector<std::string> names_beginning(const std::string& prefix) override;
  Floor inherited_by(const std::string& owner) const override;
  Floor highest_inherited() const override;
  void claim(const std::string& name, const std::string& owner) override;
  void remove(const std::string& name) override;

  // It never misses. Lookups may afterwards, unless `prepare_to_file` has succeeded for the name.
  void file(const RequestKey& key, Likeness likeness, const std::optional<std::string>& reply);
  void prepare_to_file(const std::string& name);
  // Less than 0 while reads are so slow that old replies cannot be dropped in time.
  int64_t spare_bytes() const;

  void keep_up();  // A bounded step of what is due. It may miss.
  void record();   // Before each checkpoint.

 private:
  template <class T>
  struct Cached {
    T value;
    bool changed = false;
  };
  // Where a moved reply stands among its owner's, which its position no longer shows.
  struct Stamp {
    ShareId share = 0;
    Amount before;
  };
  struct Filed {
    RequestKey key;
    Likeness likeness;
    std::optional<Stamp> stamp;
    std::optional<Amount> before_in_name;  // As the stamp's, among the replies of its name's tally.
    bool has_text = false;
    size_t text_size = 0;
  };
  enum class Doom : uint8_t { stays, dropped, moved };

  // Retiring names: a walk over all records finds the idle ones, and some of those are then taken out.
  struct Idle {
    Floor floor;
    uint64_t position = 0;
    RetiredNames::Print name;
    RetiredNames::Owner owner = RetiredNames::kNobody;  // If that need not be kept.

    auto operator<=>(const Idle&) const = default;
  };
  using IdleByOwner = std::map<std::string, std::vector<Idle>>;
  struct Census {
    uint64_t position = 0;
    uint64_t end = 0;
    IdleByOwner idle;
  };

  static constexpr size_t kLongestHead =
      1 + sizeof(Likeness) + sizeof(Stamp) + sizeof(Amount);  // Before a reply's text.

  // paged_clients.cc
  // The owners that a floor binds together. VMs cannot number their calls above what clients have used.
  static std::string group_of(const std::string& owner);
  static Filed parse(const Table::Entry& entry);
  static std::optional<ShareId> share_in(const Table::Entry& entry);  // Nothing for a name's record.
  static Name parse_name(const Table::Entry& entry);
  static Share parse_share(const Table::Entry& entry);
  static ShareId share_of(const Name& name, uint64_t position);
  RetiredNames::Print print_of(std::string_view name) const { return {hash64(name), names_.hash(name)}; }
  void add_reply(const Filed& filed, std::string_view text);
  void add_name(Name& name);
  Name* look_up(const std::string& name);  // Without counting new replies first.
  Share* look_up(ShareId id);
  void note_changed(const Name& name);
  void bring_in(const std::string& name, const std::string& owner);
  void pass_from_owner(Name& name);
  std::optional<Table::Entry> find_reply(const RequestKey& key, size_t most);
  void change_held(ShareId id, int64_t count, int64_t bytes);
  void count(Name& name, ShareId id, uint64_t number, size_t size);
  void end_tally(Name& name);
  void prepare_for(const Table::Entry& reply);
  bool count_new();
  void settle_soon();
  void settle();

  // paged_clients_upkeep.cc
  bool is_settling_due() const;
  bool is_among_names_latest(const Filed& filed, const Name& name) const;
  Doom doom_of(const Filed& filed, const Name& name, Amount since) const;
  bool pass(const Table::Entry& reply);
  void clean_names();
  void retire_names();
  bool take_census(Census& census);
  static IdleByOwner choose_to_retire(IdleByOwner idle, size_t count);
  void retire_some();
  void forget_unchanged();

  Journal& journal_;
  PageCache& pages_;
  Spared spared_;
  std::function<Version()> level_;
  Table names_;
  Table replies_;
  RetiredNames retired_;
  Totals totals_;
  std::unordered_map<std::string, Cached<std::optional<Name>>> known_names_;
  std::unordered_map<ShareId, Cached<Share>> known_shares_;
  std::vector<std::string> changed_names_;
  std::vector<ShareId> changed_shares_;
  std::optional<uint64_t> stuck_at_;  // The cache's count of supplies when counting last missed.

  uint64_t settled_ = 0;      // `counted`, when settling was last due.
  size_t unsettled_ = 0;      // Replies since.
  bool must_settle_ = false;  // In the next checkpoint, for a change that counting would not make again.
  bool dropping_ = false;
  bool tidying_ = false;
  std::optional<Census> census_;
  IdleByOwner retiring_;
  uint64_t next_census_ = 0;  // No fewer names start one.
};

}  // namespace keel
