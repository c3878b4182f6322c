// keel vm send|requests|abandon|clients|assign|forget
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <list>
#include <random>
#include <thread>

#include "cli/cli.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "client/audit_header.h"
#include "outlet/bank_json.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/submission.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string body;
  std::string client{kCommonClient};
  std::string owner;
  uint64_t number = 0;
  std::string tag;
  HttpFields parameters;
  bool old_names_settled = false;
};

// The request may be on its way, and sending it again under a new number would run it twice.
void say_if_interrupted(std::string text) {
  static std::list<std::string> said;  // None is changed, since a handler may be reading it.
  static std::atomic<const std::string*> last_words;
  last_words = &said.emplace_back(std::move(text));
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) {
      const std::string& words = *last_words;
      std::ignore = write(STDERR_FILENO, words.data(), words.size());
      _exit(static_cast<int>(Exit::interrupted));
    });
  }
}

// A tag ends with a dot and the id of the VM that it was made for, so that no repeat runs in a namesake.
HttpFields headers_for(const std::string& tag) {
  HttpFields headers;
  const size_t dot = tag.find('.');
  if (!tag.empty() && dot != 0) headers[kTagHeader] = tag.substr(0, dot);
  if (dot != std::string::npos) headers[kVmIdHeader] = tag.substr(dot + 1);
  return headers;
}

// A request waits in vain if its VM is halted or its bank is silent. An operator may see which.
Error with_state_of_vm(ApiClient& api, const std::string& name, Error error) {
  if (error.code != Errc::unknown && error.code != Errc::unavailable) return error;
  const Result<Json> vm = api.get_vm(name);
  // Every message contains an empty reason.
  if (vm && error.message.find(vm->value("reason", "")) == std::string::npos)
    error.message += "\n" + printable(describe_state(*vm));
  return error;
}

// Ends the tag with the id of the VM that now has the name.
Result<Addressee> address(ApiClient& api, Options& options) {
  Result<Addressee> to;
  // A host that is cut from the others answers probes, and then waits for a primary.
  for (const Duration timeout : {2s, 2s, 4s, 10s}) {
    to = api.identify(options.vm, options.client, timeout);
    if (to || (to.error().code != Errc::unavailable && to.error().code != Errc::unknown &&
               to.error().code != Errc::busy))
      break;
    if (to.error().code == Errc::busy) std::this_thread::sleep_for(1s);
    if (to.error().code != Errc::unavailable) api.change_host();  // A silent one has been left already.
  }
  if (!to && to.error().code != Errc::unavailable && to.error().code != Errc::unknown) return to;
  if (!to) {
    const Error unsent{Errc::unavailable, "the request was not sent: " + to.error().message};
    return tl::unexpected(with_state_of_vm(api, options.vm, unsent));
  }
  options.tag = options.tag.substr(0, options.tag.find('.')) + "." + to->vm_id;
  return to;
}

std::string advice(const Options& options) {
  return fmt::format("To learn the outcome, send it again with --client {} --number {}{}", options.client,
                     options.number, options.tag.empty() ? "" : " --tag " + options.tag);
}

Result<Reply> submit(ApiClient& api, const Options& options, const std::string& body) {
  say_if_interrupted(fmt::format("keel: interrupted. {}\n", advice(options)));
  HttpFields headers = headers_for(options.tag);
  headers[kAuditHeader] = "true";
  const uint64_t session = std::random_device()();
  if (options.number != 0) headers[kAwaitsHeader] = fmt::format("{} 1 {}", session, options.number);
  Result<Reply> reply =
      api.submit(options.vm, options.client, options.number, body, 300s, options.parameters, headers);
  // If this is lost, the VM only keeps the reply for longer.
  if (reply) {
    std::ignore = api.call_once(
        {.target = vm_target(options.vm) + "/id",
         .headers = {{kClientHeader, options.client}, {kAwaitsHeader, fmt::format("{} 2", session)}},
         .timeout = 200ms});
  }
  if (reply) return reply;
  const Error error = with_state_of_vm(api, options.vm, reply.error());
  const auto& [code, message, reason] = error;
  if (code == Errc::abandoned)
    return fail(code, "{}\nIt will not run again, but its swaps may have been made", message);
  if (code == Errc::too_old) {
    return reword(error, "{}\n`keel trace {} {} {}` shows any of its swaps that the VM still remembers",
                  message, options.vm, options.client, options.number);
  }
  if (code == Errc::unknown) return fail(code, "{}\n{}", message, advice(options));
  return tl::unexpected(error);
}

