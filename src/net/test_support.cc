#include "net/test_support.h"

#include <linux/filter.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "net/timer.h"

namespace keel::test {

Authority::Authority() : credentials_(make_authority("test").value()) {
  std::string name = std::filesystem::temp_directory_path() / "keel-test-XXXXXX";
  KEEL_ASSERT(::mkdtemp(name.data()));
  folder_ = name;
  KEEL_ASSERT(credentials_.save(folder_ / "ca.crt", folder_ / "ca.key"));
}

Authority::~Authority() { std::filesystem::remove_all(folder_); }

TlsFiles Authority::files(const Identity& identity, const std::vector<std::string>& addresses) const {
  TlsFiles files{folder_ / "ca.crt", folder_ / (identity.name + ".crt"), folder_ / (identity.name + ".key")};
  KEEL_ASSERT(
      issue_certificate(credentials_, identity, addresses).value().save(files.certificate, files.key));
  return files;
}

Tls Authority::tls(const Identity& identity, const std::vector<std::string>& addresses) const {
  return Tls::load(files(identity, addresses)).value();
}

void set_deaf(const Address& address, bool deaf) {
  const boost::asio::ip::tcp::endpoint wanted(boost::asio::ip::make_address(address.host), address.port);
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    boost::asio::ip::tcp::endpoint local;
    socklen_t size = local.capacity();
    if (::getsockname(descriptor, local.data(), &size) != 0 || local != wanted) continue;
    ::setsockopt(descriptor, SOL_SOCKET, deaf ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &filter, sizeof filter);
  }
}

bool run_until(boost::asio::io_context& context, const std::function<bool()>& done, Duration limit) {
  const auto work = boost::asio::make_work_guard(context);
  const Time deadline = steady_now() + limit;
  context.restart();
  while (!done()) {
    if (steady_now() > deadline) return false;
    context.run_one_for(5ms);
  }
  return true;
}

void run_for(boost::asio::io_context& context, Duration time) {
  run_until(
      context, [] { return false; }, time);
}

}  // namespace keel::test
