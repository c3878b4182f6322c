#include "host/api/router.h"

#include <algorithm>
#include <sstream>

#include "client/errors.h"
#include "host/api/forward.h"
#include "protocol/limits.h"
#include "protocol/wire/senders.h"

namespace keel::host {
namespace {

constexpr size_t kSmallAnswer = 64 * KiB;
constexpr uint64_t kExportBytes = 32 * MiB;  // About what one holds for a client that does not read.

bool fits(const std::vector<std::string>& segments, const std::vector<std::string>& path) {
  return std::ranges::equal(segments, path, [](const std::string& segment, const std::string& part) {
    return segment.front() == '{' || segment == part;
  });
}

Result<PathNames> read_names(const std::vector<std::string>& segments, const std::vector<std::string>& path,
                             const HostId& self) {
  PathNames names;
  for (size_t i = 0; i < segments.size(); ++i) {
    const std::string_view segment = segments[i];
    if (segment == "{number}") {
      names.number = path[i];
    } else if (segment == "{host}" && path[i] == "-") {
      names.host = self;
    } else if (segment.front() == '{') {
      if (!limits::valid_name(path[i]) && !(segment == "{client}" && senders::is_keels_client(path[i]))) {
        return fail(Errc::invalid, "the {} name must be {}", segment.substr(1, segment.size() - 2),
                    limits::kNameRule);
      }
      (segment == "{vm}"       ? names.vm
       : segment == "{client}" ? names.client
       : segment == "{file}"   ? names.file
       : segment == "{site}"   ? names.site
                               : names.host.value) = path[i];
    }
  }
  return names;
}

bool only_reads(const ApiRoute& route) {
  return route.method == "GET" || route.pattern.ends_with("/files") || route.pattern == kRoomPattern;
}

// Only a read can be refused once its answer is known, and only reads have large answers.
HttpRespond within_share(const HttpRequest& request, HttpRespond respond) {
  return [place = request.place, respond = std::move(respond)](HttpResponse response) {
    const size_t size = response.body.size();
    const Result<> held = size > kSmallAnswer ? Shares::hold(place, Shares::Use::answer, size) : Result<>();
    respond(held ? std::move(response) : error_response(held.error()));
  };
}

Result<> authorise(const Identity& caller, Access access, const std::string& vm) {
  if (access == Access::anyone || caller.role == Role::host) return {};
  if (caller.role == Role::operator_ && access != Access::hosts) return {};
  if (caller.role == Role::viewer && access == Access::viewers) return {};
  if (caller.role == Role::client && access == Access::clients) {
    if (caller.may_reach(vm)) return {};
    return fail(Errc::forbidden, "the certificate of {} does not name the VM {}", caller.name, vm);
  }
  return fail(Errc::forbidden, "this needs the role {}, and the certificate of {} has the role {}",
              access == Access::hosts     ? "host"
              : access == Access::viewers ? "viewer or operator"
                                          : "operator",
              caller.name, to_string(caller.role));
}

}  // namespace

void Router::add(ApiRoute route) {
  std::vector<std::string> segments;
  std::istringstream pattern(route.pattern.substr(1));
  for (std::string segment; std::getline(pattern, segment, '/');) segments.push_back(segment);
  if (condition_ && !only_reads(route) && route.access == Access::operators) {
    route.handler = [condition = condition_, handler = std::move(route.handler)](const Exchange& exchange) {
      condition(exchange, handler);
    };
  }
  entries_.push_back({std::move(route), std::move(segments)});
}

Result<Router::Match> Router::match(const HttpRequest& request) const {
  // A browser shows its certificate whichever site makes the request, and names that site in Origin.
  if (request.method != "GET" && request.headers.contains("origin")) {
    return fail(Errc::forbidden, "a web page may only read");
  }
  std::vector<std::string_view> other_methods;
  for (const auto& [route, segments] : entries_) {
    if (!fits(segments, request.path)) continue;
    if (route.method != request.method) {
      other_methods.push_back(route.method);
      continue;
    }
    Result<PathNames> names = read_names(segments, request.path, self_);
    if (!names) return pass_on(names);
    if (const Result<> allowed = authorise(request.caller, route.access, names->vm); !allowed) {
      return pass_on(allowed);
    }
    for (const auto& [name, value] : request.query) {
      if (std::ranges::count(route.parameters, name) == 0) {
        return fail(Errc::invalid, "{} {} has no parameter {}", route.method, route.pattern, name);
      }
    }
    return Match{&route, std::move(*names)};
  }
  if (other_methods.empty()) return fail(Errc::not_found, "there is no such route");
  return fail(Errc::invalid, "this route takes {}", fmt::join(other_methods, " or "));
}

size_t Router::body_limit(const HttpRequest& request) const {
  if (const Result<Match> found = match(request)) return found->route->max_body;
  // A request that will be refused may still send what its caller ever could, to learn the real reason.
  return authorise(request.caller, Access::operators, "") ? limits::kProgram : limits::kRequest;
}

Result<std::shared_ptr<void>> Router::admit(const HttpRequest& request, uint64_t large_body) {
  using Kind = Shares::Kind;
  const Role role = request.caller.role;
  const std::string holder = request.caller.holder();
  if (role == Role::viewer) return shares_.take(Kind::viewers, holder, large_body);
  if (role != Role::host && role != Role::operator_) return shares_.take(Kind::clients, holder, large_body);
  if (role == Role::host && !is_forwarded(request)) return nullptr;
  const Result<Match> found = match(request);
  const Access access = found ? found->route->access : Access::operators;
  // A request that was passed on does not say whose it is, so it counts as the least that it may be.
  const Kind kind = access == Access::clients                         ? Kind::clients
                    : access == Access::viewers && role == Role::host ? Kind::viewers
                                                                      : Kind::operators;
  const bool is_export = found && found->route->pattern.ends_with("/export");
  return shares_.take(kind, holder, is_export ? kExportBytes : large_body);
}

void Router::note_refusal(HttpRequest request, const Error& error) {
  refuse(std::move(request), error, [](const HttpResponse&) {});
}

// An operator's attempt at a change goes through the gate all the same, and so into the audit trail.
void Router::refuse(HttpRequest request, const Error& error, HttpRespond respond) {
  if (request.caller.role != Role::operator_ || request.method == "GET" || error.code == Errc::forbidden)
    return respond(error_response(error));
  static const ApiRoute refused{.pattern = kRefusedPattern, .handler = [](const Exchange& exchange) {
                                  exchange.refuse(*exchange.request().refusal);
                                }};
  request.refusal = error;
  gate_(refused, Exchange(std::move(request), {}, std::move(respond)));
}

void Router::handle(HttpRequest request, HttpRespond respond) {
  if (closed_) return;
  Result<Match> found = match(request);
  if (!found) return refuse(std::move(request), found.error(), std::move(respond));
  if (found->route->awaited) {
    ++open_;
    respond = [this, inner = std::move(respond)](HttpResponse response) {
      inner(std::move(response));
      --open_;
    };
  }
  if (only_reads(*found->route)) respond = within_share(request, std::move(respond));
  gate_(*found->route, Exchange(std::move(request), std::move(found->names), std::move(respond)));
}

}  // namespace keel::host
