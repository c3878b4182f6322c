// Each VM gets a process of its own. So a command is written for one VM, and shares nothing with its other
// runs.
#include "cli/each_vm.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <set>
#include <sstream>

#include "cli/selector.h"
#include "cli/text.h"
#include "config/files.h"

namespace keel::cli {
namespace {

constexpr size_t kAtOnce = 32;
constexpr const char* kYes = "--yes";

// The commands of `keel vm` that can be for many. Any other needs a selector that matches one VM.
const std::set<std::string> kForMany{"show",  "logs", "clients", "assign", "stop",
                                     "start", "move", "label",   "grow",   "set"};
// These too, but they destroy what their VMs hold, and so need --yes.
const std::set<std::string> kDestructive{"restart", "delete", "forget"};
// These list for many. Their options are about ids, which are one VM's.
const std::set<std::string> kLists{"calls", "swaps", "requests"};
// These name a VM that has no record.
const std::set<std::string> kByNameOnly{"create", "import", "discard"};

struct Run {
  std::string vm;
  int out = -1;
  int errors = -1;
};

struct Ran {
  Exit exit = Exit::failed;
  std::string out;
  std::string errors;
};

std::string take_output(int descriptor) {
  std::string text = read_file(fmt::format("/proc/self/fd/{}", descriptor), SIZE_MAX).value_or("");
  close(descriptor);
  return text;
}

void choose(CLI::Option& option, const std::string& vm) {
  option.clear();
  option.add_result(vm);
  option.run_callback();
}

// Ctrl-C reaches the running processes too, which say how far they got. No more are started.
Result<std::map<std::string, Ran>> run_all(CLI::Option& option, const std::vector<std::string>& vms,
                                           const std::function<Exit()>& run) {
  std::map<pid_t, Run> running;
  std::map<std::string, Ran> results;
  Progress progress;
  for (size_t next = 0; !running.empty() || (next < vms.size() && !interrupted());) {
    if (running.size() < kAtOnce && next < vms.size() && !interrupted()) {
      const Run one{vms[next++], memfd_create("out", 0), memfd_create("errors", 0)};
      const pid_t child = one.out < 0 || one.errors < 0 ? -1 : fork();
      if (child < 0)
        return fail(Errc::unknown, "cannot start a process for {}: {}", one.vm, std::strerror(errno));
      if (child == 0) {
        dup2(one.out, STDOUT_FILENO);
        dup2(one.errors, STDERR_FILENO);
        Progress::silence();
        choose(option, one.vm);
        const Exit exit = run();
        std::fflush(stdout);
        _exit(static_cast<int>(exit));
      }
      running[child] = one;
      continue;
    }
    progress.show(
        fmt::format("{} {} of {} VMs",
                    Progress::bar(static_cast<double>(results.size()) / static_cast<double>(vms.size())),
                    results.size(), vms.size()));
    int status = 0;
    const auto ended = running.extract(waitpid(-1, &status, WNOHANG));
    if (!ended) {
      usleep(2000);
      continue;
    }
    const Run& one = ended.mapped();
    results[one.vm] = {WIFEXITED(status) ? static_cast<Exit>(WEXITSTATUS(status)) : Exit::unknown,
                       take_output(one.out), take_output(one.errors)};
  }
  return results;
}

// A line about one VM names it already, and anything longer gets a heading.
std::string headed(const std::string& vm, const std::string& text) {
  if (text.empty() || (text.starts_with(vm) && text.find('\n') + 1 == text.size())) return text;
  return fmt::format("== {}\n{}{}", vm, text, text.ends_with('\n') ? "" : "\n");
}

Exit print_all(const Cli& cli, const std::vector<std::string>& vms,
               const std::map<std::string, Ran>& results) {
  Json each = Json::object();
  std::vector<std::string> failed;
  std::vector<std::string> not_begun;
  std::set<Exit> failures;
  std::string text;
  for (const std::string& vm : vms) {
    const auto ran = results.find(vm);
    if (ran == results.end()) {
      not_begun.push_back(vm);
      continue;
    }
    const auto& [exit, out, errors] = ran->second;
    if (cli.json()) each[vm] = parse_json(out).value_or(Json());
    text += headed(vm, out);
    if (!errors.empty()) fmt::print(stderr, "{}: {}", vm, errors);
    if (exit == Exit::ok) continue;
    failed.push_back(vm);
    failures.insert(exit);
  }
  cli.print({{"vms", std::move(each)}, {"failed", failed}, {"not_begun", not_begun}}, text);
  if (!failed.empty())
    fmt::print(stderr, "keel: it failed for {} of {} VMs: {}\n", failed.size(), vms.size(), some_of(failed));
  if (!not_begun.empty()) fmt::print(stderr, "keel: nothing was done to {}\n", some_of(not_begun));
  if (interrupted()) return Exit::interrupted;
  if (failed.empty()) return Exit::ok;
  // Some of these codes promise that nothing was done.
  return failures.size() == 1 && failed.size() == vms.size() ? *failures.begin() : Exit::failed;
}

// Its connections and their threads are gone when it returns, as a fork needs.
Result<std::vector<std::string>> matching(const Cli& cli, const std::string& selector) {
  return cli.connect()
      .and_then([&](ApiClient api) { return select_vms(api, selector); })
      .map([](const Json& listing) {
        std::vector<std::string> names;
        for (const Json& vm : listing.at("vms")) names.push_back(vm.at("name"));
        return names;
      });
}

CLI::Option* vm_option(CLI::App& command) {
  if (command.get_name() == "trace" && command.count("--key") > 0) return nullptr;  // It asks many by itself.
  return kByNameOnly.contains(command.get_name()) ? nullptr : command.get_option_no_throw("VM");
}

bool is_among(const std::set<std::string>& names, const CLI::App& command) {
  return command.get_parent()->get_name() == "vm" && names.contains(command.get_name());
}

bool is_for_many(const CLI::App& command) {
  // The output of many is printed when all have ended, which followers never do.
  if (const CLI::Option* follow = command.get_option_no_throw("--follow");
      follow != nullptr && !follow->empty())
    return false;
  if (is_among({"accept"}, command)) return command.count("--listed") > 0;
  if (is_among(kLists, command))
    return command
        .get_options([](const CLI::Option* option) { return option->nonpositional() && !option->empty(); })
        .empty();
  return is_among(kForMany, command) || is_among(kDestructive, command) ||
         command.get_parent()->get_name() == "backup";
}

}  // namespace

void accept_selectors(CLI::App& app) {
  for (CLI::App* command : app.get_subcommands({})) {
    accept_selectors(*command);
    CLI::Option* option = vm_option(*command);
    if (option == nullptr) continue;
    option->description("A name, or a selector such as app=teller");
    if (is_among(kDestructive, *command))
      command->add_flag(kYes)->description("Do it to every VM that the selector matches");
  }
}

Result<Exit> for_each_vm(Cli& cli, CLI::App& command, const std::function<Exit()>& run) {
  CLI::Option* option = vm_option(command);
  if (option == nullptr || option->count() != 1 || !Selector::is_one(option->results().front())) return run();
  const std::string selector = option->results().front();
  const Result<std::vector<std::string>> vms = matching(cli, selector);
  if (!vms) return pass_on(vms);
  if (vms->empty()) return fail(Errc::not_found, "no VM matches {}", selector);
  if (is_among(kDestructive, command) &&
      (command.count(kYes) == 0 || !command.get_option(kYes)->as<bool>())) {
    return fail(Errc::conflict, "{} matches {} VMs: {}. To {} them all, add --yes", selector, vms->size(),
                some_of(*vms), command.get_name());
  }
  cli.set_bulk();
  if (is_for_many(command))
    return run_all(*option, *vms, run).map([&](const auto& results) {
      return print_all(cli, *vms, results);
    });
  if (vms->size() > 1)
    return fail(Errc::conflict, "this command is for one VM, and {} matches {}: {}", selector, vms->size(),
                some_of(*vms));
  choose(*option, vms->front());
  return run();
}

}  // namespace keel::cli
