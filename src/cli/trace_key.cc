#include "cli/trace_key.h"

#include "cli/apply/crew.h"
#include "cli/selector.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

// A paused VM must not hold up the answer from the others.
constexpr Duration kPatience = 3s;

using Rows = std::vector<std::vector<std::string>>;

std::string text_of(const Json& value) { return value.is_null() ? "" : printable(word(value)); }

std::string with_status(const Json& item) {
  return item.at("status").is_null() ? "" : " with the status " + word(item.at("status"));
}

std::string meaning_of_request(const Json& request) {
  const Json& state = request.at("state");
  if (state == "queued") return "it waits for the guest to take it";
  if (state == "taken") return "the guest has taken it, and has not replied yet";
  if (state == "replied") return "its reply is committed" + with_status(request);
  return "it may have run: the guest ended without replying, or an operator ended it";
}

std::string meaning_of_call(const Json& call) {
  const Json& state = call.at("state");
  if (state == "ran" && call.at("status").is_null()) return "it was sent, and its response is not known";
  if (state == "ran") return "the service answered it" + with_status(call);
  if (state == "refused") return "the service turned this call down" + with_status(call);
  if (state == "not_sent") return "this call was not sent";
  if (state == "unknown") return "it is over, and the VM keeps no outcome under its id";
  return call.at("why").is_null() ? "it has no outcome yet" : text_of(call.at("why"));
}

std::string attempts_text(const Json& call) {
  if (call.at("attempts").empty()) return "";
  Rows rows{{"  ATTEMPT ENDED", "RESULT", "STATUS", "WHY"}};
  for (const Json& attempt : call.at("attempts")) {
    rows.push_back({"  " + time_text(attempt.at("time_ns")), word(attempt.at("result")),
                    word(attempt.at("status")), text_of(attempt.at("why"))});
  }
  const uint64_t earlier = call.at("earlier_attempts");
  return table(rows) + (earlier == 0 ? "" : fmt::format("  and {} earlier attempts\n", earlier));
}

std::string found_text(const Json& found) {
  const std::string vm = word(found.at("vm"));
  const auto line = [&](const std::string& what, const Json& item, const std::string& meaning) {
    const std::string request = item.at("request").is_null() ? "" : " (" + text_of(item.at("request")) + ')';
    return fmt::format("{}: {}{}\n  {}: {}\n", vm, what, request, word(item.at("state")), meaning);
  };
  std::string text;
  for (const Json& request : found.at("requests"))
    text += line("request to " + text_of(request.at("hostname")), request, meaning_of_request(request));
  for (const Json& call : found.at("calls")) {
    const std::string id = call.at("id").is_null() ? "" : word(call.at("id")) + ' ';
    text += line(fmt::format("call {}to {}", id, text_of(call.at("outlet"))), call, meaning_of_call(call));
    text += attempts_text(call);
  }
  return found.at("gap").is_null()
             ? text
             : fmt::format("{}  More may have run: {}\n", text, text_of(found.at("gap")));
}

Result<std::vector<std::string>> names_of(ApiClient& api, const std::string& vms) {
  if (!vms.empty() && !Selector::is_one(vms))
    return api.get_vm(vms).map([&](const Json&) { return std::vector{vms}; });
  // A plain listing needs no lease store.
  const Result<Json> listing = vms.empty() ? api.get("/v1/vms?brief=true") : select_vms(api, vms);
  if (!listing) return pass_on(listing);
  std::vector<std::string> names;
  for (const Json& vm : listing->at("vms")) names.push_back(vm.at("name"));
  if (names.empty() && !vms.empty()) return fail(Errc::not_found, "no VM matches {}", vms);
  return names;
}

}  // namespace

Result<> trace_key(const Cli& cli, ApiClient& api, const std::string& key, const std::string& vms) {
  if (key.empty()) return fail(Errc::invalid, "the key is empty");
  const Result<std::vector<std::string>> names = names_of(api, vms);
  if (!names) return pass_on(names);
  std::vector<Result<Json>> answers(names->size());
  const auto ask = [&](ApiClient& own, size_t index) -> Result<> {
    const std::string target = fmt::format("{}/trace?key={}", vm_target((*names)[index]), url_escape(key));
    const Result<Json>& answer = answers[index] =
        own.call({.target = target, .timeout = kPatience}).and_then(body_json);
    const bool is_mistake =
        !answer && (answer.error().code == Errc::invalid || answer.error().code == Errc::forbidden);
    return is_mistake ? pass_on(answer) : Result<>();
  };
  if (Result<> asked = Crew(cli, api).run("asking", names->size(), ask); !asked) return asked;

  Json found = Json::array();
  Json silent = Json::array();
  std::string text;
  for (size_t index = 0; index < answers.size(); ++index) {
    const Result<Json>& answer = answers[index];
    if (!answer) silent.push_back((*names)[index]);
    if (!answer || (answer->at("requests").empty() && answer->at("calls").empty())) continue;
    found.push_back(*answer);
    text += found_text(*answer);
  }
  if (found.empty()) {
    text = fmt::format(
        "unknown: none of the {} VMs that answered keeps this key. That does not show that it has not run: "
        "keys "
        "expire, and a VM can lose them in a restore\n",
        names->size() - silent.size());
  }
  if (!silent.empty()) text += fmt::format("unknown, for want of an answer: {}\n", some_of(silent));
  cli.print({{"key", key}, {"found", found}, {"silent", silent}, {"asked", names->size()}}, text);
  return {};
}

}  // namespace keel::cli
