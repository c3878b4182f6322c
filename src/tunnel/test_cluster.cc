#include "tunnel/test_cluster.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>

#include "client/errors.h"
#include "net/http_wire.h"
#include "tunnel/frames.h"

namespace keel::tunnel::test {

using network::Device;
using network::Edge;

struct Cluster::Visitor {
  explicit Visitor(std::unique_ptr<TlsStream> made) : stream(std::move(made)) {}

  std::unique_ptr<TlsStream> stream;
  HttpReader reader{*stream, HttpReader::Kind::request};
};

Cluster::Cluster(const keel::test::Authority& authority, Options options)
    : tls_(authority.tls({"h1", Role::host})), options_(std::move(options)) {
  run_on(executor_, [this] {
    for (size_t host = 0; host < kHosts; ++host) start_host(host);
    guest_.emplace(options_.mtu);
    start_primary({});
    tick();
  });
  run_on(executor_, [] {});  // The edges have had the announcement.
}

Cluster::~Cluster() { thread_.stop(); }

void Cluster::start_host(size_t index) {
  hosts_[index] = std::make_unique<Host>();
  Host& host = *hosts_[index];
  const auto pass = [this, index, &host](const HostId& primary, auto message) {
    if (host.is_cut_off) return;
    to_device(primary, [index, message](Device& device) { device.on(id_of(index), message); });
  };
  const auto write = [&host](VmId vm, Bytes packets) {
    if (host.tun) host.tun->write(vm, std::move(packets));
  };
  host.edge.emplace(Edge::Hooks{.now = steady_now, .send = pass, .attach = pass, .write = write});
  host.server.emplace(executor_, *host.edge);
  if (index == 0 && !options_.tun.empty())
    host.tun.emplace(executor_, options_.tun, std::bind_front(&Edge::from_network, &*host.edge));
  host.listener =
      Listener::start(executor_, addresses_[index], std::bind_front(&Cluster::greet, this, index)).value();
  if (addresses_[index].port == 0) addresses_[index] = host.listener->address();
}

void Cluster::greet(size_t index, std::unique_ptr<Socket> socket) {
  Host& host = *hosts_[index];
  if (host.is_frozen) return void(host.unanswered.emplace_back(::dup(socket->descriptor())));
  const auto visitor = std::make_shared<Visitor>(std::make_unique<TlsStream>(tls_, std::move(socket)));
  host.visitors[visitor.get()] = visitor;
  visitor->stream->accept(true, [this, &host, &visitor = *visitor](const Result<>& greeted) {
    greeted ? read_request(host, visitor) : void(host.visitors.erase(&visitor));
  });
}

// As the API's route would.
void Cluster::read_request(Host& host, Visitor& visitor) {
  Result<HttpReader::Step> step;
  while ((step = visitor.reader.step()) == HttpReader::Step::head) continue;
  if (step == HttpReader::Step::wait)
    return visitor.stream->socket().when_readable([this, &host, &visitor] { read_request(host, visitor); });
  const auto keep = host.visitors.extract(&visitor);
  if (!step) return;
  HttpMessage& request = visitor.reader.message();
  KEEL_ASSERT(request.method == "GET" && request.headers["upgrade"] == kProtocol);
  Result<Identity> caller = visitor.stream->peer();
  if (request.target != fmt::format("/v1/vms/{}/tunnel", kVm))
    caller = fail(Errc::not_found, "there is no such VM");
  if (caller) {
    visitor.stream->socket().detach();
    return host.server->take(std::move(visitor.stream), vm_, caller->holder());
  }
  const HttpResponse refusal = error_response(caller.error());
  visitor.stream->write(fmt::format("HTTP/1.1 {} No\r\ncontent-length: {}\r\n\r\n{}", refusal.status,
                                    refusal.body.size(), refusal.body));
  std::ignore = visitor.stream->flush();
}

void Cluster::to_edge(size_t host, std::function<void(Edge&)> message) {
  run_soon(executor_, [this, host, message = std::move(message)] {
    if (hosts_[host] && !hosts_[host]->is_cut_off) message(*hosts_[host]->edge);
  });
}

void Cluster::to_device(const HostId& primary, std::function<void(Device&)> message) {
  run_soon(executor_, [this, primary, message = std::move(message)] {
    if (!holder_ || primary != id_of(kHosts + generation_.value)) return;
    message(holder_->device());
    run_guest_soon();
  });
}

// Each primary is on a host of its own, and the first host stands in for its edge.
void Cluster::start_primary(Journal journal) {
  const HostId self = id_of(kHosts + ++generation_.value);
  Device::Hooks hooks{.now = steady_now,
                      .deliver = [this](const Bytes& batch) { guest_->receive(batch, steady_now()); },
                      .send =
                          [this, self](const HostId& to, const network::Outbound& outbound) {
                            to_edge(to == self ? 0 : std::stoul(to.value),
                                    [outbound](Edge& edge) { edge.on(outbound); });
                          },
                      .announce =
                          [this, self](const network::Announcement& announcement) {
                            for (size_t host = 0; host < kHosts; ++host)
                              to_edge(host, [=](Edge& edge) { edge.on(self, announcement); });
                          },
                      .is_leased = [] { return true; },
                      .is_up = [](const HostId&) { return true; }};
  holder_.emplace(std::move(journal), Device::Holder{vm_, generation_, self},
                  network::Filter(options_.rules, 0, {}), std::move(hooks));
  holder_->device().guest_started();
  run_guest_soon();
}

void Cluster::run_guest_soon() {
  if (!std::exchange(is_guest_due_, true)) run_soon(executor_, [this] { run_guest(); });
}

void Cluster::run_guest() {
  is_guest_due_ = false;
  if (!holder_) return;
  if (const Bytes output = guest_->run(steady_now()); !output.empty()) holder_->take_epoch(output);
  if (guest_->deadline() != Time::max()) guest_timer_.at(guest_->deadline(), [this] { run_guest_soon(); });
  if (holder_->held_actions() == 0 || std::exchange(is_commit_due_, true)) return;
  commit_timer_.after(options_.commit, [this] {
    is_commit_due_ = false;
    if (holder_) holder_->commit();
  });
}

void Cluster::tick() {
  if (holder_) holder_->device().tick();
  for (const auto& host : hosts_) {
    if (host) host->edge->tick();
  }
  tick_timer_.after(50ms, [this] { tick(); });
}

std::optional<size_t> Cluster::host_with_tunnel() {
  return run_on(executor_, [this]() -> std::optional<size_t> {
    for (size_t host = 0; host < kHosts; ++host) {
      if (hosts_[host] && hosts_[host]->server && hosts_[host]->server->size() > 0) return host;
    }
    return std::nullopt;
  });
}

void Cluster::kill(size_t host) {
  run_on(executor_, [&] { hosts_[host].reset(); });
}

// Copies of its descriptors keep its connections open, with nobody to read them.
void Cluster::freeze(size_t index) {
  run_on(executor_, [&] {
    Host& host = *hosts_[index];
    std::vector<int> descriptors;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
      descriptors.push_back(std::stoi(entry.path().filename()));
    for (const int descriptor : descriptors) {
      sockaddr_in local{};
      socklen_t size = sizeof local;
      const bool is_socket = ::getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) == 0;
      if (is_socket && local.sin_family == AF_INET && ntohs(local.sin_port) == addresses_[index].port)
        host.unanswered.emplace_back(::dup(descriptor));
    }
    host.is_frozen = host.is_cut_off = true;
    host.visitors.clear();
    host.server.reset();
  });
}

