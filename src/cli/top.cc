// keel top
#include <sys/ioctl.h>
#include <unistd.h>

#include "cli/cli.h"
#include "cli/poll.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "net/timer.h"

namespace keel::cli {
namespace {

constexpr Duration kRefresh = 2s;
constexpr size_t kDefaultRows = 20;

const std::map<std::string, std::string> kOrders{{"rate", "requests_per_s"},
                                                 {"wait", "longest_wait_ms"},
                                                 {"errors", "errors_per_s"},
                                                 {"cpu", "cpu_share"},
                                                 {"bytes", "bytes_per_s"}};

struct Options {
  std::string selector;
  std::string sort = "rate";
  std::optional<size_t> rows;
  bool once = false;
};

double figure(const Json& vm, const std::string& name) {
  return vm.at("usage").is_null() ? 0 : vm.at("usage").value(name, 0.0);
}

std::string screen(const Json& vms, size_t most_rows) {
  std::map<std::string, double> sums;
  std::vector<std::vector<std::string>> rows{
      {"NAME", "STATE", "PRIMARY", "RATE/s", "ERRORS/s", "WAIT ms", "LONGEST ms", "OPEN", "CPU %", "KiB/s"}};
  for (const Json& vm : vms) {
    for (const auto& [order, name] : kOrders) sums[order] += figure(vm, name);
    if (rows.size() > most_rows) continue;
    const auto cell = [&](const char* name, double scale = 1) {
      return vm.at("usage").is_null() ? "-" : fmt::format("{:.1f}", scale * figure(vm, name));
    };
    rows.push_back({word(vm.at("name")), word(vm.at("state")), word(vm.at("primary")), cell("requests_per_s"),
                    cell("errors_per_s"), cell("mean_wait_ms"), cell("longest_wait_ms"),
                    word(vm.at("open_requests")), cell("cpu_share", 100), cell("bytes_per_s", 1.0 / KiB)});
  }
  return fmt::format(
      "{} VMs: {:.0f} instructions a second, {:.0f} errors, {:.1f} cores, {:.1f} MiB a second committed\n{}",
      vms.size(), sums["rate"], sums["errors"], sums["cpu"], sums["bytes"] / MiB, table(rows));
}

size_t rows_that_fit() {
  constexpr size_t kHeading = 3;
  winsize size{};
  return ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > kHeading ? size.ws_row - kHeading
                                                                                : kDefaultRows;
}

Result<Json> busiest_first(ApiClient& api, const Options& options) {
  return select_vms(api, options.selector).map([&](Json listing) {
    std::ranges::stable_sort(listing.at("vms").get_ref<Json::array_t&>(), std::greater(),
                             [name = kOrders.at(options.sort)](const Json& vm) { return figure(vm, name); });
    return listing;
  });
}

Result<> top(const Cli& cli, ApiClient& api, const Options& options) {
  if (options.once || cli.json() || isatty(STDOUT_FILENO) == 0) {
    return busiest_first(api, options).map([&](Json listing) {
      warn_if_partial(listing);
      auto& vms = listing.at("vms").get_ref<Json::array_t&>();
      const std::string text = screen(listing.at("vms"), options.rows.value_or(kDefaultRows));
      vms.resize(std::min(vms.size(), options.rows.value_or(SIZE_MAX)));
      cli.print(listing, text);
    });
  }
  while (!interrupted() && !output_is_lost()) {
    const Result<Json> listing = busiest_first(api, options);
    if (!listing && listing.error().code != Errc::unavailable) return pass_on(listing);
    // The stream `stdout` would spell this out.
    dprintf(STDOUT_FILENO, "\033[H\033[2J");
    cli.print({}, listing ? screen(listing->at("vms"), options.rows.value_or(rows_that_fit()))
                          : listing.error().message + "\n");
    poll_until({.pause = 50ms, .patience = kRefresh}, interrupted);
  }
  return {};
}

}  // namespace

void add_top_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(cli.root(), "top", "Show the busiest VMs' rate, errors, wait, CPU and bytes",
                       [&cli, options](ApiClient& api) { return top(cli, api, *options); });
  command.add_option("SELECTOR", options->selector, "Only the VMs that match, such as app=teller");
  command.add_option("--sort", options->sort, "What to rank them by")
      ->check(CLI::IsMember(kOrders))
      ->capture_default_str();
  command.add_option("--rows", options->rows, "How many (default: what fits, or 20; all with --json)");
  command.add_flag("--once", options->once, "Print one table, as it does when it has no terminal");
}

}  // namespace keel::cli
