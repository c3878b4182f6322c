#include "control/own_work.h"

#include <gtest/gtest.h>

#include "protocol/devices/debt_stray.h"
#include "protocol/state/extension_kinds.h"

namespace keel {
namespace {

const std::string kPort = "KEEL_HTTP_PORT=8080";
const std::string kBetween = "KEEL_SAFE_TO_END=between-requests";

TEST(OwnWork, OnlyAProgramThatAnswersRequestsOrStaysEndedHasNone) {
  enum Past : uint8_t { nothing, question, requests, stray, tcp, success, failure };
  struct Row {
    Environment environment;
    Past past;
    bool has_own_work;
  };
  const std::vector<Row> rows{
      {{}, nothing, true},
      {{}, question, true},
      {{}, requests, false},
      {{}, stray, true},
      {{}, success, false},
      {{}, failure, false},
      {{"KEEL_RUN=january"}, requests, true},
      {{"KEEL_KIND=job"}, requests, true},
      {{"KEEL_KIND=worker"}, requests, true},
      {{"KEEL_RESTART=on-failure"}, success, false},
      {{"KEEL_RESTART=on-failure"}, failure, true},
      {{"KEEL_RESTART=always"}, success, true},
      {{kBetween}, nothing, false},
      {{kPort}, nothing, false},
      {{kPort, "KEEL_SAFE_TO_END=on-exit"}, requests, true},
      {{kPort, kBetween}, requests, false},
      {{kPort, kBetween}, stray, true},
      {{kPort, kBetween}, tcp, true},
  };
  for (const Row& row : rows) {
    Journal journal;
    journal.record(Program{.environment = row.environment});
    if (row.past >= question && row.past <= stray) {
      if (row.past != question) journal.record(device::Learned{1});
      journal.record(device::Taken{1, {"east", 1}});
      journal.record(device::Replied{1, "done"});
    }
    if (row.past == stray) Stray(journal).set();
    if (row.past == tcp) journal.record(device::Extension{extension::kTraffic, "", "1"});
    if (row.past >= success) journal.record(device::Ended{GuestExit{.code = row.past == failure ? 1 : 0}});
    EXPECT_EQ(!own_work_in(journal.state()).empty(), row.has_own_work) << "row " << &row - rows.data();
    const bool is_declared = std::ranges::count(row.environment, kBetween) > 0;
    EXPECT_EQ(may_hide_own_work(journal.state()), !row.has_own_work && !is_declared && row.past < success)
        << "row " << &row - rows.data();
  }
}

}  // namespace
}  // namespace keel