void Cluster::cut_off(size_t host) {
  run_on(executor_, [&] { hosts_[host]->is_cut_off = true; });
}

void Cluster::revive(size_t host) {
  run_on(executor_, [&] {
    start_host(host);
    // It would otherwise wait for up to a second.
    if (holder_)
      hosts_[host]->edge->on(id_of(kHosts + generation_.value), {vm_, generation_, 1, options_.rules});
  });
}

// Every checkpoint commits, since this guest cannot go back, but the packets of the last ones never leave.
void Cluster::fail_over(Duration outage) {
  std::promise<void> done;
  run_on(executor_, [&] {
    failover_timer_.after(outage, [&, journal = holder_->journal()] {
      start_primary(journal);
      done.set_value();
    });
    holder_.reset();
  });
  done.get_future().wait();
  run_on(executor_, [] {});
}

void Cluster::replace_vm() {
  run_on(executor_, [this] {
    ++vm_.value;
    guest_.emplace(options_.mtu);
    start_primary({});
  });
}

void Cluster::set_rules(const network::Rules& rules) {
  run_on(executor_, [&] {
    options_.rules = rules;
    holder_->device().set_filter({rules, 0, {}});
    run_guest_soon();
  });
}

void Cluster::revoke(const std::string& holder) { tls_.revocations().add({{holder, INT64_MAX}}); }

size_t Cluster::open_connections() {
  return run_on(executor_, [this] { return holder_->device().open_connections(); });
}

}  // namespace keel::tunnel::test