// A host that is cut off may have given the id of a deleted VM, or the name may have changed hands since.
Result<Reply> submit_to_present_vm(ApiClient& api, Options& options, const std::string& body) {
  const auto attempt = [&] {
    return address(api, options).and_then([&](const Addressee& to) -> Result<Reply> {
      if (!to.name_reused) return submit(api, options, body);
      return fail(Errc::id_required,
                  "the request was not sent, since an earlier VM named {} may have run number {}. If the "
                  "request is new, or was first sent to the present VM, add --tag {}",
                  options.vm, options.number, options.tag);
    });
  };
  Result<Reply> reply = attempt();
  return !reply && reply.error().is(reason::kOtherVm) ? attempt() : reply;
}

// A number that the user gave may have been sent before.
Result<Reply> submit_numbered(ApiClient& api, Options& options, const std::string& body) {
  const bool is_repeat = !options.tag.empty();
  Result<Reply> reply = options.tag.find('.') == std::string::npos ? submit_to_present_vm(api, options, body)
                                                                   : submit(api, options, body);
  if (reply) return reply;
  const auto& [code, message, reason] = reply.error();
  if (code == Errc::abandoned || code == Errc::too_old || code == Errc::unknown || code == Errc::conflict)
    return reply;
  // These pass with time, so an earlier command may have got further.
  const bool passing = code == Errc::unavailable || code == Errc::busy || code == Errc::not_found;
  if (!passing && !is_repeat) return reply;
  return fail(Errc::unknown, "{}\nAn earlier try with this number may have run. {}", message,
              advice(options));
}

// Another command, on any machine, may draw the same number. The tag makes the VM refuse the second of them.
Result<Reply> submit_new(ApiClient& api, Options& options, const std::string& body) {
  std::random_device random;
  options.tag = fmt::format("{:08x}{:08x}", random(), random());
  Result<Reply> reply;
  for (uint64_t tries = 1;; ++tries) {
    const std::string last_tag = options.tag;
    const Result<Addressee> to = address(api, options);
    if (!to) return pass_on(to);
    const std::optional<uint64_t> next = to->next_number();
    if (!next) {
      return fail(Errc::conflict, "the numbers of the client {} have run out: choose another with --client",
                  options.client);
    }
    // Another try would end as the last has, unless the VM has said something new.
    if (!reply && ((reply.error().is(reason::kOnlyTry) && to->floor < options.number) ||
                   (reply.error().is(reason::kOtherVm) && options.tag == last_tag)))
      return reply;
    // By growing steps, so that commands which have met do not meet again.
    options.number = std::max(*next, options.number) + 1000 * (random() % (tries * tries));
    reply = submit(api, options, body);
    // Each of these proves that the request has not run.
    if (reply || !(reply.error().is(reason::kNumberUsed) || reply.error().is(reason::kOnlyTry) ||
                   reply.error().is(reason::kOtherVm)))
      return reply;
  }
}

// Opening /dev/stdin would start a file again from its beginning.
Result<std::string> read_request() {
  std::string body(limits::kRequest + 1, '\0');
  for (size_t size = 0; size < body.size();) {
    const ssize_t got = read(STDIN_FILENO, &body[size], body.size() - size);
    if (got == 0) return body.substr(0, size);
    if (got > 0) {
      size += got;
    } else if (errno == EAGAIN) {
      pollfd input{STDIN_FILENO, POLLIN, 0};
      poll(&input, 1, -1);
    } else if (errno != EINTR) {
      return fail(Errc::io, "cannot read standard input: {}", std::strerror(errno));
    }
  }
  return fail(Errc::too_large, "standard input is larger than the limit of {} bytes", limits::kRequest);
}

