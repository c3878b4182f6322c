#include "bench/connections.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "os/descriptor.h"

namespace keel::bench {
namespace {

// For the requests that wait out a failover, and those that follow them. Opening these only then would cost a
// large fleet several cores for handshakes, just when it has least to spare.
constexpr size_t kKeptForFailovers = 7;

// A cluster that falls behind has ever more requests in flight. The rest of the bench needs descriptors too,
// to heal faults and to report, so the generator leaves it half.
bool descriptors_to_spare() {
  rlimit limit{};
  const Descriptor lowest_free(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  if (!lowest_free) return errno != EMFILE;
  return getrlimit(RLIMIT_NOFILE, &limit) != 0 || std::cmp_less(*lowest_free, limit.rlim_cur / 2);
}

HttpClientOptions pool_options(size_t kept_open) {
  return {.spare_connections = 1,
          .least_connections = kept_open,
          .max_connections = 4096,
          .may_grow = descriptors_to_spare,
          .max_waiting = 1 << 20};
}

}  // namespace

Connections::Host::Host(const Executor& executor, const Tls& tls, Address address, size_t kept_open)
    : address(std::move(address)), http(executor, tls, pool_options(kept_open + kKeptForFailovers)) {}

Connections::Connections(const Executor& executor, const Tls& tls, const Profile& profile,
                         std::map<std::string, size_t> expected) {
  for (const auto& [name, address] : profile.hosts) {
    hosts_.try_emplace(name.value, executor, tls, address, 1 + expected[name.value]);
  }
}

void Connections::warm() {
  for (auto& [name, host] : hosts_) host.http.warm(host.address);
}

Connections::CallId Connections::send(const std::string& host, HttpCall call, Callback<HttpResponse> done) {
  Host& to = hosts_.at(host);
  return to.http.send(to.address, std::move(call), std::move(done));
}

}  // namespace keel::bench
