#include "bench/connections.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "os/descriptor.h"

namespace keel::bench {
namespace {

// The VMs of a host share its streams. Each leaves some free, so that one that is flooded or paused holds up
// no other.
constexpr size_t kOpenPerFree = 8;
constexpr size_t kAlwaysOpen = 8;
constexpr Duration kBetweenDials = 100ms;  // To a host that is down.

// A cluster that falls behind has ever more requests in flight, and in HTTP/1.1 each needs a connection.
// The rest of the bench needs descriptors too,
// to heal faults and to report, so the generator leaves it half.
bool descriptors_to_spare() {
  rlimit limit{};
  const Descriptor lowest_free(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  if (!lowest_free) return errno != EMFILE;
  return getrlimit(RLIMIT_NOFILE, &limit) != 0 || std::cmp_less(*lowest_free, limit.rlim_cur / 2);
}

}  // namespace

Connections::Host::Host(const Executor& executor, const Tls& tls, Address address, bool http2)
    : address(std::move(address)),
      http(executor, tls,
           {.http2 = http2,
            .max_connections = 4096,
            .may_grow = descriptors_to_spare,
            .max_waiting = 1 << 20,
            .rest_after_failure = kBetweenDials}) {}

Connections::Connections(const Executor& executor, const Tls& tls, const Profile& profile, bool http2) {
  for (const auto& [name, address] : profile.hosts)
    hosts_.try_emplace(name.value, executor, tls, address, http2);
}

bool Connections::has_credit(const std::string& host, size_t open, Door door) {
  if (open < kAlwaysOpen) return true;
  Host& to = hosts_.at(host);
  const std::optional<size_t> free = to.http.credit(to.at(door));
  return !free || open < kOpenPerFree * *free;
}

void Connections::warm(Door door) {
  for (auto& [name, host] : hosts_) host.http.warm(host.at(door));
}

Connections::CallId Connections::send(const std::string& host, HttpCall call, Callback<HttpResponse> done,
                                      Door door) {
  Host& to = hosts_.at(host);
  return to.http.send(to.at(door), std::move(call), std::move(done));
}

}  // namespace keel::bench