Result<> send(Cli& cli, ApiClient& api, Options options, bool numbered) {
  const Result<std::string> body = options.body == "-" ? read_request() : options.body;
  if (!body) return pass_on(body);
  const Result<Reply> reply =
      numbered ? submit_numbered(api, options, *body) : submit_new(api, options, *body);
  if (!reply) return pass_on(reply);
  std::signal(SIGPIPE, SIG_IGN);  // The number must be told even if the reply's reader has left.
  cli.print({{"vm", options.vm},
             {"client", options.client},
             {"number", options.number},
             {"primary", reply->primary.value},
             {"reply", reply->body},
             {"reply_base64", bank::to_base64(reply->body)}},
            guest_text(reply->body) + (options.body == "-" || reply->body.ends_with('\n') ? "" : "\n"));
  if (output_is_lost()) fmt::print(stderr, "keel: the reply is lost. {}\n", advice(options));
  if (http_guest::status_of(reply->body) != 0 && http_guest::is_by_keel(reply->body)) {
    fmt::print(stderr, "keel: this reply is Keel's own, not the program's, and the request may have run\n");
    cli.set_exit(Exit::unknown);
  }
  return {};
}

Result<> list_clients(const Cli& cli, ApiClient& api, const std::string& vm) {
  Json clients = Json::array();
  for (Json after = ""; !after.is_null();) {
    const Result<Json> page = api.get(vm_target(vm) + "/inbox?after=" + url_escape(after.get<std::string>()));
    if (!page) return pass_on(page);
    clients.insert(clients.end(), page->at("clients").begin(), page->at("clients").end());
    after = page->at("next");
  }
  std::ranges::sort(clients.get_ref<Json::array_t&>(), {},
                    [](const Json& client) { return std::tie(client.at("name"), client.at("owner")); });
  std::vector<std::vector<std::string>> rows{{"CLIENT", "OWNER", "LAST NUMBER", "FLOOR", "REPLIES", "OPEN"}};
  for (const Json& client : clients) {
    auto& row = rows.emplace_back();
    for (const char* field : {"name", "owner", "last_number", "floor", "replies", "open_requests"})
      row.push_back(printable(word(client.at(field))));
  }
  cli.print({{"vm", vm}, {"clients", std::move(clients)}}, table(rows));
  return {};
}

Result<> list_requests(const Cli& cli, ApiClient& api, const std::string& vm) {
  return api.get(vm_target(vm) + "/requests").map([&](const Json& listed) {
    std::vector<std::vector<std::string>> rows{
        {"CLIENT", "NUMBER", "OWNER", "STATE", "AGE", "KEY", "REQUEST"}};
    for (const Json& request : listed.at("requests")) {
      auto& row = rows.emplace_back();
      for (const char* field : {"client", "number", "owner", "state"})
        row.push_back(printable(word(request.at(field))));
      row.push_back(fmt::format("{:.1f} s", request.at("age_ms").get<double>() / 1000));
      for (const char* field : {"key", "request"})
        row.push_back(printable(word(request.value(field, Json()))));
    }
    cli.print({{"vm", vm}, {"requests", listed.at("requests")}}, table(rows));
  });
}

Result<> abandon(const Cli& cli, ApiClient& api, const Options& options) {
  std::string target = vm_target(options.vm) + "/abandon";
  char separator = '?';
  for (const auto& [name, value] : options.parameters)
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  return api.json("POST", target).map([&](Json done) {
    done["at_least"] = api.was_in_doubt();  // Each attempt counts only those that it ended.
    cli.print(done,
              fmt::format("Requests of {} that were ended: {}{}\n", options.vm, word(done.at("abandoned")),
                          api.was_in_doubt() ? " or more, since an attempt went unanswered" : ""));
  });
}

