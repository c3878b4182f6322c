// keel vm send|requests|abandon|clients|assign|forget
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "cli/cli.h"
#include "cli/text.h"
#include "cli/vm_inputs.h"
#include "config/files.h"
#include "outlet/bank_json.h"
#include "protocol/limits.h"
#include "protocol/submission.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string body;
  std::string client{kCommonClient};
  std::string owner;
  uint64_t number = 0;
  HttpFields parameters;
};

// The request may be on its way, and sending it again under a new number would run it twice.
void say_if_interrupted(std::string text) {
  static std::string last_words;
  last_words = std::move(text);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) {
      std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
      _exit(static_cast<int>(Exit::interrupted));
    });
  }
}

Result<> send(const Cli& cli, ApiClient& api, const Options& options, bool numbered) {
  const Result<std::string> body =
      options.body == "-" ? read_file("/dev/stdin", limits::kRequest) : options.body;
  if (!body) return pass_on(body);
  const uint64_t number = numbered ? options.number : number_from_clock();
  const std::string advice =
      fmt::format("To learn the outcome, send it again with --client {} --number {}", options.client, number);
  say_if_interrupted(fmt::format("keel: interrupted. {}\n", advice));
  const Result<Reply> reply = api.submit(options.vm, options.client, number, *body, 300s, options.parameters);
  if (!reply && reply.error().code == Errc::unknown)
    return fail(Errc::unknown, "{}\n{}", reply.error().message, advice);
  if (!reply) return pass_on(reply);
  cli.print({{"vm", options.vm},
             {"client", options.client},
             {"number", number},
             {"primary", reply->primary.value},
             {"reply", reply->body},
             {"reply_base64", bank::to_base64(reply->body)}},
            guest_text(reply->body) + (options.body == "-" || reply->body.ends_with('\n') ? "" : "\n"));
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
    std::vector<std::vector<std::string>> rows{{"CLIENT", "NUMBER", "OWNER", "STATE", "AGE"}};
    for (const Json& request : listed.at("requests")) {
      auto& row = rows.emplace_back();
      for (const char* field : {"client", "number", "owner", "state"})
        row.push_back(printable(word(request.at(field))));
      row.push_back(fmt::format("{:.1f} s", request.at("age_ms").get<double>() / 1000));
    }
    cli.print({{"vm", vm}, {"requests", listed.at("requests")}}, table(rows));
  });
}

Result<> abandon(const Cli& cli, ApiClient& api, const Options& options) {
  std::string target = vm_target(options.vm) + "/abandon";
  char separator = '?';
  for (const auto& [name, value] : options.parameters)
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  return api.json("POST", target).map([&](const Json& done) {
    cli.print(done,
              fmt::format("Requests of {} that were ended: {}\n", options.vm, word(done.at("abandoned"))));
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
  sending.add_option("--number", options->number,
                     "A repeated number gets the first reply (default: from the clock)");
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

  cli.api_command(vm, "clients", "List the names that have sent a VM requests, and whose they are",
                  [&cli, options](ApiClient& api) { return list_clients(cli, api, options->vm); })
      ->add_option("VM", options->vm)
      ->required();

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
      vm, "forget", "Forget a client's numbers, so that they can run again", [&cli, options](ApiClient& api) {
        return api.json("DELETE", client_target(*options)).map([&](const Json& done) {
          cli.print(done, fmt::format("{} has forgotten {}\n", options->vm, options->client));
        });
      });
  forgetting.add_option("VM", options->vm)->required();
  forgetting.add_option("CLIENT", options->client)->required();
}

}  // namespace keel::cli
