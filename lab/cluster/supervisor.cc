#include "cluster/supervisor.h"

#include <fcntl.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "cluster/local_plan.h"
#include "cluster/process.h"
#include "setup/files.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;
using Unix = boost::asio::local::stream_protocol;

constexpr char kSocketName[] = "control";
constexpr int kLookEveryMs = 500;

// A socket's path is limited to 107 bytes, so it is reached through its open directory.
class SocketPath {
 public:
  explicit SocketPath(const fs::path& directory) : directory_(open(directory.c_str(), O_PATH | O_CLOEXEC)) {}
  std::string str() const { return fmt::format("/proc/self/fd/{}/{}", *directory_, kSocketName); }

 private:
  Descriptor directory_;
};

void send(Unix::socket& socket, const Result<Json>& message) {
  Json line =
      message ? *message : Json{{"error", message.error().code}, {"message", message.error().message}};
  boost::system::error_code ignored;
  write(socket, boost::asio::buffer(to_text(line) + "\n"), ignored);
}

Result<Json> receive(Unix::socket& socket) {
  std::string line;
  boost::system::error_code error;
  read_until(socket, boost::asio::dynamic_buffer(line), '\n', error);
  if (error) return fail(Errc::unknown, "the local cluster's supervisor ended without an answer");
  auto message = parse_json(line);
  if (!message || !message->contains("error")) return message;
  return tl::unexpected(Error{message->at("error"), message->at("message")});
}

// Returns the connection that asked for the cluster to go down.
Unix::socket serve(LocalCluster& cluster, Unix::acceptor& acceptor) {
  for (;;) {
    cluster.repeat_failed_rejoins();
    pollfd callers{acceptor.native_handle(), POLLIN};
    if (poll(&callers, 1, kLookEveryMs) <= 0) continue;
    Unix::socket caller = acceptor.accept();
    Result<Json> request = receive(caller);
    if (request == Json{{"do", "down"}}) return caller;
    send(caller, request.and_then([&](const Json& asked) { return handle_request(cluster, asked); }));
  }
}

// Null if there is nothing to serve.
Result<std::unique_ptr<Process>> start_tunnels(const LocalOptions& options, const std::string& profile) {
  if (options.reverses.empty()) return nullptr;
  const fs::path programs = options.programs.empty() ? own_directory() : options.programs;
  Command command{{programs / "keel", "--profile", profile, "connect", "--all"}};
  for (const std::string& reverse : options.reverses) command.arguments.push_back("--reverse=" + reverse);
  return Process::start(command, options.directory / kTunnelLog);
}

// Whoever reads the caller's output must see it end with the caller.
void detach(const Unix::socket::native_handle_type keep) {
  setsid();
  Descriptor null(open("/dev/null", O_RDWR));
  for (int standard = 0; standard < 3; ++standard) dup2(*null, standard);
  null = Descriptor();
  close_range(3, keep - 1, 0);
  close_range(keep + 1, ~0U, 0);
}

}  // namespace

Result<> supervise(const LocalOptions& options, const std::function<void(const Json&)>& started) {
  auto cluster = LocalCluster::start(options);
  if (!cluster) return pass_on(cluster);
  SocketPath path(options.directory);
  fs::remove(path.str());
  boost::asio::io_context io;
  Unix::acceptor acceptor(io, path.str());
  fs::permissions(path.str(), fs::perms::owner_read | fs::perms::owner_write);
  const Json status = *handle_request(**cluster, {{"do", "status"}});
  auto tunnels = start_tunnels(options, status.at("profile"));
  if (!tunnels) return pass_on(tunnels);
  started(status);

  Unix::socket caller = serve(**cluster, acceptor);
  fs::remove(path.str());
  tunnels->reset();
  cluster->reset();
  send(caller, Json::object());
  return {};
}

Result<Json> supervise_in_background(const LocalOptions& options) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return os_error("make a socket");
  pid_t child = fork();
  if (child < 0) return os_error("start the supervisor");
  close(ends[child == 0 ? 0 : 1]);
  if (child == 0) detach(ends[1]);

  boost::asio::io_context io;
  Unix::socket other(io, Unix(), ends[child == 0 ? 1 : 0]);
  if (child != 0) return receive(other);
  Result<> outcome = supervise(options, [&](const Json& status) { send(other, status); });
  if (!outcome) send(other, pass_on(outcome));
  std::_Exit(outcome ? EXIT_SUCCESS : EXIT_FAILURE);
}

Result<Json> ask_supervisor(const fs::path& directory, const Json& request) {
  boost::asio::io_context io;
  Unix::socket supervisor(io);
  boost::system::error_code error;
  supervisor.connect(SocketPath(directory).str(), error);
  if (error) {
    return fail(Errc::unavailable, "no local cluster is running in {}; `keel dev up` starts one",
                directory.string());
  }
  send(supervisor, request);
  return receive(supervisor);
}

}  // namespace keel::cluster
