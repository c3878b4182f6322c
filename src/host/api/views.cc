#include "host/api/views.h"

#include <algorithm>
#include <cmath>

#include "control/odd_outlets.h"
#include "control/site_risks.h"
#include "host/api/backup_view.h"
#include "host/api/program_json.h"
#include "host/api/vm_view.h"
#include "protocol/devices/stream.h"

namespace keel::host {
namespace {

constexpr size_t kMaxProblems = 20;

Json name_or_null(const HostId& host) { return host ? Json(host.value) : Json(); }
Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
uint64_t to_mib(uint64_t pages) { return pages * kPageSize / MiB; }

Json follower_json(const FollowerStatus& follower) {
  return {{"host", follower.host.value},        {"member", follower.member},
          {"state", to_string(follower.state)}, {"durable", follower.durable},
          {"applied", follower.applied},        {"copy_pass", follower.copy_pass},
          {"copy_share", follower.copy_share},  {"copied_bytes", follower.copied_bytes}};
}

// Three decimals are plenty, and keep a list of thousands short.
Json usage_json(const Usage& usage) {
  const auto round = [](double figure) { return std::round(figure * 1000) / 1000; };
  return {{"requests_per_s", round(usage.requests_per_s)},
          {"mean_wait_ms", round(usage.mean_wait_ms)},
          {"longest_wait_ms", round(usage.longest_wait_ms)},
          {"cpu_share", round(usage.cpu_share)},
          {"bytes_per_s", std::round(usage.bytes_per_s)},
          {"errors_per_s", round(usage.errors_per_s)},
          {"latest_replies",
           {{"count", usage.latest.count},
            {"errors", usage.latest.errors},
            {"by_keel", usage.latest.by_keel},
            {"since_error", usage.latest.since_error}}}};
}

Json pending_json(const VmStatus& status) {
  if (!status.pending) return nullptr;
  Json all = Json::array();
  for (const PendingOutput& pending : *status.pending) {
    all.push_back({{"outlet", pending.outlet},
                   {"open_swaps", pending.open_swaps},
                   {"open_calls", pending.open_calls},
                   {"calls_in_doubt", pending.calls_in_doubt},
                   {"open_connections", pending.open_connections},
                   {"awaited", pending.awaited}});
  }
  return all;
}

// The fields that a brief listing has too.
Json guest_json(const VmStatus& status) {
  return {{"id", to_hex(status.id.value)},
          {"exit", status.exit ? Json{{"code", status.exit->code}, {"signal", status.exit->signal}} : Json()},
          {"program", status.program ? program_json(*status.program) : Json()},
          {"restarting", status.restarting.empty() ? Json() : Json(status.restarting)},
          {"restart_failure", status.restart_failure.empty() ? Json() : Json(status.restart_failure)},
          {"restart_waits", status.restart_waits},
          {"in_doubt", status.in_doubt},
          {"has_paid", status.has_paid ? Json(*status.has_paid) : Json()},
          {"ever_paid", status.ever_paid ? Json(*status.ever_paid) : Json()},
          {"undeclared_payer", status.has_paid ? Json(status.undeclared_payer) : Json()},
          {"owed_swaps", status.owed_swaps},
          {"held", status.held},
          {"open_calls", status.open_calls},
          {"calls_in_doubt", status.calls_in_doubt},
          {"oldest_call_ms", status.oldest_call ? Json(*status.oldest_call / 1ms) : Json()},
          {"pending_outputs", pending_json(status)},
          {"held_for_calls", status.held_for_calls},
          {"drill", status.drill},
          {"unstarted", status.unstarted ? Json(*status.unstarted) : Json()},
          {"backup", backup_json(status.backup)},
          {"rollout_fence", status.rollout_fence},
          {"open_requests", status.open_requests},
          {"queued_requests", status.queued_requests},
          {"stuck_requests", status.stuck_requests},
          {"concurrency", status.concurrency == 0 ? Json() : Json(status.concurrency)},
          {"places", status.places == 0 ? Json() : Json(status.places)},
          {"old_kernel", status.old_kernel ? Json(*status.old_kernel) : Json()},
          {"usage", usage_json(status.usage)}};
}

Json held_vm_json(const VmStatus& status) {
  Json replicas = Json::array();
  for (const FollowerStatus& follower : status.replicas) replicas.push_back(follower_json(follower));
  Json streams = Json::array();
  for (const auto& [outlet, issued, answered, checked, trouble] : status.streams) {
    streams.push_back({{"outlet", outlet},
                       {"stream", stream_name(status.id, outlet)},
                       {"swaps_issued", issued},
                       {"swaps_answered", answered},
                       {"checked", checked},
                       {"trouble", trouble}});
  }
  Json out{{"name", status.name},
           {"state", to_string(status.state)},
           {"reason", status.reason},
           {"generation", status.generation.value},
           {"protected", status.fully_protected},
           {"checkpoint", status.last},
           {"committed", status.committed},
           {"swaps_issued", status.swaps_issued},
           {"swaps_answered", status.swaps_answered},
           {"stream_checked", status.stream_checked},
           {"streams", std::move(streams)},
           {"replicas", std::move(replicas)}};
  out.update(guest_json(status));
  return out;
}

// With no holder to ask, each replica speaks for itself.
Json unheld_vm_json(const VmView& view) {
  VmStatus status{view.name, view.id, view.generation, VmState::paused, view.reason()};
  std::map<HostId, const ReplicaStatus*> replicas = view.replicas;
  if (view.record != nullptr) {
    for (const Member& member : view.record->members) replicas.try_emplace(member.host);
  }
  Json followers = Json::array();
  for (const auto& [host, replica] : replicas) {
    Json follower = follower_json({host, view.record == nullptr || view.record->member_on(host) != nullptr});
    if (replica != nullptr) {
      follower.update(
          {{"state", "unknown"}, {"durable", replica->last.number}, {"applied", replica->applied}});
      status.generation = std::max(status.generation, replica->promised);
      status.last = std::max(status.last, replica->last.number);
      status.committed = std::max(status.committed, replica->applied);
    }
    followers.push_back(std::move(follower));
  }
  Json out = held_vm_json(status);
  out["state"] = view.state_name();
  out["usage"] = nullptr;
  out["replicas"] = std::move(followers);
  return out;
}

void add_record_fields(Json& out, const VmRecord& record) {
  out["memory_mib"] = to_mib(record.sizes.memory_pages);
  out["disk_mib"] = to_mib(record.sizes.disk_pages);
  out["key_room_mib"] = to_mib(record.sizes.key_pages);
  out["labels"] = record.goal.labels;
  out["prefer_site"] = text_or_null(record.goal.prefer_site);
  out["network"] = record.goal.network == network::Rules{} ? Json() : rules_json(record.goal.network);
  out["goal"] = {{"hosts", names_json(record.goal.hosts)},
                 {"primary", name_or_null(record.goal.primary.value_or(HostId{}))},
                 {"run", record.goal.run}};
}

Labels labels_of(const VmView& view) {
  Labels labels = view.record != nullptr ? view.record->goal.labels : Labels{};
  if (view.status != nullptr && !view.status->rollout_base.empty())
    labels[kRolloutLabel] = view.status->rollout_base;
  return labels;
}

Json vm_json(const VmView& view, const Overview& overview) {
  Json out = view.status != nullptr ? held_vm_json(*view.status) : unheld_vm_json(view);
  out["primary"] = name_or_null(view.primary);
  out["protected"] = view.is_protected();
  out["reason"] = view.reason();
  out["awaited"] = names_json(view.awaited());
  out["memory_mib"] = out["disk_mib"] = out["key_room_mib"] = out["prefer_site"] = out["network"] =
      out["goal"] = nullptr;
  if (view.record != nullptr) add_record_fields(out, *view.record);
  out["labels"] = labels_of(view);
  for (Json& replica : out["replicas"]) {
    const HostId name{replica["host"]};
    const auto host = overview.hosts.find(name);
    replica["suspect"] = view.is_suspect(name);
    replica["out"] = view.is_out(name);
    replica["rack"] = host == overview.hosts.end() ? "" : host->second.rack;
    replica["site"] = text_or_null(host == overview.hosts.end() ? "" : host->second.site);
  }
  return out;
}

std::string why_unprotected(const VmView& view) {
  std::vector<std::string> causes;
  if (!view.shared_rack.empty()) causes.push_back("two replicas are on rack " + view.shared_rack);
  for (const FollowerStatus& replica : view.status->replicas) {
    if (replica.state == ReplicaState::current) continue;
    causes.push_back(fmt::format("{} is {}{}", replica.host, to_string(replica.state),
                                 view.is_suspect(replica.host) ? " and suspect" : ""));
  }
  if (causes.empty()) causes.emplace_back("its members are changing");
  return fmt::format("not protected: {}", fmt::join(causes, ", "));
}

// Empty once a service has given enough good replies in a row.
std::string recent_errors(const VmView& view) {
  constexpr uint32_t kEnough = 100;
  const LatestReplies latest = view.status != nullptr ? view.status->usage.latest : LatestReplies{};
  return latest.errors > 0 && latest.since_error < kEnough ? to_string(latest) : "";
}

std::string concern(const VmView& view) {
  std::string reason = view.reason();
  if (reason.empty() && !view.is_protected()) reason = why_unprotected(view);
  std::vector<std::string> parts{reason, recent_errors(view), backup_concern(view)};
  if (view.status != nullptr && view.status->owed_swaps > 0 && !view.status->held) {
    parts.push_back(
        fmt::format("an earlier program may not have had the outcomes of {} swaps; see `keel vm swaps`",
                    view.status->owed_swaps));
  }
  if (view.status != nullptr && view.status->calls_in_doubt > 0)
    parts.push_back(fmt::format("calls in doubt: {}; see `keel vm calls`", view.status->calls_in_doubt));
  if (view.status != nullptr && view.status->keys_full)
    parts.emplace_back(
        "its room for idempotency keys is full, and refuses requests; see `keel vm grow --key-room`");
  std::erase(parts, "");
  return fmt::to_string(fmt::join(parts, "; "));
}

// Lower is worse; nothing for a VM that needs no attention.
std::optional<int> problem_rank(const VmView& view) {
  if (view.state() == VmState::halted) return 0;
  if (view.state() == VmState::paused || !view.state()) return 1;
  if (view.state() == VmState::starting || view.status->held) return 2;
  if (view.status->held_for_calls) return 2;
  if (output_waits(*view.status) || view.status->calls_in_doubt > 0 || view.status->keys_full) return 3;
  if (view.status->exit && *view.status->exit != GuestExit{}) return 4;
  if (view.status->usage.latest.failing() || has_debts_to_settle(*view.status)) return 4;
  if (!view.is_protected() || !backup_concern(view).empty()) return 5;
  return recent_errors(view).empty() && view.status->owed_swaps == 0 ? std::nullopt : std::optional(6);
}

Json problems_json(const std::vector<VmView>& views) {
  std::multimap<int, const VmView*> ranked;
  for (const VmView& view : views) {
    if (const auto rank = problem_rank(view)) ranked.emplace(*rank, &view);
  }
  Json problems = Json::array();
  for (const auto& [rank, view] : ranked) {
    if (problems.size() == kMaxProblems) break;
    problems.push_back({{"vm", view->name}, {"state", view->state_name()}, {"reason", concern(*view)}});
  }
  return problems;
}

Json undeclared_payers_json(const std::vector<VmView>& views) {
  Json names = Json::array();
  for (const VmView& view : views) {
    if (view.status != nullptr && view.status->undeclared_payer) names.push_back(view.name);
  }
  return names;
}

Json calls_json(const std::vector<VmView>& views) {
  const VmView* oldest = nullptr;
  uint64_t in_doubt = 0;
  for (const VmView& view : views) {
    if (view.status == nullptr || view.status->drill) continue;
    in_doubt += view.status->calls_in_doubt;
    if (view.status->oldest_call > (oldest != nullptr ? oldest->status->oldest_call : std::nullopt))
      oldest = &view;
  }
  if (oldest == nullptr) return {{"in_doubt", in_doubt}, {"oldest_vm", nullptr}, {"oldest_ms", nullptr}};
  return {
      {"in_doubt", in_doubt}, {"oldest_vm", oldest->name}, {"oldest_ms", *oldest->status->oldest_call / 1ms}};
}

Json lease_store_json(const Overview& overview) {
  Json members = Json::array();
  std::optional<std::string> error = overview.lease_store_error;
  for (const EtcdMember& member : overview.lease_members) {
    // Such a store still answers reads.
    if (member.alarmed && !error) error = "it refuses writes: " + member.problem;
    members.push_back({{"address", to_string(member.address)},
                       {"answers", member.answers},
                       {"leader", member.leader},
                       {"problem", member.problem}});
  }
  return {{"ok", !error},
          {"error", error ? Json(*error) : Json()},
          {"needs_rebuild", overview.needs_rebuild},
          {"members", std::move(members)}};
}

// A host with a full disk still votes, but it is why its replicas are behind.
std::string trouble_of(const HostReport& report) {
  return report.trouble.empty() && report.disk_is_full() ? "its disk is full" : report.complaint();
}

Json versions_json(const Overview& overview) {
  std::set<Version> versions;
  for (const auto& [name, record] : overview.hosts) versions.insert(record.version);
  return {{"level", overview.level ? Json(*overview.level) : Json()}, {"hosts", versions}};
}

Json sites_json(const Overview& overview) {
  std::set<HostId> down;
  std::set<HostId> unfit;
  for (const auto& [name, record] : overview.hosts) {
    const auto report = overview.reports.find(name);
    if (report == overview.reports.end()) {
      down.insert(name);
    } else if (!report->second.complaint().empty()) {
      unfit.insert(name);
    }
  }
  std::vector<LeaseMemberPlace> members;
  members.reserve(overview.lease_member_sites.size());
  for (const std::string& site : overview.lease_member_sites)
    members.push_back({site, overview.lease_members.at(members.size()).answers});
  SiteRisks risks = assess_sites(overview.hosts, down, unfit, overview.records, members);
  if (overview.lease_store_error) risks.warnings.emplace_back("the VMs' records cannot be read");
  Json list = Json::array();
  for (const SiteRisk& site : risks.sites) {
    const std::optional<bool>& stops = site.would_stop_lease_store;
    list.push_back({{"name", site.name},
                    {"lost", site.lost},
                    {"hosts", site.hosts},
                    {"hosts_up", site.hosts_up},
                    {"primaries", overview.lease_store_error ? Json() : Json(site.primaries)},
                    {"lease_members", stops ? Json(site.lease_members) : Json()},
                    {"would_pause", overview.lease_store_error ? Json() : Json(site.would_pause.size())},
                    {"would_stop_lease_store", stops ? Json(*stops) : Json()}});
  }
  return {{"ok", risks.warnings.empty()}, {"warnings", risks.warnings}, {"list", std::move(list)}};
}

Json outlets_json(const Overview& overview) {
  std::map<HostId, OutletDigests> hosts;
  for (const auto& [name, report] : overview.reports) {
    if (!report.outlet_digests.empty()) hosts[name] = report.outlet_digests;
  }
  const OutletDigests usual = usual_outlets(hosts);
  Json out{{"usual", Json::object()}, {"usual_transports", Json::object()}, {"odd", Json::array()}};
  for (const auto& [outlet, digest, transport] : usual) {
    out["usual"][outlet] = to_hex(digest);
    if (transport != 0) out["usual_transports"][outlet] = to_hex(transport);
  }
  for (const auto& [name, own] : hosts) {
    if (const std::string what = differences(own, usual); !what.empty())
      out["odd"].push_back({{"host", name.value}, {"what", what}});
  }
  return out;
}

Json host_summary_json(const Overview& overview) {
  Json down = Json::array();
  Json lost = Json::array();
  Json troubled = Json::array();
  Json inactive = Json::array();
  for (const auto& [name, record] : overview.hosts) {
    const auto report = overview.reports.find(name);
    if (report == overview.reports.end()) {
      down.push_back(name.value);
      if (overview.lost.contains(name)) lost.push_back(name.value);
    } else if (!trouble_of(report->second).empty()) {
      troubled.push_back({{"host", name.value}, {"trouble", trouble_of(report->second)}});
    }
    if (record.mode != HostMode::active)
      inactive.push_back({{"host", name.value}, {"mode", to_string(record.mode)}});
  }
  return {{"total", overview.hosts.size()},
          {"up", overview.hosts.size() - down.size()},
          {"down", down},
          {"lost", lost},
          {"troubled", troubled},
          {"inactive", inactive}};
}

}  // namespace

Json vms_json(const Overview& overview) {
  Json all = Json::array();
  for (const VmView& view : view_vms(overview)) all.push_back(vm_json(view, overview));
  return all;
}

std::string vms_text(const Overview& overview) {
  std::vector<std::string> each;
  for (const VmView& view : view_vms(overview)) each.push_back(to_text(vm_json(view, overview)));
  return fmt::format("[{}]", fmt::join(each, ",\n"));
}

Json brief_vms_json(const Overview& overview) {
  Json all = Json::array();
  for (const VmView& view : view_vms(overview)) {
    std::vector<HostId> replicas;
    if (view.record != nullptr) {
      for (const Member& member : view.record->members) replicas.push_back(member.host);
    } else {
      for (const auto& [host, replica] : view.replicas) replicas.push_back(host);
    }
    const auto those = [&](auto is) {
      std::vector<HostId> hosts;
      std::ranges::copy_if(replicas, std::back_inserter(hosts), std::bind_front(is, &view));
      return names_json(hosts);
    };
    all.push_back({{"name", view.name},
                   {"state", view.state_name()},
                   {"reason", concern(view)},
                   {"primary", name_or_null(view.primary)},
                   {"generation", view.generation.value},
                   {"protected", view.is_protected()},
                   {"replicas", names_json(replicas)},
                   {"suspects", those(&VmView::is_suspect)},
                   {"out", those(&VmView::is_out)},
                   {"labels", labels_of(view)}});
    all.back().update(view.status != nullptr ? guest_json(*view.status) : guest_json({.id = view.id}));
    if (view.status == nullptr) all.back()["usage"] = nullptr;
  }
  return all;
}

Json hosts_json(const Overview& overview) {
  struct Load {
    size_t primaries = 0, replicas = 0;
    uint64_t memory_pages = 0, disk_pages = 0;
  };
  std::map<HostId, Load> loads;
  for (const VmView& view : view_vms(overview)) {
    ++loads[view.primary].primaries;
    if (view.record == nullptr) {
      for (const auto& [host, replica] : view.replicas) ++loads[host].replicas;
      continue;
    }
    const ImageSizes& sizes = view.record->sizes;
    loads[view.primary].memory_pages += sizes.memory_pages;
    for (const HostId& host : view.record->hosts()) {
      ++loads[host].replicas;
      loads[host].disk_pages += uint64_t{sizes.memory_pages} + sizes.disk_pages + sizes.key_pages;
    }
  }
  Json all = Json::array();
  for (const auto& [name, record] : overview.hosts) {
    const auto report = overview.reports.find(name);
    const bool up = report != overview.reports.end();
    const Load& load = loads[name];
    all.push_back(host_record_json(record));
    all.back().update({{"up", up},
                       {"lost", !up && overview.lost.contains(name)},
                       {"trouble", up ? trouble_of(report->second) : ""},
                       {"leaving", up && report->second.leaving},
                       {"primaries", load.primaries},
                       {"replicas", load.replicas},
                       {"memory_used_mib", to_mib(load.memory_pages)},
                       {"disk_used_mib", to_mib(load.disk_pages)}});
  }
  return all;
}

Json status_json(const Overview& overview) {
  const std::vector<VmView> views = view_vms(overview);
  Json vms{{"total", views.size()}, {"protected", std::ranges::count_if(views, &VmView::is_protected)}};
  for (const VmState state : kVmStates)
    vms[to_string(state)] = std::ranges::count(views, state, &VmView::state);
  vms["unknown"] = std::ranges::count_if(views, [](const VmView& view) { return !view.state(); });
  vms["failing"] = std::ranges::count_if(views, [](const VmView& view) {
    return view.status != nullptr && view.status->usage.latest.failing();
  });
  return {{"answered_by", overview.answered_by.value},
          {"lease_store", lease_store_json(overview)},
          {"controller", name_or_null(overview.controller)},
          {"hosts", host_summary_json(overview)},
          {"outlets", outlets_json(overview)},
          {"sites", sites_json(overview)},
          {"backups", backups_json(views)},
          {"versions", versions_json(overview)},
          {"vms", std::move(vms)},
          {"calls", calls_json(views)},
          {"unexplained", unexplained_json(overview)},
          {"undeclared_payers", undeclared_payers_json(views)},
          {"problems", problems_json(views)}};
}

Json rules_json(const network::Rules& rules) {
  Json out{{"address", rules.address == 0 ? Json() : Json(network::to_text(rules.address))},
           {"listen", Json::array()},
           {"connect", Json::array()}};
  for (const network::ListenRule& rule : rules.listen) out["listen"].push_back(network::to_text(rule));
  for (const network::ConnectRule& rule : rules.connect) out["connect"].push_back(network::to_text(rule));
  return out;
}

Json record_json(const VmRecord& record) {
  Json out{{"name", record.name},
           {"id", to_hex(record.id.value)},
           {"primary", record.holder.value},
           {"generation", record.generation.value}};
  add_record_fields(out, record);
  return out;
}

Json host_record_json(const HostRecord& record) {
  return {{"name", record.name.value},           {"rack", record.rack},
          {"api_address", record.api_address},   {"peer_address", record.peer_address},
          {"mode", to_string(record.mode)},      {"memory_mib", record.memory_bytes / MiB},
          {"disk_mib", record.disk_bytes / MiB}, {"wire_version", record.version},
          {"site", text_or_null(record.site)}};
}

Json report_json(const HostId& host, const HostReport& report) {
  Json vms = Json::array();
  Json replicas = Json::array();
  for (const VmStatus& status : report.vms) vms.push_back(held_vm_json(status));
  for (const ReplicaStatus& replica : report.replicas) replicas.push_back(replica_json(replica));
  return {{"host", host.value},        {"trouble", report.trouble},
          {"leaving", report.leaving}, {"free_disk_bytes", report.free_disk_bytes},
          {"vms", std::move(vms)},     {"replicas", std::move(replicas)}};
}

Json replica_json(const ReplicaStatus& replica) {
  return {{"vm", replica.name},
          {"vm_id", to_hex(replica.vm.value)},
          {"id", to_hex(replica.id.value)},
          {"promised", replica.promised.value},
          {"stamp", replica.stamp.value},
          {"last", {{"generation", replica.last.generation.value}, {"number", replica.last.number}}},
          {"applied", replica.applied},
          {"copying", replica.copying},
          {"suspect", replica.suspect},
          {"awaited", names_json(replica.awaited)},
          {"waiting", replica.waiting}};
}

Json replica_set_json(const ReplicaSet& vm) {
  Json hosts = Json::array();
  for (const Member& replica : vm.replicas) hosts.push_back(replica.host.value);
  return {{"vm", vm.name},
          {"id", to_hex(vm.id.value)},
          {"hosts", std::move(hosts)},
          {"checkpoint", vm.checkpoint},
          {"running_on", name_or_null(vm.running_on)}};
}

Json unexplained_json(const Overview& overview) {
  Json all = Json::array();
  for (const ReplicaSet& vm : overview.unexplained) all.push_back(replica_set_json(vm));
  return all;
}

Json names_json(const std::vector<HostId>& hosts) {
  Json names = Json::array();
  for (const HostId& host : hosts) names.push_back(host.value);
  return names;
}

}  // namespace keel::host
