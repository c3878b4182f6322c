#include "protocol/network/names.h"

#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {

KEEL_FIELDS(network::Names::Told, (1, latest), (2, earlier));

namespace network {
namespace {

bool has(const std::vector<Ipv4>& addresses, Ipv4 address) {
  return std::ranges::count(addresses, address) > 0;
}

}  // namespace

Names::Names(Journal& journal, const Filter& filter, LookUp look_up)
    : journal_(journal), filter_(filter), look_up_(std::move(look_up)) {
  for (const std::string& name : note_keys(journal.state(), extension::kToldAddresses))
    told_[name] = read_note<Told>(journal.state(), extension::kToldAddresses, name);
}

void Names::ask(std::string_view message, Time now, Respond respond) {
  std::optional<dns::Query> query = dns::parse_query(message);
  if (!query) return;
  const std::string name = query->name;
  const Way way = filter_.way_to(name);
  if (way == Way::none) return respond(dns::respond(*query, dns::Code::no_such_name));
  if (!query->wants_ipv4) return respond(dns::respond(*query, dns::Code::ok));
  if (way == Way::tunnel) return respond(dns::respond(*query, dns::Code::ok, std::array{stand_in_for(name)}));
  if (waiting_count_ >= kMostWaiting) return;
  ++waiting_count_;
  ticked_at_ = now;
  const auto [queries, is_first] = waiting_.try_emplace(name);
  queries->second.push_back({std::move(*query), now, std::move(respond)});
  if (is_first) look_up_(name, life_.guard(std::bind_front(&Names::found, this, name)));
}

void Names::tick(Time now) {
  ticked_at_ = now;
  for (auto& [name, queries] : waiting_) {
    if (!queries.empty() && now - queries.front().since >= kPatience && told_.contains(name))
      answer(name, queries);
  }
}

// A copy's rules are withheld until it is accepted, and lead to tunnels until it has its address. Its guest
// knows what it was told all the same.
void Names::drop_unnamed() {
  if (filter_.rules().empty()) return;
  std::erase_if(told_, [this](const auto& each) {
    if (filter_.way_to(each.first) != Way::none) return false;
    journal_.record(device::Extension{extension::kToldAddresses, each.first, ""});
    return true;
  });
}

bool Names::was_told(const std::string& name, Ipv4 address) const {
  const auto told = told_.find(name);
  return told != told_.end() && (has(told->second.latest, address) || has(told->second.earlier, address));
}

void Names::found(const std::string& name, const Result<std::vector<Ipv4>>& addresses) {
  std::vector<Ipv4> usable;
  for (const Ipv4 address : addresses.value_or(usable)) {
    if (filter_.may_meet(address) && !has(usable, address) && usable.size() < dns::kMostAddresses)
      usable.push_back(address);
  }
  trouble_ = {.made_at = ticked_at_};
  if (usable.empty()) {
    trouble_.text = addresses ? name + " has no IPv4 address that a guest may reach"
                              : fmt::format("cannot look up {}: {}", name, addresses.error().message);
  } else if (filter_.way_to(name) == Way::direct) {
    keep(name, std::move(usable));
  }
  answer(name, waiting_.extract(name).mapped());
}

void Names::keep(const std::string& name, std::vector<Ipv4> addresses) {
  Told& told = told_[name];
  // Name servers rotate their answers, which alone is no reason to write.
  if (std::ranges::is_permutation(told.latest, addresses)) return void(told.latest = std::move(addresses));
  told.earlier.insert(told.earlier.begin(), told.latest.begin(), told.latest.end());
  told.latest = std::move(addresses);
  std::erase_if(told.earlier, [&](Ipv4 address) { return has(told.latest, address); });
  told.earlier.resize(std::min(told.earlier.size(), kMostKept - told.latest.size()));
  journal_.record(as_note(extension::kToldAddresses, name, told));
}

void Names::answer(const std::string& name, std::vector<Waiting>& queries) {
  std::vector<Ipv4> addresses;
  if (const auto told = told_.find(name); told != told_.end()) addresses = told->second.latest;
  addresses.resize(std::min(addresses.size(), dns::kMostAddresses));  // A later version may keep more.
  const dns::Code code = addresses.empty() ? dns::Code::server_failure : dns::Code::ok;
  waiting_count_ -= queries.size();
  for (const Waiting& each : std::exchange(queries, {}))
    each.respond(dns::respond(each.query, code, addresses));
}

}  // namespace network
}  // namespace keel
