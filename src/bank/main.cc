#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <deque>
#include <thread>

#include "bank/load.h"
#include "bank/operator_json.h"
#include "bank/service.h"
#include "net/descriptors.h"
#include "net/event_loop.h"
#include "net/io_thread.h"
#include "os/scheduling.h"
#include "os/standard_streams.h"
#include "outlet/conformance.h"
#include "outlet/http_outlet.h"
#include "protocol/limits.h"

namespace keel::bank {
namespace {

constexpr unsigned kMostConnectionThreads = 4;
constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;
constexpr Duration kFollowPeriod = 100ms;

struct Arguments {
  ClientOptions link;  // For `serve`, the address to listen on.
  std::filesystem::path data;
  uint64_t from = 0;
  bool follow = false;
  std::pair<double, double> reply_ms;
  Behaviour behaviour;
  double seconds = 0;
  Load load;
};

// Runs `use` with the address and credentials that the arguments name.
template <class Use>
Result<> with_link(const ClientOptions& link, Use use) {
  const auto address = parse_address(link.address);
  if (!address) return pass_on(address);
  const auto tls = Tls::load({link.ca, link.certificate, link.key});
  return tls ? use(*address, *tls) : pass_on(tls);
}

Result<> serve(const std::filesystem::path& data, const Address& address, const Tls& tls) {
  reserve_descriptors(64'000);  // Every host of a fleet keeps several connections open.
  ask_for_slice(0, kShortSlice);

  // Sockets and TLS cost several times what the ledger does.
  std::deque<IoThread> threads;
  std::vector<Executor> loops;
  while (loops.size() < std::min(kMostConnectionThreads, std::thread::hardware_concurrency() / 2)) {
    loops.push_back(threads.emplace_back("bank-net", EventLoop::Works::in_team).executor());
  }

  Result<> result;
  EventLoop ledger(EventLoop::Works::as_leader);
  boost::asio::signal_set signals(ledger.executor(), SIGINT, SIGTERM);
  signals.async_wait([&](auto...) { ledger.stop(); });
  const auto on_failure = [&](Error error) {
    result = tl::unexpected(std::move(error));
    ledger.stop();
  };
  auto service = Service::start(ledger.executor(), tls, {{data}, address, on_failure, loops});
  if (!service) return pass_on(service);
  fmt::print(stderr, "keel-bank: serving {} on {}\n", data.string(), (*service)->address());
  ledger.run();
  for (IoThread& thread : threads) thread.stop();
  service->reset();  // Ends the thread that may set `result`.
  return result;
}

void print_entries(const std::vector<AuditEntry>& entries) {
  for (const AuditEntry& entry : entries) fmt::print("{}\n", serialize(write_entry(entry)));
  std::fflush(stdout);
}

// Gives the offset at which the log ended.
Result<uint64_t> print_pages(const Arguments& arguments,
                             const std::function<Result<AuditPage>(uint64_t)>& read) {
  for (uint64_t offset = arguments.from;;) {
    const auto page = read(offset);
    if (!page) return pass_on(page);
    print_entries(page->entries);
    offset = page->next;
    if (!page->entries.empty()) continue;
    if (!arguments.follow) return offset;
    std::this_thread::sleep_for(kFollowPeriod);
  }
}

Result<> audit(const Arguments& arguments) {
  if (arguments.data.empty()) {
    return Client::create(arguments.link).and_then([&](const auto& client) {
      return print_pages(arguments, [&](uint64_t offset) { return client->audit(offset); }).map([](auto) {});
    });
  }
  LogReader reader({arguments.data});
  return print_pages(arguments, [&](uint64_t offset) { return reader.page(offset); })
      .and_then([&](uint64_t end) { return reader.last_entries(end); })
      .map(print_entries);
}

Result<> conform(const Address& address, const Tls& tls) {
  boost::asio::io_context context(1);
  const auto outlet = make_http_outlet(context.get_executor(), tls, address);
  size_t failed = 0;
  const auto verdicts = check_conformance(context, *outlet);
  for (const auto& [rule, failure] : verdicts) {
    failed += failure.empty() ? 0 : 1;
    fmt::print("{}\n",
               failure.empty() ? fmt::format("ok    {}", rule) : fmt::format("FAIL  {}: {}", rule, failure));
  }
  if (failed > 0) return fail(Errc::conflict, "{} of {} rules failed", failed, verdicts.size());
  return {};
}

Result<> measure(const Load& load, const Address& address, const Tls& tls) {
  boost::asio::io_context context(1);
  const auto outlet = make_http_outlet(context.get_executor(), tls, address);
  return run_load(context, *outlet, load).map([](const std::vector<Duration>& times) {
    const auto at = [&](size_t per_mille) { return to_ms(times[(times.size() - 1) * per_mille / 1000]); };
    fmt::print("{} swaps: p50 {:.3f} ms, p99 {:.3f} ms, p99.9 {:.3f} ms, worst {:.3f} ms\n", times.size(),
               at(500), at(990), at(999), at(1000));
  });
}

// The address is required unless the caller says otherwise.
CLI::Option* add_link(CLI::App* command, ClientOptions& link, const std::string& address_flag,
                      const std::string& role) {
  auto* address = command->add_option(address_flag, link.address, "The bank's address")->type_name("IP:PORT");
  address->needs(command->add_option("--ca", link.ca, "The authority's certificate")->type_name("FILE"));
  address->needs(command->add_option("--cert", link.certificate, "A certificate with the role " + role)
                     ->type_name("FILE"));
  address->needs(command->add_option("--key", link.key, "That certificate's key")->type_name("FILE"));
  return address->required();
}

void add_service_commands(CLI::App& app, Arguments& in, Result<>& result) {
  auto* command = app.add_subcommand("serve", "Run the bank until SIGTERM or SIGINT");
  command->add_option("--data", in.data, "The directory of its log")->type_name("DIR")->required();
  add_link(command, in.link, "--listen", "bank");
  command->callback([&] { result = with_link(in.link, std::bind_front(serve, in.data)); });

  command = app.add_subcommand("audit", "Print the audit log, one JSON object a line");
  auto* source = command->add_option_group("Source")->require_option(1);
  source->add_option("--data", in.data, "Read a bank's directory")->type_name("DIR");
  static_cast<CLI::Option_group*>(source)->add_option(
      add_link(command, in.link, "--bank", "operator")->required(false));
  command->add_option("--from", in.from, "An offset that the HTTP interface gave");
  command->add_flag("--follow", in.follow, "Wait for more");
  command->callback([&] { result = audit(in); });
}

void add_test_commands(CLI::App& app, Arguments& in, Result<>& result) {
  auto* command = app.add_subcommand("conform", "Test a service against the bank protocol");
  add_link(command, in.link, "--bank", "host");
  command->callback([&] { result = with_link(in.link, conform); });

  command = app.add_subcommand("load", "Time a service's answers to a steady flow of swaps");
  add_link(command, in.link, "--bank", "host");
  command->add_option("--rate", in.load.per_s, "Swaps a second, each in a batch of its own")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000));
  command->add_option("--swaps", in.load.swaps, "How many in all")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000'000));
  command->add_option("--bytes", in.load.bytes, "The size of each value")
      ->capture_default_str()
      ->check(CLI::Range(size_t{16}, limits::kValue));
  command->callback([&] { result = with_link(in.link, std::bind_front(measure, in.load)); });

