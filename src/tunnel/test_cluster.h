// Hosts with one VM, for tests. Their TLS, tunnels, edges and network device are the real ones, on a thread
// of their own. The log is not: a checkpoint commits after a delay.
#pragma once

#include <future>

#include "net/io_thread.h"
#include "net/tcp.h"
#include "net/test_support.h"
#include "protocol/network/test_holder.h"
#include "tunnel/server.h"
#include "tunnel/test_guest.h"
#include "tunnel/tun_device.h"

namespace keel::tunnel::test {

// Runs the function on the executor's thread, and waits for it.
template <class Function>
auto run_on(const Executor& executor, Function function) {
  const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  run_soon(executor, [task] { (*task)(); });
  return result.get();
}

// Its functions are for any thread but its own.
class Cluster {
 public:
  static constexpr size_t kHosts = 3;
  static constexpr const char* kVm = "payer";

  struct Options {
    network::Rules rules;
    size_t mtu = 1500;  // The guest's.
    Duration commit = 200us;
    std::string tun;  // The first host's device, if it has one.
  };

  Cluster(const keel::test::Authority& authority, Options options);
  ~Cluster();

  const std::vector<Address>& addresses() const { return addresses_; }
  std::optional<size_t> host_with_tunnel();

  // A host that is killed closes its connections, and refuses new ones. A frozen one answers nothing.
  void kill(size_t host);
  void freeze(size_t host);
  void cut_off(size_t host);  // From the primary, but not from commands.
  void revive(size_t host);   // With no memory of its past.
  // Another host becomes the primary. All that was on its way to or from the guest is lost.
  void fail_over(Duration outage);
  void replace_vm();
  void set_rules(const network::Rules& rules);
  void revoke(const std::string& holder);

  template <class Function>
  auto with_guest(Function function) {
    return run_on(executor_, [&] {
      run_guest_soon();
      return function(*guest_);
    });
  }
  size_t open_connections();  // In the device's table.

 private:
  struct Visitor;
  struct Host {
    std::optional<network::Edge> edge;
    std::optional<Server> server;
    std::optional<TunDevice> tun;
    std::map<const Visitor*, std::shared_ptr<Visitor>> visitors;
    std::unique_ptr<Listener> listener;
    bool is_frozen = false;
    bool is_cut_off = false;
    std::vector<Descriptor> unanswered;  // While it is frozen.
  };

  static HostId id_of(size_t host) { return HostId{std::to_string(host)}; }
  void start_host(size_t index);
  void greet(size_t index, std::unique_ptr<Socket> socket);
  void read_request(Host& host, Visitor& visitor);
  void start_primary(Journal journal);
  void to_edge(size_t host, std::function<void(network::Edge&)> message);
  void to_device(const HostId& primary, std::function<void(network::Device&)> message);
  void run_guest_soon();
  void run_guest();
  void tick();

  IoThread thread_{"test-cluster"};
  const Executor executor_ = thread_.executor();
  const Tls tls_;
  Options options_;
  std::vector<Address> addresses_{kHosts, Address{"127.0.0.1"}};
  std::array<std::unique_ptr<Host>, kHosts> hosts_;
  VmId vm_{1};
  Generation generation_;
  std::optional<Guest> guest_;
  std::optional<network::test::TestHolder> holder_;  // Nothing during a failover.
  bool is_guest_due_ = false;
  bool is_commit_due_ = false;
  Timer guest_timer_{executor_};
  Timer commit_timer_{executor_};
  Timer failover_timer_{executor_};
  Timer tick_timer_{executor_};
};

}  // namespace keel::tunnel::test
