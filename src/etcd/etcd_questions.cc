// The blocking questions that commands ask of etcd.
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

#include "etcd/etcd_client.h"
#include "etcd/etcd_lease_store.h"

namespace keel {

std::vector<EtcdMember> ask_etcd_members(const Tls& tls, const EtcdOptions& options) {
  boost::asio::io_context context(1);
  EtcdClient client(context.get_executor(), tls, options);
  std::vector<EtcdMember> members;
  client.members([&](std::vector<EtcdMember> found) { members = std::move(found); });
  while (members.empty()) context.run_one();
  return members;
}

Result<std::vector<Entry>> ask_etcd_list(const Tls& tls, const EtcdOptions& options,
                                         std::string_view prefix) {
  boost::asio::io_context context(1);
  const auto busy = boost::asio::make_work_guard(context);
  const auto store = EtcdLeaseStore::start(context.get_executor(), tls, options);
  std::optional<Result<std::vector<Entry>>> answer;
  store->list(std::string(prefix), [&](Result<std::vector<Entry>> listed) { answer = std::move(listed); });
  while (!answer) context.run_one();
  return std::move(*answer);
}

// etcd shows the setting only through its shortest lease: one and a half timeouts, rounded up to seconds.
Result<Duration> ask_etcd_election_bound(const Tls& tls, const Address& member) {
  boost::asio::io_context context(1);
  GrpcChannel channel(context.get_executor(), tls, member, "");
  etcd::LeaseGrantRequest request;
  request.set_ttl(1);
  Result<std::string> answer = fail(Errc::unavailable, "{} does not answer", member);
  channel.call({"/etcdserverpb.Lease/LeaseGrant", request.SerializeAsString()}, [&](Result<std::string> got) {
    answer = std::move(got);
    context.stop();
  });
  context.run_for(2s);
  if (!answer) return pass_on(answer);
  etcd::LeaseGrantResponse response;
  if (!response.ParseFromString(*answer)) return fail(Errc::invalid, "{} gave a malformed answer", member);
  return Duration(std::chrono::seconds(response.ttl())) * 2 / 3;
}

}  // namespace keel
