#include "net/handshake_ration.h"

#include <gtest/gtest.h>

#include <list>

#include "net/tcp.h"
#include "net/test_support.h"

namespace keel {
namespace {

constexpr size_t kFree = HandshakeRation::kFreeConnections;

class Ration : public testing::Test {
 protected:
  // The ration gets them all in one turn, so what is admitted by the return has not waited.
  void connect(const std::string& source, size_t count) {
    for (size_t made = 0; made < count; ++made) {
      dials.push_back(Dial::start(context.get_executor(), listener->address(), source,
                                  [this](auto socket) { clients.push_back(std::move(socket).value()); }));
      ASSERT_TRUE(
          test::run_until(context, [&] { return accepted.size() > made && clients.size() == dials.size(); }));
    }
    for (auto& socket : std::exchange(accepted, {})) ration.take(std::move(socket));
  }

  boost::asio::io_context context;
  std::vector<std::unique_ptr<Socket>> accepted;
  std::vector<std::unique_ptr<Socket>> clients;
  std::list<std::unique_ptr<Dial>> dials;
  std::vector<std::shared_ptr<void>> shares;
  HandshakeRation ration{context.get_executor(),
                         [this](auto, auto share) { shares.push_back(std::move(share)); }};
  std::unique_ptr<Listener> listener =
      Listener::start(context.get_executor(), {"127.0.0.1", 0}, [this](auto socket) {
        accepted.push_back(std::move(socket));
      }).value();
};

TEST_F(Ration, OnlyAnAddressThatHoldsManyConnectionsWaits) {
  connect("127.0.0.2", kFree + 20);
  const Time began = steady_now();
  EXPECT_EQ(shares.size(), kFree);
  ASSERT_TRUE(test::run_until(context, [&] { return shares.size() == kFree + 20; }));
  EXPECT_GE(steady_now() - began, 19 * HandshakeRation::kBetween);

  connect("127.0.0.3", 5);
  EXPECT_EQ(shares.size(), kFree + 25);
  shares.clear();
  connect("127.0.0.2", 5);
  EXPECT_EQ(shares.size(), 5);
}

}  // namespace
}  // namespace keel
