// The cluster that a run uses: one that it starts on this machine, or one that is running elsewhere.
#pragma once

#include <functional>

#include "bank/client.h"
#include "bench/history.h"
#include "client/client.h"
#include "cluster/local_cluster.h"

namespace keel::bench {

// Constant once made, and safe from any thread.
struct Site {
  std::unique_ptr<cluster::LocalCluster> local;  // Null for a cluster elsewhere.
  Profile profile;                               // With every host.
  Tls tls;
  std::unique_ptr<bank::Client> bank;
  std::map<std::string, std::string> racks;  // Of each host, with its site in front.
  std::map<std::string, std::string> sites;
  Names lease_members;

  static Result<Site> start(const Workload& workload, cluster::LocalOptions where);
  static Result<Site> join(const std::filesystem::path& profile, const std::string& bank_address);

  Names hosts() const;
  // A client for one thread. Different `turn`s prefer different hosts.
  ApiClient api(size_t turn = 0) const;

  // Calls `work(api, index)` for each index below `count`, on several threads. The first failure ends it.
  Result<> in_parallel(size_t count, const std::function<Result<>(ApiClient&, size_t)>& work) const;
};

// Turns an answer that lacks a documented field, or a lack of threads or descriptors, into an error, so that
// the run still cleans up.
template <class Work>
auto catch_failures(const Work& work) -> decltype(work()) {
  try {
    return work();
  } catch (const Json::exception& error) {
    return fail(Errc::io, "a host gave an answer that the bench does not understand: {}", error.what());
  } catch (const std::runtime_error& error) {
    return fail(Errc::io, "the bench cannot go on: {}", error.what());
  }
}

// One line of progress, on stderr.
void progress(std::string_view line);

}  // namespace keel::bench
