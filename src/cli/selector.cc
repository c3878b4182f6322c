#include "cli/selector.h"

#include "cli/text.h"

namespace keel::cli {

Result<Json> filter(const Selector& selector, Json listing) {
  if (selector.text().empty()) return listing;
  if (const Json& error = listing.at("lease_store_error"); !error.is_null())
    return fail(Errc::unavailable, "the VMs' labels cannot be read: {}", word(error));
  std::erase_if(listing.at("vms").get_ref<Json::array_t&>(),
                [&](const Json& vm) { return !selector.matches(vm.value("name", ""), vm.at("labels")); });
  return listing;
}

Result<Json> select_vms(ApiClient& api, const std::string& selector, bool brief) {
  return Selector::parse(selector).and_then([&](const Selector& chosen) {
    return api.get(brief ? "/v1/vms?brief=true" : "/v1/vms").and_then([&](Json all) {
      return filter(chosen, std::move(all));
    });
  });
}

std::string labels_text(const Json& labels) {
  std::string text;
  for (const auto& [key, value] : labels.items())
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", key, word(value));
  return text.empty() ? "-" : text;
}

}  // namespace keel::cli
