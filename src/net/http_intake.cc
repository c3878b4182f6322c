#include "net/http_intake.h"

#include <poll.h>

#include <boost/url/parse.hpp>
#include <nlohmann/json.hpp>

namespace keel {
namespace {

// Up to this, a request is read whole before it is admitted, so that its connection outlasts a refusal.
constexpr size_t kSmallBody = 64 * KiB;

}  // namespace

HttpIntake::Verdict HttpIntake::take_head(const HttpCaller& caller, HttpRequest head,
                                          const std::string& target, uint64_t length) {
  if (!caller.identity) return HttpRefusal{403, "forbidden", caller.identity.error().message};
  request_ = std::move(head);
  request_.caller = *caller.identity;
  request_.stranger = caller.stranger;
  if (caller.stranger) request_.target = target;
  if (auto refusal = caller.stranger ? std::nullopt : decode_target(target)) return refusal;
  body_limit_ = options_->body_limit(request_);
  if (length > body_limit_) return check_size(length);
  const uint64_t most = request_.headers.contains("transfer-encoding") ? body_limit_ : length;
  return most > kSmallBody ? admit(most) : std::nullopt;
}

HttpIntake::Verdict HttpIntake::decode_target(const std::string& target) {
  // A server must also take the absolute form, "https://host/path", which a proxy may pass on.
  const auto url = target.starts_with('/') ? boost::urls::parse_origin_form(target)
                                           : boost::urls::parse_absolute_uri(target);
  if (!url || (url->has_scheme() && !url->has_authority()))
    return HttpRefusal{400, "invalid", "the path or query is malformed: percent-encode it"};
  for (auto segment : url->segments()) request_.path.push_back(std::move(segment));
  for (auto parameter : url->params()) request_.query[parameter.key] = std::move(parameter.value);
  return std::nullopt;
}

HttpIntake::Verdict HttpIntake::check_size(uint64_t size) {
  // In HTTP/2, nothing in the head need show that a body is large.
  if (size <= body_limit_) return size > kSmallBody ? admit(body_limit_) : std::nullopt;
  const Error error{Errc::too_large,
                    fmt::format("this request's body may hold {} bytes at most", body_limit_)};
  if (options_->on_too_large) options_->on_too_large(request_, error);
  return HttpRefusal{413, "too_large", error.message};
}

HttpIntake::Verdict HttpIntake::admit() { return admit(0); }

HttpIntake::Verdict HttpIntake::admit(uint64_t large_body) {
  if (!options_->admit || place_) return std::nullopt;
  Result<std::shared_ptr<void>> place = options_->admit(request_, large_body);
  if (!place) return HttpRefusal{429, "busy", place.error().message};
  place_ = std::move(*place);
  return std::nullopt;
}

HttpRequest HttpIntake::finish(std::string body, const Executor& executor) {
  request_.body = std::move(body);
  request_.executor = executor;
  request_.place = place_.value_or(nullptr);
  return std::move(request_);
}

void HttpIntake::hand_over(HttpRequest request, HttpRespond respond) const {
  options_->handler(std::move(request), [respond = std::move(respond), place = place_](
                                            HttpResponse response) { respond(std::move(response)); });
}

HttpResponse HttpIntake::answer_to(const HttpRefusal& refusal) const {
  if (options_->word_refusal) {
    const HttpRequest* head = request_.method.empty() ? nullptr : &request_;
    return options_->word_refusal(head, refusal.status, refusal.code, refusal.message);
  }
  const nlohmann::json body{{"error", refusal.code}, {"message", refusal.message}};
  return {.status = refusal.status, .body = body.dump() + "\n"};
}

void CallerLine::end() {
  const std::scoped_lock lock(mutex_);
  descriptor_ = -1;
}

bool CallerLine::closed() {
  const std::scoped_lock lock(mutex_);
  pollfd watched{.fd = descriptor_, .events = POLLRDHUP};
  return descriptor_ < 0 || ::poll(&watched, 1, 0) > 0;
}

bool CallerLine::acknowledged() {
  const std::scoped_lock lock(mutex_);
  return unsent_probes == 0 && !tcp_health(descriptor_).pending;
}

void CallerLine::watch(Watch wanted) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(watching_, wanted) != wanted) watch_peer(descriptor_, wanted);
}

}  // namespace keel
