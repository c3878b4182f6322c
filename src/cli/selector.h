// Choosing VMs by their labels, as in "app=teller,tier!=gold". No VM's name has an =, so a selector can stand
// wherever a name does.
#pragma once

#include "client/client.h"

namespace keel::cli {

class Selector {
 public:
  static bool is_one(std::string_view text) { return text.find('=') != std::string_view::npos; }
  // An empty text chooses every VM.
  static Result<Selector> parse(const std::string& text);

  // Keeps those of a listing's `vms` that match. Labels are in the lease store, so it must have answered.
  Result<Json> filter(Json listing) const;

 private:
  struct Term {
    std::string key;
    std::string pattern;
    bool negated = false;
  };

  std::vector<Term> terms_;
};

// The listing of `GET /v1/vms`, with only the VMs that match.
Result<Json> select_vms(ApiClient& api, const std::string& selector, bool brief = true);
// Such as "app=teller,tier=gold".
std::string labels_text(const Json& labels);

}  // namespace keel::cli
