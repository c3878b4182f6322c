#include "vm/testing/native_test.h"

namespace keel::vm {
namespace {

using testing::HasSubstr;

class Sockets : public NativeTest {
 protected:
  Sockets() { environment = {"KEEL_TEST=1"}; }
};
INSTANTIATE_TEST_SUITE_P(, Sockets, kBothTrackers, tracker_name);

TEST_P(Sockets, ConnectionsBehaveAsOnLinux) {
  EXPECT_EQ(expect_as_on_linux("tcp"), 0);
  EXPECT_EQ(expect_as_on_linux("socket-pair"), 0);
}

TEST_P(Sockets, AnEventLoopOutlastsAFullBacklogAndAFullSocket) {
  EXPECT_EQ(expect_as_on_linux("event-loop"), 0);
}

TEST_P(Sockets, DatagramsBehaveAsOnLinux) { EXPECT_EQ(expect_as_on_linux("udp"), 0); }

TEST_P(Sockets, RandomCallsGiveLinuxsResults) {
  for (int seed = 1; seed <= 10 && !HasFailure(); ++seed)
    EXPECT_EQ(expect_as_on_linux("random-sockets", seed), 0);
}

TEST_P(Sockets, ConnectionsThatEndAtRandomGiveLinuxsResults) {
  for (int seed = 1; seed <= 10 && !HasFailure(); ++seed)
    EXPECT_EQ(expect_as_on_linux("random-connections", seed), 0);
}

TEST_P(Sockets, OptionsAndFlagsGiveLinuxsResults) { EXPECT_EQ(expect_as_on_linux("options"), 0); }

TEST_P(Sockets, ThoseThatWouldDoNothingAreRefusedAndNamed) {
  const std::string console = run_in_vm("lacking-options", 0).console;
  for (const char* name : {"TCP_ULP", "1 of level 282", "SO_RCVLOWAT", "57 of level 1"})
    EXPECT_THAT(console, HasSubstr(fmt::format("refused the socket option {}:", name)));
  EXPECT_THAT(console, HasSubstr("refused MSG_MORE on UDP"));
  EXPECT_THAT(console, HasSubstr(fmt::format("\"tls\") = {}\n", -ENOPROTOOPT)));
}

TEST_P(Sockets, NoOtherAddressCanBeReached) {
  const std::string console = run_in_vm("outside", 0).console;
  EXPECT_THAT(console, HasSubstr("refused the address 192.0.2.1, port 443"));
  EXPECT_THAT(console, HasSubstr(fmt::format("= {}\n", -ENETUNREACH)));
}

}  // namespace
}  // namespace keel::vm
