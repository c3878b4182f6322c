// Requests for guests. This is the path whose latency clients feel.
#include <charconv>
#include <ranges>
#include <span>

#include "client/client.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/senders.h"

namespace keel::host {
namespace {

// The session, the serial, the lowest number, and then each step to the next, with spaces between.
Result<Awaits> parse_awaits(std::string_view text) {
  const auto malformed = [] {
    return fail(Errc::invalid, "Keel-Awaits is a session, a serial, and up to {} rising steps",
                limits::kAwaitedNumbers);
  };
  std::vector<uint64_t> values;
  for (const auto word : std::views::split(text, ' ')) {
    const Result<uint64_t> value = parse_number({word.begin(), word.end()}, "each part of Keel-Awaits");
    if (!value) return pass_on(value);
    values.push_back(*value);
  }
  if (values.size() < 2 || values.size() - 2 > limits::kAwaitedNumbers) return malformed();
  Awaits awaits{values[0], values[1]};
  uint64_t number = 0;
  for (const uint64_t step : std::span(values).subspan(2)) {
    if (number + step <= number) return malformed();
    awaits.numbers.push_back(number += step);
  }
  return awaits;
}

// Gives the submission what the request's headers say.
Result<> read_headers(const HttpFields& headers, Submission& submission) {
  if (const auto tag = headers.find(kTagHeader); tag != headers.end()) {
    if (!limits::valid_name(tag->second)) return fail(Errc::invalid, "a tag is {}", limits::kNameRule);
    submission.tag = tag->second;
  }
  if (const auto listed = headers.find(kAwaitsHeader); listed != headers.end()) {
    Result<Awaits> awaits = parse_awaits(listed->second);
    if (!awaits) return pass_on(awaits);
    submission.awaits = std::move(*awaits);
  }
  const auto id = headers.find(kVmIdHeader);
  if (id == headers.end()) return {};
  std::from_chars(id->second.data(), id->second.data() + id->second.size(), submission.vm_id.value, 16);
  if (submission.vm_id && to_hex(submission.vm_id.value) == id->second) return {};
  return fail(Errc::invalid, "a VM's id is 16 hexadecimal digits");
}

Submission submission_by(const Exchange& exchange, const std::string& client) {
  const Identity& caller = exchange.request().caller;
  return {.vm = exchange.names().vm,
          .client = client,
          .owner = caller.holder(),
          .serial = caller.serial,
          .issued_ns = caller.issued_ns};
}

HttpResponse response_with(Answer answer, std::string primary_address) {
  HttpResponse response{.body = std::move(answer.reply), .content_type = "application/octet-stream"};
  response.headers[kPrimaryHeader] = std::move(answer.primary.value);
  if (!primary_address.empty()) response.headers[kPrimaryAddressHeader] = std::move(primary_address);
  return response;
}

// On the connection's thread, which leaves as little as it can to the core.
void submit(const Services& services, const Exchange& exchange) {
  const PathNames& names = exchange.names();
  const Result<uint64_t> number = parse_number(names.number, "a request's number");
  if (!number) return exchange.refuse(number.error());
  if (*number == 0) return exchange.refuse(fail(Errc::invalid, "requests are numbered from 1"));
  if (!limits::valid_name(names.client))
    return exchange.refuse(fail(Errc::invalid, "a client's name is {}", limits::kNameRule));

  http_guest::Request request{.body = exchange.request().body};
  request.method = exchange.parameter("method").value_or(request.method);
  request.path = exchange.parameter("path").value_or(request.path);
  request.content_type = exchange.parameter("content_type").value_or("");
  if (!request.valid()) {
    return exchange.refuse(fail(Errc::invalid,
                                "a method has only capital letters, a path begins with / and has no spaces, "
                                "and all are printable ASCII"));
  }

  const Time began = steady_now();
  Submission submission = submission_by(exchange, names.client);
  submission.number = *number;
  submission.body = http_guest::wrap(request);
  if (const Result<> read = read_headers(exchange.request().headers, submission); !read)
    return exchange.refuse(read.error());
  exchange.drop_content();
  auto reply = [&services, exchange = exchange, began,
                back = exchange.request().executor](Result<Answer> answer) mutable {
    const HostRecord* primary = answer ? services.addresses.find(answer->primary) : nullptr;
    run_soon(back, [&services, exchange = std::move(exchange), began, answer = std::move(answer),
                    address = primary != nullptr ? primary->api_address : ""]() mutable {
      if (!answer) {
        services.metrics.inbox_failed(answer.error().code);
        return exchange.refuse(answer.error());
      }
      exchange.respond(response_with(std::move(*answer), std::move(address)));
      services.metrics.inbox_answered(steady_now() - began);
    });
  };
  services.on_core([&services, submission = std::move(submission), reply = std::move(reply),
                    has_left = exchange.request().caller_has_left]() mutable {
    services.node.submit(std::move(submission), std::move(reply), std::move(has_left));
  });
}

Json identity_json(const Exchange& exchange, VmId id) {
  return {{"vm", exchange.names().vm}, {"id", to_hex(id.value)}, {"time_ns", wall_clock_ns()}};
}

// It goes the way of a request, so it is answered whenever one would be.
void give_numbering(const Services& services, const Exchange& exchange, const std::string& client) {
  Submission question = submission_by(exchange, client);
  question.is_question = true;
  if (const Result<> read = read_headers(exchange.request().headers, question); !read)
    return exchange.refuse(read.error());
  const auto reply = [exchange](Result<Answer> answer) {
    if (!answer) return exchange.refuse(answer.error());
    const Result<Numbering> numbering = decode_numbering(std::move(answer->reply));
    if (!numbering) return exchange.refuse(numbering.error());
    Json identity = identity_json(exchange, numbering->vm);
    identity["floor"] = numbering->floor.value_or(0);
    identity["last_number"] = numbering->last_number.value_or(0);
    identity["name_reused"] = numbering->name_reused;
    exchange.reply(identity);
  };
  services.node.submit(std::move(question), reply, exchange.request().caller_has_left);
}

void identify(const Services& services, const Exchange& exchange) {
  const HttpFields& headers = exchange.request().headers;
  if (const auto client = headers.find(kClientHeader); client != headers.end())
    return give_numbering(services, exchange, client->second);
  const auto reply = [](const Exchange& to, VmId id) { to.reply(identity_json(to, id)); };
  // Its primary need not wait for the lease store.
  for (const VmStatus& held : services.node.report(exchange.names().vm).vms) {
    if (held.state == VmState::running) return reply(exchange, held.id);
  }
  const auto on_its_holder = [&services, reply](const Exchange& there) {
    find_record(services, there.names().vm,
                there.then([=](const VmRecord& record) { reply(there, record.id); }));
  };
  read_record(services, exchange.names().vm, [=, &services](const Result<VmRecord>& record) {
    if (record) return reply(exchange, record->id);
    const Result<> held = Shares::hold(exchange.request().place, Shares::Use::look_up, 1);
    held ? on_holder(services, exchange, on_its_holder) : exchange.refuse(held.error());
  });
}

Json page_json(const ClientPage& page) {
  const auto or_null = [](const auto& value) { return value ? Json(*value) : Json(); };
  Json clients = Json::array();
  for (const ClientStatus& client : page.clients) {
    clients.push_back({{"name", client.name},
                       {"owner", client.owner.empty() ? Json() : Json(client.owner)},
                       {"floor", or_null(client.floor)},
                       {"last_number", or_null(client.last_number)},
                       {"replies", client.replies},
                       {"open_requests", client.open_requests}});
  }
  return {{"clients", std::move(clients)}, {"next", or_null(page.next)}};
}

void list_clients(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    const auto reply = exchange.then([exchange](const ClientPage& page) { exchange.reply(page_json(page)); });
    services.node.list_clients(exchange.names().vm, exchange.parameter("after").value_or(""),
                               while_holding<ClientPage>(services, reply));
  });
}

