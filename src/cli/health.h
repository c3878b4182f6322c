// Asking a program's health path, through its inbox as a client would.
#pragma once

#include "cli/wait.h"

namespace keel::cli {

class HealthCheck {
 public:
  HealthCheck(std::string vm, std::string path) : vm_(std::move(vm)), path_(std::move(path)) {}

  // Nothing if the program answers with 2xx, and otherwise what it did instead. It waits only a moment.
  std::optional<std::string> ask(ApiClient& api);
  bool is_unanswered() const { return unanswered_; }

 private:
  std::string vm_;
  std::string path_;
  bool unanswered_ = false;
  std::optional<uint64_t> number_;  // Used again until it is answered, so that checks do not pile up.
};

// For a VM as the API shows it. If it is running and has a health path, that must pass within this time.
Result<> await_health(ApiClient& api, const Json& vm, Duration within);

}  // namespace keel::cli
