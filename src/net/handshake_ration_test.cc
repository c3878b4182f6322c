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
    dial(source, count);
    take_all();
  }

  void dial(const std::string& source, size_t count) {
    for (size_t made = accepted.size(), end = made + count; made < end; ++made) {
      dials.push_back(Dial::start(context.get_executor(), listener->address(), source,
                                  [this](auto socket) { clients.push_back(std::move(socket).value()); }));
      ASSERT_TRUE(
          test::run_until(context, [&] { return accepted.size() > made && clients.size() == dials.size(); }));
    }
  }

  void take_all() {
    for (auto& socket : std::exchange(accepted, {})) ration.take(std::move(socket));
  }

  boost::asio::io_context context;
  std::vector<std::unique_ptr<Socket>> accepted;
  std::vector<std::unique_ptr<Socket>> admitted;
  std::vector<std::unique_ptr<Socket>> clients;
  std::list<std::unique_ptr<Dial>> dials;
  std::vector<std::shared_ptr<void>> shares;
  HandshakeRation ration{context.get_executor(), [this](auto socket, auto share) {
                           admitted.push_back(std::move(socket));
                           shares.push_back(std::move(share));
                         }};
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

TEST_F(Ration, TheNewestGoesFirstAndNoneThatHasLeft) {
  connect("127.0.0.2", kFree);
  dial("127.0.0.2", 20);
  const Socket* const oldest = accepted.front().get();
  const Socket* const newest = accepted.back().get();
  for (size_t index = 1; index < 19; ++index) clients.at(kFree + index).reset();
  take_all();
  ASSERT_TRUE(test::run_until(context, [&] { return admitted.size() >= kFree + 2; }));
  EXPECT_EQ(admitted.at(kFree).get(), newest);
  EXPECT_EQ(admitted.at(kFree + 1).get(), oldest);
}

TEST_F(Ration, OneAddressCannotFillTheLineForAnother) {
  connect("127.0.0.2", kFree);
  connect("127.0.0.3", kFree);
  dial("127.0.0.2", HandshakeRation::kMostWaiting);
  dial("127.0.0.3", 1);
  take_all();
  ASSERT_TRUE(test::run_until(context, [&] { return admitted.size() >= 2 * kFree + 2; }));
  EXPECT_EQ(peer_ip(*admitted.at(2 * kFree + 1)), "127.0.0.3");
}

}  // namespace
}  // namespace keel