void assign_client(const Services& services, const Exchange& original) {
  const Result<Identity> to = parse_holder(original.parameter("owner").value_or(""));
  if (!to) return original.refuse(to.error());
  on_holder(services, original, [&services, owner = to->holder()](const Exchange& exchange) {
    const PathNames& names = exchange.names();
    const auto reply = exchange.then([exchange, names, owner] {
      exchange.reply({{"vm", names.vm}, {"client", names.client}, {"owner", owner}});
    });
    services.node.assign_client(names.vm, names.client, owner, while_holding<void>(services, reply));
  });
}

void forget_client(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    const PathNames& names = exchange.names();
    const auto reply = [exchange, names] { exchange.reply({{"vm", names.vm}, {"forgotten", names.client}}); };
    services.node.forget_client(names.vm, names.client, while_holding<void>(services, exchange.then(reply)));
  });
}

void settle_old_names(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [exchange, vm] { exchange.reply({{"vm", vm}}); };
    services.node.settle_old_names(vm, while_holding<void>(services, exchange.then(reply)));
  });
}

Json requests_json(const std::vector<OpenRequest>& list) {
  Json requests = Json::array();
  for (const OpenRequest& request : list) {
    const size_t space = request.key.find(' ');  // It follows the hostname.
    requests.push_back({{"client", request.client},
                        {"number", request.number},
                        {"owner", request.owner.empty() ? Json() : Json(request.owner)},
                        {"state", request.taken ? "taken" : "queued"},
                        {"key", request.key.empty() ? Json() : Json(request.key.substr(space + 1))},
                        {"request", request.request.empty() ? Json() : Json(request.request)},
                        {"age_ms", request.age / 1ms}});
  }
  return {{"requests", std::move(requests)}};
}

