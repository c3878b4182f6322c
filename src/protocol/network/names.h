// Answers a guest's DNS queries. Only the names in its rules are ever looked up, so a query carries nothing
// out. The addresses that the guest is told go into the journal first. So every checkpoint in which the guest
// knows an address lets it dial that, whatever the name servers say to a later holder.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "base/time.h"
#include "protocol/network/complaint.h"
#include "protocol/network/dns.h"
#include "protocol/network/filter.h"
#include "protocol/state/journal.h"

namespace keel::network {

class Names {
 public:
  // A program may keep an address for as long as it runs, so one lapses only when so many newer ones follow.
  static constexpr size_t kMostKept = 64;
  static constexpr size_t kMostWaiting = 64;  // Queries. Further ones are dropped, and resolvers ask again.
  // After this, a query gets the name's last answer. The look-up goes on.
  static constexpr Duration kPatience = 1s;

  // It must answer once, however late, and may do so inside the call.
  using LookUp = std::function<void(const std::string& name, Callback<std::vector<Ipv4>> done)>;
  using Respond = std::function<void(std::string response)>;

  // The journal and the filter outlive it.
  Names(Journal& journal, const Filter& filter, LookUp look_up);

  void ask(std::string_view message, Time now, Respond respond);
  void tick(Time now);
  void drop_unnamed();  // After the rules have changed.

  bool was_told(const std::string& name, Ipv4 address) const;
  std::string trouble(Time now) const { return trouble_.at(now); }  // With the latest look-up.

  struct Told {
    std::vector<Ipv4> latest;
    std::vector<Ipv4> earlier;  // The newest first.
  };

 private:
  struct Waiting {
    dns::Query query;
    Time since;
    Respond respond;
  };

  void found(const std::string& name, const Result<std::vector<Ipv4>>& addresses);
  void keep(const std::string& name, std::vector<Ipv4> addresses);
  void answer(const std::string& name, std::vector<Waiting>& queries);

  Journal& journal_;
  const Filter& filter_;
  const LookUp look_up_;
  std::map<std::string, Told> told_;                     // As the journal has it.
  std::map<std::string, std::vector<Waiting>> waiting_;  // For each name that is being looked up.
  size_t waiting_count_ = 0;
  Complaint trouble_;
  Time ticked_at_;  // A look-up may end long after its query.
  Lifetime life_;
};

}  // namespace keel::network
