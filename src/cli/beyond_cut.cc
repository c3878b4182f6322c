#include "cli/beyond_cut.h"

#include <boost/asio/io_context.hpp>
#include <set>

#include "client/errors.h"

namespace keel::cli {
namespace {

constexpr Duration kPatience = 500ms;  // Dead hosts make the command wait for all of it.

bool lacks_primary(const Json& vm) { return vm.at("state") == "paused" || vm.at("state") == "unknown"; }

// By id, since a deleted VM may still run beyond the cut. Only a VM that runs has shown that its host holds
// the lease.
std::map<std::string, Json> running_on(const Cli& cli, const ApiClient& api,
                                       const std::set<std::string>& hosts) {
  std::map<std::string, Json> running;
  const Result<Profile> profile = load_profile(cli.profile_option());
  if (!profile) return running;
  boost::asio::io_context context(1);
  const auto busy = boost::asio::make_work_guard(context);
  HttpClient http(context.get_executor(), api.tls(), {.spare_connections = 0});
  size_t open = 0;
  const auto take = [&](Result<HttpResponse> answer) {
    --open;
    const Result<Json> report = std::move(answer).and_then(check_response).and_then(body_json);
    if (!report) return;
    for (Json vm : report->at("vms")) {
      vm["reason"] = fmt::format("its primary {} is cut from some hosts", report->value("host", ""));
      if (vm.at("state") == "running") running[vm.at("id")] = vm;
    }
  };
  for (const auto& [host, address] : profile->hosts) {
    if (!hosts.contains(host.value)) continue;
    ++open;
    http.send(address, {.target = "/v1/hosts/-/report", .timeout = kPatience}, take);
  }
  while (open > 0) context.run_one();
  return running;
}

}  // namespace

void correct_listing(const Cli& cli, const ApiClient& api, Json& listing) {
  std::set<std::string> primaries;
  for (const Json& vm : listing.at("vms")) {
    if (lacks_primary(vm) && vm.at("primary").is_string()) primaries.insert(vm.value("primary", ""));
  }
  if (primaries.empty()) return;
  const std::map<std::string, Json> running = running_on(cli, api, primaries);
  for (Json& vm : listing.at("vms")) {
    const auto found = running.find(vm.value("id", ""));
    if (found == running.end() || !lacks_primary(vm)) continue;
    for (const auto& [field, value] : found->second.items()) {
      if (vm.contains(field) && field != "replicas")
        vm[field] = value;  // A report has those in another form.
    }
  }
}

void correct_status(const Cli& cli, ApiClient& api, Json& status) {
  Json& counts = status.at("vms");
  if (counts.at("paused") == 0 && counts.at("unknown") == 0) return;
  const std::map<std::string, Json> running = running_on(cli, api, status.at("hosts").at("down"));
  if (running.empty()) return;
  const Result<Json> listing = api.get("/v1/vms?brief=true");  // The status has no ids.
  if (!listing) return;
  Json& problems = status.at("problems");
  for (const Json& vm : listing->at("vms")) {
    const auto found = running.find(vm.value("id", ""));
    if (found == running.end()) continue;
    const auto problem = std::find_if(problems.begin(), problems.end(),
                                      [&](const Json& one) { return one.at("vm") == vm.at("name"); });
    const Json& counted = problem != problems.end() ? *problem : vm;  // Only the first problems are listed.
    const std::string state = counted.at("state");
    if (!lacks_primary(counted) || counts.at(state) == 0) continue;
    counts[state] = counts.value(state, 0) - 1;
    counts["running"] = counts.value("running", 0) + 1;
    if (problem != problems.end())
      problem->update({{"state", "running"}, {"reason", found->second.at("reason")}});
  }
}

}  // namespace keel::cli