void list_requests(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    using List = std::vector<OpenRequest>;
    const auto reply = exchange.then([exchange](const List& list) { exchange.reply(requests_json(list)); });
    services.node.list_requests(exchange.names().vm, while_holding<List>(services, reply));
  });
}

Result<RequestFilter> read_filter(const Exchange& exchange) {
  RequestFilter filter{.client = exchange.parameter("client")};
  if (const auto text = exchange.parameter("owner"); text && senders::is_vm(*text)) {
    filter.owner = text;  // No certificate names a VM.
  } else if (text) {
    const Result<Identity> owner = parse_holder(*text);
    if (!owner) return pass_on(owner);
    filter.owner = owner->holder();
  }
  if (!filter.client && !filter.owner) return fail(Errc::invalid, "name a client or an owner");
  if (const auto text = exchange.parameter("number")) {
    const Result<uint64_t> number = parse_number(*text, "a request's number");
    if (!number) return pass_on(number);
    filter.number = *number;
  }
  return filter;
}

void abandon_requests(const Services& services, const Exchange& original) {
  const Result<RequestFilter> filter = read_filter(original);
  if (!filter) return original.refuse(filter.error());
  on_holder(services, original, [&services, filter = *filter](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [exchange, vm](size_t count) { exchange.reply({{"vm", vm}, {"abandoned", count}}); };
    services.node.abandon_requests(vm, filter, while_holding<size_t>(services, exchange.then(reply)));
  });
}

}  // namespace

bool is_for_a_guest(const HttpRequest& request) {
  return request.method == "PUT" && request.path.size() == 6 && request.path[3] == "inbox";
}

void add_inbox_routes(Router& router, const Services& services) {
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/inbox/{client}/{number}",
              .handler = [&services](const Exchange& exchange) { submit(services, exchange); },
              .parameters = {"method", "path", "content_type"},
              .access = Access::clients,
              .max_body = limits::kRequest});
  router.add({"GET", "/v1/vms/{vm}/id", on_core(services, identify), {}, Access::clients});
  router.add({"GET", "/v1/vms/{vm}/requests", on_core(services, list_requests)});
  router.add(
      {"POST", "/v1/vms/{vm}/abandon", on_core(services, abandon_requests), {"client", "number", "owner"}});
  router.add({"GET", "/v1/vms/{vm}/inbox", on_core(services, list_clients), {"after"}});
  router.add({"POST", "/v1/vms/{vm}/inbox/{client}", on_core(services, assign_client), {"owner"}});
  router.add({"DELETE", "/v1/vms/{vm}/inbox/{client}", on_core(services, forget_client)});
  router.add({"POST", "/v1/vms/{vm}/old-names-settled", on_core(services, settle_old_names)});
}

}  // namespace keel::host
