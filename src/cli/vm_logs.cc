// keel vm logs
#include "cli/vm_logs.h"

#include <thread>

#include "cli/text.h"
#include "client/console_headers.h"
#include "client/number.h"
#include "client/utf8.h"

namespace keel::cli {
namespace {

constexpr Duration kWait = 10s;
constexpr Duration kPatience = 10s;
constexpr Duration kPause = 100ms;

struct Options {
  std::string vm;
  size_t last = SIZE_MAX;
  bool follow = false;
};

struct Page {
  std::string text;
  std::string cursor;
  uint64_t earlier = 0;
  uint64_t later = 0;
  uint64_t skipped = 0;
  uint64_t undone = 0;
};

Result<Page> read_page(ApiClient& api, const std::string& vm, const std::string& after = "",
                       Duration wait = {}) {
  const std::string query =
      after.empty() ? "" : fmt::format("?after={}&wait_ms={}", url_escape(after), wait / 1ms);
  return api.call({.target = vm_target(vm) + "/console" + query, .timeout = wait + kPatience})
      .map([](HttpResponse response) {
        const auto count = [&](const char* name) {
          return parse_number(response.headers[name], name).value_or(0);
        };
        return Page{std::move(response.body), response.headers[kCursorHeader], count(kEarlierHeader),
                    count(kLaterHeader),      count(kSkippedHeader),           count(kUndoneHeader)};
      });
}

void warn_of_gaps(const Page& page) {
  if (page.undone > 0)
    fmt::print(stderr, "keel: the VM was recovered by force, which undid the last {} bytes above\n",
               page.undone);
  if (page.skipped > 0)
    fmt::print(stderr, "keel: {} bytes are missing here, which the VM no longer keeps\n", page.skipped);
}

// Nothing if the text does not show where the first of them begins.
std::optional<size_t> start_of_last(std::string_view text, size_t lines) {
  size_t start = text.size();
  for (; lines > 0; --lines) {
    const size_t end = start < 2 ? std::string_view::npos : text.rfind('\n', start - 2);
    if (end == std::string_view::npos) return std::nullopt;
    start = end + 1;
  }
  return start;
}

// It stops where the console ended at first, or it might never catch up.
Result<Page> read_all(ApiClient& api, const std::string& vm) {
  Result<Page> all = read_page(api, vm, "start");
  while (all && all->later > 0) {
    const Result<Page> page = read_page(api, vm, all->cursor);
    if (!page) return pass_on(page);
    if (page->skipped + page->undone > 0) all->text.clear();  // What is shown has no gap.
    all->text += page->text;
    all->cursor = page->cursor;
    all->later = std::min(page->later, all->later - std::min(all->later, page->text.size()));
  }
  return all;
}

Result<Page> read_past(ApiClient& api, const Options& options) {
  Result<Page> past = read_page(api, options.vm);
  if (past && past->earlier > 0 && !start_of_last(past->text, options.last)) past = read_all(api, options.vm);
  if (past) past->text.erase(0, start_of_last(past->text, options.last).value_or(0));
  return past;
}

// Prints pieces of a text. A terminal and JSON need whole characters, and a pipe gets each byte as it comes.
class Printer {
 public:
  Printer(const Cli& cli, std::string vm) : json_(cli.json()), vm_(std::move(vm)) {}

  void print(const Page& page) {
    warn_of_gaps(page);
    unprinted_ += page.text;
    std::string_view text = json_ || terminal_ ? whole_characters(unprinted_) : unprinted_;
    if (!json_ && terminal_ && text.ends_with('\r')) text.remove_suffix(1);
    if (text.size() + page.skipped + page.undone == 0) return;
    const std::string out =
        json_
            ? to_text({{"vm", vm_}, {"console", text}, {"skipped", page.skipped}, {"undone", page.undone}}) +
                  "\n"
            : guest_text(text);
    std::fwrite(out.data(), 1, out.size(), stdout);
    unprinted_.erase(0, text.size());
  }

 private:
  const bool json_;
  const bool terminal_ = isatty(STDOUT_FILENO) != 0;
  const std::string vm_;
  std::string unprinted_;
};

bool may_pass(const Error& error) {
  return error.code == Errc::unavailable || error.code == Errc::unknown || error.code == Errc::busy;
}

Result<> follow(const Cli& cli, ApiClient& api, const std::string& vm, const Page& past) {
  Printer printer(cli, vm);
  printer.print(past);
  bool waiting = false;
  for (std::string cursor = past.cursor; !output_is_lost();) {
    const Result<Page> page = read_page(api, vm, cursor, kWait);
    if (page) {
      printer.print(*page);
      cursor = page->cursor;
    } else if (page.error().code == Errc::not_found) {
      fmt::print(stderr, "keel: {} has been deleted\n", vm);
      break;
    } else if (may_pass(page.error())) {
      if (!waiting) fmt::print(stderr, "keel: waiting for {}: {}\n", vm, page.error().message);
      std::this_thread::sleep_for(kPause);
    } else {
      return pass_on(page);
    }
    waiting = !page;
  }
  return {};
}

Result<> logs(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<Page> past = read_past(api, options);
  if (!past) return pass_on(past);
  if (options.follow) return follow(cli, api, options.vm, *past);
  cli.print({{"vm", options.vm}, {"console", past->text}}, guest_text(past->text));
  return {};
}

}  // namespace

void add_vm_logs_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cli.api_command(vm, "logs", "Print a guest's committed console output",
                                       [&cli, options](ApiClient& api) { return logs(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  command.add_flag("-f,--follow", options->follow, "Go on printing, through moves, failovers and restarts");
  command.add_option("-n,--last,--tail", options->last,
                     "Only so many past lines (default: all that are kept)");
}

}  // namespace keel::cli
