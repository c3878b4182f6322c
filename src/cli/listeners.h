// A program that listens is no job. From the tenth level on, hosts note that themselves. One of 0.7.0 does
// not, so until then such a program is declared a worker.
#pragma once

#include "client/client.h"
#include "protocol/program/declarations.h"
#include "protocol/wire/version.h"

namespace keel::cli {

inline Result<> declare_listeners(ApiClient& api, std::vector<VmSpec*> specs) {
  std::erase_if(specs, [](const VmSpec* spec) {
    const Declarations& given = spec->declarations;
    const bool would_be_job = !given.kind && !given.run && !given.safe_to_end &&
                              spec->http_port.value_or(0) == 0 &&
                              spec->restart.value_or("never") == restart_policy::kNever;
    return !would_be_job || !spec->network.listen || spec->network.listen->empty();
  });
  if (specs.empty()) return {};
  return api.get("/v1/status").and_then([&](const Json& status) -> Result<> {
    const Json& level = status.at("versions").at("level");
    if (level.is_null()) return fail(Errc::unavailable, "the cluster's level is not known at present");
    if (level >= kTenthLevel) return {};
    for (VmSpec* spec : specs) spec->declarations.kind = declared::kWorker;
    return {};
  });
}

}  // namespace keel::cli
