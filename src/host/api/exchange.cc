#include "host/api/exchange.h"

#include <sstream>
#include <utility>

#include "client/errors.h"

namespace keel::host {

void Exchange::drop_content() const {
  std::exchange(request().path, {});
  std::exchange(request().body, {});
  request().headers.clear();
}

std::optional<std::string> Exchange::parameter(std::string_view name) const {
  const auto found = request().query.find(name);
  if (found == request().query.end()) return std::nullopt;
  return found->second;
}

Result<uint64_t> Exchange::number(std::string_view name, std::optional<uint64_t> fallback) const {
  if (const auto text = parameter(name)) return parse_number(*text, name);
  if (fallback) return *fallback;
  return fail(Errc::invalid, "the parameter {} is missing", name);
}

Result<bool> Exchange::flag(std::string_view name) const {
  const std::string text = parameter(name).value_or("false");
  if (text == "true" || text == "false") return text == "true";
  return fail(Errc::invalid, "{} must be true or false", name);
}

std::vector<HostId> Exchange::hosts(std::string_view name) const {
  std::vector<HostId> all;
  std::istringstream list(parameter(name).value_or(""));
  for (std::string host; std::getline(list, host, ',');) all.push_back({host});
  return all;
}

Result<> Exchange::still_wanted() const {
  if (request().method == "GET" || !request().caller_has_left()) return {};
  return fail(Errc::unavailable, "its caller left before it began");
}

void Exchange::when_answered(std::function<void(const HttpResponse&)> observe) const {
  review_answer([observe = std::move(observe)](HttpResponse response, const HttpRespond& send) {
    observe(response);
    send(std::move(response));
  });
}

void Exchange::review_answer(std::function<void(HttpResponse, const HttpRespond&)> review) const {
  state_->respond = [review = std::move(review), inner = std::move(state_->respond)](HttpResponse response) {
    review(std::move(response), inner);
  };
}

void Exchange::respond(HttpResponse response) const {
  std::exchange(state_->respond, nullptr)(std::move(response));
}

void Exchange::reply(const Json& body, int status) const { respond({status, to_text(body) + "\n"}); }

void Exchange::refuse(const Error& error) const { respond(error_response(error)); }

}  // namespace keel::host
