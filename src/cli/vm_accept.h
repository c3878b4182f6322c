// What `keel vm import` shares with `keel vm accept`.
#pragma once

#include "cli/cli.h"
#include "protocol/lineage/origin.h"

namespace keel::cli {

void add_outcomes_option(CLI::App& command, std::string& file);
CLI::Option* add_withdrawn_flag(CLI::App& command, bool& withdrawn);
// The lines of an audit log that are about these swaps of this stream. No file gives none.
Result<std::vector<Decision>> read_outcomes_file(const std::string& file, const std::string& stream,
                                                 SwapRange swaps);

// Has the cluster look at a copy's original again, and gives its report.
Result<Json> review_copy(ApiClient& api, const std::string& vm, const std::string& query = "",
                         const GivenDecisions& decisions = {});
std::string describe_review(const Json& report);

}  // namespace keel::cli
