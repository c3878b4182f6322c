// Asking a program's health path, through its inbox as a client would.
#pragma once

#include "cli/wait.h"

namespace keel::cli {

class HealthCheck {
 public:
  HealthCheck(std::string vm, std::string path) : vm_(std::move(vm)), path_(std::move(path)) {}

  // Nothing if the program answers with 2xx, and otherwise what it did instead. It waits only a moment.
  std::optional<std::string> ask(ApiClient& api);
  bool is_unanswered() const { return unanswered_.has_value(); }

 private:
  std::string vm_;
  std::string path_;
  std::optional<uint64_t>
      unanswered_;  // Its number is used again, so that checks do not pile up in the inbox.
};

// For a VM as the API shows it. If it is running and has a health path, that must pass within this time.
Result<> await_health(ApiClient& api, const Json& vm, Duration within);

}  // namespace keel::cli