  command = app.add_subcommand("behave", "Make answers late or lost; with no options, prompt again");
  add_link(command, in.link, "--bank", "operator");
  command->add_option("--reply-ms", in.reply_ms, "The median and p99 of the delay after a decision");
  command->add_option("--lose-reply", in.behaviour.lose_reply, "The share of batches left unanswered");
  command->add_option("--seed", in.behaviour.seed, "For the random draws");
  command->callback([&] {
    std::tie(in.behaviour.reply_median_ms, in.behaviour.reply_p99_ms) = in.reply_ms;
    result = Client::create(in.link).and_then([&](const auto& bank) { return bank->behave(in.behaviour); });
  });

  command = app.add_subcommand("stall", "Hold hosts' requests, then take them in random order");
  add_link(command, in.link, "--bank", "operator");
  command->add_option("--seconds", in.seconds, "How long; 0 ends a stall")
      ->required()
      ->check(CLI::Range(0.0, kMaxStallSeconds));
  command->callback([&] {
    const auto length = std::chrono::round<Duration>(1s * in.seconds);
    result = Client::create(in.link).and_then([&](const auto& bank) { return bank->stall(length); });
  });
}

}  // namespace
}  // namespace keel::bank

int main(int argc, char** argv) {
  using namespace keel::bank;
  keel::fill_closed_standard_streams();
  CLI::App app("A reference compare-and-swap service for Keel's outlet.", "keel-bank");
  app.require_subcommand(1);
  Arguments arguments;
  keel::Result<> result;
  add_service_commands(app, arguments, result);
  add_test_commands(app, arguments, result);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  if (!result) fmt::print(stderr, "keel-bank: {}\n", result.error().message);
  return result ? 0 : kExitFailure;
}