std::string client_target(const Options& options) {
  return vm_target(options.vm) + "/inbox/" + url_escape(options.client);
}

}  // namespace

void add_vm_inbox_commands(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();

  CLI::App& sending = *cli.api_command(
      vm, "send", "Send a guest one request, and print its reply", [&cli, &vm, options](ApiClient& api) {
        return send(cli, api, *options, vm.get_subcommand("send")->count("--number") > 0);
      });
  sending.add_option("VM", options->vm)->required();
  sending.add_option("REQUEST", options->body, "Its text, or - for standard input")->required();
  sending.add_option("--client", options->client, "Who is asking")->capture_default_str();
  CLI::Option* number = sending.add_option("--number", options->number,
                                           "A repeated number gets the first reply (default: a new one)");
  sending.add_option("--tag", options->tag, "Names the request's VM, as a command's message gives it")
      ->needs(number);
  for (const auto& [flag, parameter, summary] :
       {std::tuple{"--method", "method", "For a VM with --http (default: POST)"},
        std::tuple{"--path", "path", "For a VM with --http (default: /)"},
        std::tuple{"--content-type", "content_type", "For a VM with --http (default: none)"}}) {
    sending.add_option_function<std::string>(
        flag, [options, name = parameter](const std::string& value) { options->parameters[name] = value; },
        summary);
  }

  cli.api_command(vm, "requests", "List the requests that a VM has not answered, the oldest first",
                  [&cli, options](ApiClient& api) { return list_requests(cli, api, options->vm); })
      ->add_option("VM", options->vm)
      ->required();

  CLI::App& abandoning =
      *cli.api_command(vm, "abandon", "End open requests: their clients get the final answer `abandoned`",
                       [&cli, options](ApiClient& api) { return abandon(cli, api, *options); });
  abandoning.add_option("VM", options->vm)->required();
  for (const auto& [parameter, summary] :
       {std::pair{"client", "Those sent under this name"},
        std::pair{"owner", "Those of this certificate's holder, as in client:branch-7"},
        std::pair{"number", "Only those with this number"}}) {
    abandoning.add_option_function<std::string>(
        fmt::format("--{}", parameter),
        [options, name = parameter](const std::string& value) { options->parameters[name] = value; },
        summary);
  }

  CLI::App& listing = *cli.api_command(
      vm, "clients", "List the names that have sent a VM requests, and whose they are",
      [&cli, options](ApiClient& api) {
        const Result<Json> settled = options->old_names_settled
                                         ? api.json("POST", vm_target(options->vm) + "/old-names-settled")
                                         : Json();
        return settled.and_then([&](const Json&) { return list_clients(cli, api, options->vm); });
      });
  listing.add_option("VM", options->vm)->required();
  listing.add_flag(
      "--old-names-settled", options->old_names_settled,
      "Confirm that no other holder will repeat a request of a name that an older release retired");

  CLI::App& assigning = *cli.api_command(
      vm, "assign", "Give a client's name, with its numbers and replies, to a certificate's holder",
      [&cli, options](ApiClient& api) {
        const std::string target = client_target(*options) + "?owner=" + url_escape(options->owner);
        return api.json("POST", target).map([&](const Json& done) {
          cli.print(done,
                    fmt::format("{} of {} belongs to {}\n", options->client, options->vm, options->owner));
        });
      });
  assigning.add_option("VM", options->vm)->required();
  assigning.add_option("CLIENT", options->client)->required();
  assigning.add_option("OWNER", options->owner, "A certificate's role and name, as in client:branch-7")
      ->required();

  CLI::App& forgetting = *cli.api_command(
      vm, "forget", "Drop a client's replies and free its name. Its numbers stay used",
      [&cli, options](ApiClient& api) {
        return api.json("DELETE", client_target(*options)).map([&](const Json& done) {
          cli.print(done, fmt::format("{} has forgotten {}\n", options->vm, options->client));
        });
      });
  forgetting.add_option("VM", options->vm)->required();
  forgetting.add_option("CLIENT", options->client)->required();
}

}  // namespace keel::cli
