#include "protocol/records/record.h"

#include <algorithm>
#include <utility>

#include "protocol/limits.h"
#include "protocol/records/stored_json.h"

namespace keel {
namespace {

using stored_json::json;
using stored_json::take;
using stored_json::take_or;

constexpr int kFormat = 1;

// Members change places, so their unknown fields are kept under this name.
std::string seat_of(const Member& member) { return to_hex(member.replica.value) + member.host.value; }

Spare take_spare(json in) { return {{take(in, "for")}, {take(in, "host")}}; }
json spare_json(const Spare& spare) { return {{"for", spare.seat.value}, {"host", spare.host.value}}; }

Goal take_goal(json& in) {
  Goal goal{.run = take(in, "run"), .deleted = take(in, "deleted")};
  for (const json& host : take(in, "hosts")) goal.hosts.push_back({host});
  if (in.contains("primary")) goal.primary = HostId{take(in, "primary")};
  if (in.contains("stopover")) goal.stopover = HostId{take(in, "stopover")};
  for (const json& spare : take_or(in, "spares", {})) goal.spares.push_back(take_spare(spare));
  if (in.contains("stand_in")) goal.stand_in = take_spare(take(in, "stand_in"));
  goal.labels = take_or(in, "labels", json::object()).get<Labels>();
  goal.prefer_site = take_or(in, "prefer_site", "");
  goal.fault = take_or(in, "fault", "");
  goal.replaced_by = take_or(in, "replaced_by", "");
  for (const json& vm : take_or(in, "originals", {})) goal.originals.push_back({from_hex(vm)});
  if (in.contains("network")) {
    Result<network::Rules> rules = network::decode_rules(take(in, "network").dump());
    if (!rules) throw std::invalid_argument(rules.error().message);
    goal.network = std::move(*rules);
  }
  return goal;
}

VmRecord take_record(json& in) {
  VmRecord record{.name = take(in, "name"),
                  .id = {from_hex(take(in, "id"))},
                  .sizes = {take(in, "memory_pages"), take(in, "disk_pages"), take_or(in, "key_pages", 0)},
                  .generation = {take(in, "generation")},
                  .holder = {take(in, "holder")},
                  .holder_life = {from_hex(take(in, "holder_boot"))},
                  .goal = take_goal(in.at("goal")),
                  .fingerprint = from_hex(take(in, "fingerprint")),
                  .forced = {take(in, "forced")},
                  .doubted = {take(in, "doubted")},
                  .roster = take_or(in, "roster", 0)};
  record.name_reused = take_or(in, "name_reused", false);
  record.committed = {{take_or(in, "committed_in", 0)}, take_or(in, "committed", 0)};
  if (in.at("goal").empty()) in.erase("goal");
  for (json& member : take(in, "members")) {
    record.members.push_back(
        {{take(member, "host")}, {from_hex(take(member, "replica"))}, take_or(member, "out", false)});
    if (!member.empty()) in["members"][seat_of(record.members.back())] = std::move(member);
  }
  for (const json& vm : take_or(in, "buried", {})) record.buried.push_back({from_hex(vm)});
  return record;
}

}  // namespace

void Goal::set_hosts(std::vector<HostId> wanted) {
  if (!std::ranges::is_permutation(hosts, wanted)) {
    spares.clear();
    stand_in.reset();
  }
  hosts = std::move(wanted);
}

void Goal::set_running(bool wanted) {
  run = wanted;
  if (wanted) fault.clear();
}

void Goal::keep_stand_in() {
  std::vector<HostId> wanted = hosts;
  std::ranges::replace(wanted, stand_in->seat, stand_in->host);
  set_hosts(std::move(wanted));
}

void Goal::add_originals(const std::vector<VmId>& more) {
  for (const VmId vm : more) {
    if (std::ranges::count(originals, vm) == 0) originals.push_back(vm);
  }
}

Result<> check_labels(const Labels& labels) {
  if (labels.size() - labels.count(kRolloutLabel) > limits::kLabels)
    return fail(Errc::too_large, "a VM has at most {} labels", limits::kLabels);
  if (labels.contains("name"))
    return fail(Errc::invalid, "no label may be called name, which in a selector means the VM's");
  for (const auto& [key, value] : labels) {
    if (!limits::valid_name(key) || !limits::valid_name(value))
      return fail(Errc::invalid, "a label's key and value are each {}", limits::kNameRule);
  }
  return {};
}

const Member* VmRecord::member_on(const HostId& host) const {
  const auto found = std::ranges::find(members, host, &Member::host);
  return found == members.end() ? nullptr : &*found;
}

bool VmRecord::has_member(const HostId& host, ReplicaId replica) const {
  const Member* member = member_on(host);
  return member != nullptr && member->replica == replica;
}

bool VmRecord::stand_in_has_seat_of(const HostId& host) const {
  return goal.stand_in && goal.stand_in->seat == host && member_on(goal.stand_in->host) != nullptr;
}

bool VmRecord::shows_deleted(VmId vm) const {
  return vm == id ? goal.deleted : std::ranges::count(buried, vm) > 0;
}

// A guest first runs once it has three members, and only a forced recovery leaves it with fewer.
bool VmRecord::has_used_name() const { return name_reused || forced || members.size() >= kReplicas; }

bool VmRecord::follows(const VmRecord& other) const {
  return id == other.id ? std::tie(generation, revision) > std::tie(other.generation, other.revision)
                        : shows_deleted(other.id);
}

std::vector<VmId> VmRecord::buried_after_it() const {
  std::vector<VmId> all = buried;
  if (id) all.push_back(id);
  if (all.size() > kMostBuried) all.erase(all.begin());
  return all;
}

std::vector<HostId> VmRecord::hosts() const {
  std::vector<HostId> all = goal.hosts;
  all.push_back(holder);
  if (goal.stand_in) all.push_back(goal.stand_in->host);
  for (const Member& member : members) all.push_back(member.host);
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

bool VmRecord::involves(const HostId& host) const {
  return holder == host || member_on(host) != nullptr || std::ranges::count(goal.hosts, host) > 0 ||
         (goal.stand_in && goal.stand_in->host == host);
}

// The generation gives the upper bits, so that a rebuilt record need not know the last roster.
void VmRecord::raise_roster() { roster = std::max(roster, generation.value << 20) + 1; }

VmRecord VmRecord::claimed_by(const HostId& host, Life life, Generation known) const {
  VmRecord next = *this;
  next.generation = {std::max(generation, known).value + 1};
  next.holder = host;
  next.holder_life = life;
  if (std::exchange(next.goal.stopover, std::nullopt) != host) next.goal.primary.reset();
  if (goal.stand_in && goal.stand_in->host == host) next.goal.keep_stand_in();
  if (next.goal.primary && std::ranges::count(next.goal.hosts, *next.goal.primary) == 0)
    next.goal.primary.reset();
  return next;
}

std::string host_list(const std::vector<Member>& members) {
  std::string list;
  for (const Member& member : members) list += (list.empty() ? "" : ",") + member.host.value;
  return list;
}

std::string vm_key(std::string_view name) { return std::string(kVmKeyPrefix).append(name); }

std::string stream_name(VmId id) { return to_hex(id.value); }

std::string encode_record(const VmRecord& record) {
  json unknown = stored_json::from_unknown(record.unknown);
  json of_members = take_or(unknown, "members", json::object());
  json members = json::array();
  for (const Member& member : record.members) {
    members.push_back({{"host", member.host.value}, {"replica", to_hex(member.replica.value)}});
    if (member.out) members.back()["out"] = true;
    if (!of_members.empty()) members.back().update(of_members.value(seat_of(member), json::object()));
  }
  json buried = json::array();
  for (const VmId vm : record.buried) buried.push_back(to_hex(vm.value));
  json goal{{"hosts", json::array()}, {"run", record.goal.run}, {"deleted", record.goal.deleted}};
  for (const HostId& host : record.goal.hosts) goal["hosts"].push_back(host.value);
  if (record.goal.primary) goal["primary"] = record.goal.primary->value;
  if (record.goal.stopover) goal["stopover"] = record.goal.stopover->value;
  for (const Spare& spare : record.goal.spares) goal["spares"].push_back(spare_json(spare));
  if (record.goal.stand_in) goal["stand_in"] = spare_json(*record.goal.stand_in);
  if (!record.goal.labels.empty()) goal["labels"] = record.goal.labels;
  if (!record.goal.prefer_site.empty()) goal["prefer_site"] = record.goal.prefer_site;
  if (!record.goal.fault.empty()) goal["fault"] = record.goal.fault;
  if (!record.goal.replaced_by.empty()) goal["replaced_by"] = record.goal.replaced_by;
  for (const VmId vm : record.goal.originals) goal["originals"].push_back(to_hex(vm.value));
  if (record.goal.network != network::Rules{})
    goal["network"] = json::parse(network::encode_rules(record.goal.network));
  json known{{"format", kFormat},
             {"name", record.name},
             {"id", to_hex(record.id.value)},
             {"memory_pages", record.sizes.memory_pages},
             {"disk_pages", record.sizes.disk_pages},
             {"generation", record.generation.value},
             {"holder", record.holder.value},
             {"holder_boot", to_hex(record.holder_life.value)},
             {"members", std::move(members)},
             {"goal", std::move(goal)},
             {"fingerprint", to_hex(record.fingerprint)},
             {"forced", record.forced.value},
             {"doubted", record.doubted.value},
             {"buried", std::move(buried)}};
  if (record.sizes.key_pages != 0) known["key_pages"] = record.sizes.key_pages;
  if (record.name_reused) known["name_reused"] = true;
  if (record.committed.number != 0) {
    known["committed"] = record.committed.number;
    known["committed_in"] = record.committed.generation.value;
  }
  if (record.roster != 0) known["roster"] = record.roster;
  return stored_json::join(known, std::move(unknown));
}

Result<VmRecord> decode_record(const Entry& entry) {
  if (entry.revision == 0) {
    return fail(Errc::not_found, "there is no VM named {}", entry.key.substr(entry.key.rfind('/') + 1));
  }
  return parse_record(entry.value, entry.revision).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{} {}", entry.key, error.message)};
  });
}

Result<VmRecord> parse_record(std::string_view text, Revision revision) {
  try {
    json in = stored_json::parse(text);
    if (const json format = take(in, "format"); format != kFormat)
      return fail(Errc::corrupt, "has format {}, which this version cannot read", format.dump());
    VmRecord record = take_record(in);
    record.revision = revision;
    record.unknown = stored_json::to_unknown(in);
    return record;
  } catch (const std::exception& error) {
    return fail(Errc::corrupt, "is not a VM record: {}", error.what());
  }
}

std::string encode_floor(Generation floor) {
  return json{{"format", kFormat}, {"generation", floor.value}}.dump();
}

Result<Generation> decode_floor(const Entry& entry) {
  if (entry.revision == 0) return Generation{};
  json in = json::parse(entry.value, nullptr, false);
  if (!in.is_object() || in["format"] != kFormat || !in["generation"].is_number_unsigned())
    return fail(Errc::corrupt, "{} cannot be read", entry.key);
  return Generation{in["generation"]};
}

}  // namespace keel
