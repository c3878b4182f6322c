// keel events
#include <boost/asio/io_context.hpp>
#include <list>
#include <sstream>

#include "cli/every_host.h"
#include "cli/text.h"
#include "client/errors.h"
#include "net/timer.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string host;
  size_t last = 50;
  bool follow = false;
};

std::string event_text(const Json& event) {
  std::string line = fmt::format("{}  {:<6}  {:<18}", time_text(event.at("time_ns")), word(event.at("host")),
                                 word(event.at("kind")));
  if (!is_blank(event.at("vm")))
    line += fmt::format("  {} g{}", word(event.at("vm")), word(event.at("generation")));
  if (!is_blank(event.at("detail"))) line += "  " + word(event.at("detail"));
  return line;
}

// Reads every host's log at once, so that a silent host delays no other.
class Reader {
 public:
  Reader(const Cli& cli, const Options& options, const Tls& tls)
      : cli_(cli), options_(options), http_(context_.get_executor(), tls, {.spare_connections = 0}) {}

  void add(std::string host, Address address) {
    ask(sources_.emplace_back(context_.get_executor(), std::move(host), std::move(address)));
    ++catching_up_;
  }

  void run() {
    const auto busy = boost::asio::make_work_guard(context_);
    while (catching_up_ > 0) context_.run_one();
    for (const auto& [time, event] : past_) print(event);
    while (options_.follow && !output_is_lost()) context_.run_one();
  }

 private:
  struct Source {
    Source(const Executor& executor, std::string name, Address api)
        : host(std::move(name)), address(std::move(api)), retry(executor) {}

    std::string host;
    Address address;
    Timer retry;
    std::string cursor;
    bool caught_up = false;
    bool silent = false;
  };

  void ask(Source& source) {
    const Duration wait = source.caught_up && !source.silent ? 10s : 0s;
    const std::string after = source.cursor.empty() && options_.last == 0 ? "end" : source.cursor;
    const std::string target =
        fmt::format("/v1/hosts/{}/events?after={}&wait_ms={}", source.host, url_escape(after), wait / 1ms);
    http_.send(source.address, {.target = target, .timeout = wait + 2s},
               [this, &source](Result<HttpResponse> answer) {
                 take(source, std::move(answer).and_then(check_response));
               });
  }

  void take(Source& source, Result<HttpResponse> page) {
    if (!page && !source.silent)
      fmt::print(stderr, "keel: no events from {}: {}\n", source.host, page.error().message);
    source.silent = !page;
    if ((!page || page->body.empty()) && !std::exchange(source.caught_up, true)) --catching_up_;
    if (page) {
      source.cursor = page->headers[kCursorHeader];
      std::istringstream lines(page->body);
      for (std::string line; std::getline(lines, line);)
        parse_json(line).map([this](Json event) { keep(std::move(event)); });
    }
    if (!source.caught_up || options_.follow)
      source.retry.after(page ? 0s : 1s, [this, &source] { ask(source); });
  }

  void keep(Json event) {
    if (!options_.vm.empty() && event.at("vm") != options_.vm) return;
    if (catching_up_ == 0 || options_.last == 0) return print(event);
    const int64_t time = event.at("time_ns");
    past_.emplace(time, std::move(event));
    if (past_.size() > options_.last) past_.erase(past_.begin());
  }

  void print(const Json& event) const {
    fmt::print("{}\n", cli_.json() ? to_text(event) : event_text(event));
    std::fflush(stdout);
  }

  const Cli& cli_;
  const Options& options_;
  boost::asio::io_context context_{1};
  HttpClient http_;
  std::list<Source> sources_;
  size_t catching_up_ = 0;
  std::multimap<int64_t, Json> past_;  // By time.
};

Result<> events(const Cli& cli, ApiClient& api, const Options& options) {
  const auto hosts = EveryHost::find(cli, api);
  if (!hosts) return pass_on(hosts);
  Reader reader(cli, options, api.tls());
  bool found = false;
  for (const auto& [host, address] : (*hosts)->addresses()) {
    if (!options.host.empty() && host != options.host) continue;
    reader.add(host, address);
    found = true;
  }
  if (!found) return fail(Errc::not_found, "there is no host named {}", options.host);
  reader.run();
  return {};
}

}  // namespace

void add_events_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(cli.root(), "events", "Print the hosts' events, oldest first",
                       [&cli, options](ApiClient& api) { return events(cli, api, *options); });
  command.add_flag("-f,--follow", options->follow, "Go on printing new ones");
  command.add_option("--last", options->last, "How many past events")->capture_default_str();
  command.add_option("--vm", options->vm, "Only this VM's")->type_name("VM");
  command.add_option("--host", options->host, "Only this host's")->type_name("HOST");
}

}  // namespace keel::cli
