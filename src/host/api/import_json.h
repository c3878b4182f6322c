// What an import's routes take and give, for both of their ends.
#pragma once

#include "client/json.h"
#include "control/import_review.h"
#include "outlet/bank_json.h"
#include "protocol/holder/import.h"

namespace keel::host {

inline constexpr size_t kMaxImportPart = 8 * MiB;

// The readers throw, so call them through bank::parse.
Decision read_given_decision(const bank::Object& in);  // From an operator, who must say which swap it is of.
GivenDecisions read_decisions(const bank::Object& in);
bank::Object write_decisions(const GivenDecisions& decisions);
ImportEnd read_import_end(const bank::Object& in);
std::string write_import_end(const ImportEnd& end);

Json review_json(const std::string& vm, const Reviewed& review);

Result<VmId> parse_vm_id(std::string_view text);

}  // namespace keel::host
