#include "protocol/network/connections.h"

#include "protocol/network/tunnel_id_fields.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {

KEEL_FIELDS(network::Ends, (1, peer), (2, peer_port), (3, port));
KEEL_FIELDS(network::Permit, (1, dialled), (2, name), (3, tunnel));
KEEL_FIELDS(network::Unfinished, (1, ends), (2, name), (3, is_counted), (4, unacknowledged), (5, unread));
KEEL_FIELDS(network::Traffic, (1, has_exchanged_data), (2, unfinished), (3, unlisted), (4, is_drained),
            (820, excused), (821, excused_unlisted), (822, reports_writes));
KEEL_FIELDS(network::Connections::Owner, (1, vm), (2, address));

namespace network {
namespace {

static_assert(sizeof(Ends) == sizeof(uint64_t) && std::has_unique_object_representations_v<Ends>);

std::string key_of(const Ends& ends) { return {reinterpret_cast<const char*>(&ends), sizeof ends}; }

}  // namespace

Connections::Connections(Journal& journal)
    : journal_(journal), traffic_(read_note<Traffic>(journal.state(), extension::kTraffic)) {
  for (const std::string& key : note_keys(journal.state(), extension::kConnection)) {
    if (key.size() != sizeof(Ends)) continue;
    Ends ends;
    key.copy(reinterpret_cast<char*>(&ends), sizeof ends);
    table_[ends].permit = read_note<Permit>(journal.state(), extension::kConnection, key);
  }
}

std::vector<Ends> Connections::all() const {
  std::vector<Ends> all;
  all.reserve(table_.size());
  for (const auto& [ends, connection] : table_) all.push_back(ends);
  return all;
}

std::vector<Ends> Connections::of(const TunnelId& tunnel) const {
  std::vector<Ends> some;
  for (const auto& [ends, connection] : table_) {
    if (connection.permit.tunnel == tunnel) some.push_back(ends);
  }
  return some;
}

ConnectionList Connections::list(Time now) const {
  ConnectionList all;
  for (const auto& [ends, connection] : table_) {
    const Permit& permit = connection.permit;
    all.push_back({ends.peer, ends.peer_port, ends.port, permit.dialled, permit.name, permit.tunnel.holder});
    if (connection.opened_at) all.back().age = now - *connection.opened_at;
    if (!connection.numbers || !connection.acknowledged) continue;
    const uint32_t end_of_data = connection.numbers->next - (connection.has_sent_fin ? 1 : 0);
    all.back().unacknowledged = std::max(static_cast<int32_t>(end_of_data - *connection.acknowledged), 0);
  }
  return all;
}

Connection* Connections::find(const Ends& ends) {
  const auto found = table_.find(ends);
  return found == table_.end() ? nullptr : &found->second;
}

Connection& Connections::open(const Ends& ends, Permit permit, Time now) {
  KEEL_ASSERT_VM(table_.size() < kMost || table_.contains(ends));
  journal_.record(as_note(extension::kConnection, key_of(ends), permit));
  return table_[ends] = {.permit = std::move(permit), .opened_at = now};
}

void Connections::close(const Ends& ends) {
  if (table_.erase(ends) > 0) journal_.record(device::Extension{extension::kConnection, key_of(ends), ""});
}

Connections::Owner Connections::owner() const {
  return read_note<Owner>(journal_.state(), extension::kConnectionsOwner);
}

void Connections::set_owner(const Owner& owner) {
  KEEL_ASSERT_VM(table_.empty());
  journal_.record(as_note(extension::kConnectionsOwner, "", owner));
}

void Connections::note_data() {
  if (!std::exchange(traffic_.has_exchanged_data, true)) record_traffic();
}

void Connections::note_write() {
  traffic_.has_exchanged_data = true;
  if (!std::exchange(traffic_.reports_writes, true)) record_traffic();
}

void Connections::note_unfinished(const std::vector<Unfinished>& more) {
  if (more.empty()) return;
  std::vector<Unfinished>& all = traffic_.unfinished;
  all.insert(all.end(), more.begin(), more.end());
  const size_t surplus = all.size() - std::min(all.size(), Traffic::kMostListed);
  all.erase(all.begin(), all.begin() + static_cast<ptrdiff_t>(surplus));
  traffic_.unlisted += surplus;
  record_traffic();
}

void Connections::note_drained() {
  if (traffic_.has_exchanged_data && !std::exchange(traffic_.is_drained, true)) record_traffic();
}

void Connections::excuse_unfinished() {
  if (traffic_.unfinished.empty()) return;
  recall_excused();
  traffic_.excused = std::exchange(traffic_.unfinished, {});
  traffic_.excused_unlisted = std::exchange(traffic_.unlisted, 0);
  record_traffic();
}

void Connections::recall_excused() {
  if (traffic_.excused.empty()) return;
  traffic_.unlisted += std::exchange(traffic_.excused_unlisted, 0);
  const std::vector<Unfinished> later = std::exchange(traffic_.unfinished, {});
  note_unfinished(std::exchange(traffic_.excused, {}));
  note_unfinished(later);
}

void Connections::clear_traffic() {
  if (!std::exchange(traffic_, {}).is_empty()) record_traffic();
}

void Connections::record_traffic() {
  journal_.record(traffic_.is_empty() ? device::Extension{extension::kTraffic, "", ""}
                                      : as_note(extension::kTraffic, "", traffic_));
}

}  // namespace network
}  // namespace keel
