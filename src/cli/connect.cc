// keel connect
#include <poll.h>

#include <csignal>
#include <future>
#include <thread>

#include "cli/network.h"
#include "cli/text.h"
#include "net/descriptors.h"
#include "net/io_thread.h"
#include "protocol/limits.h"
#include "tunnel/options.h"

namespace keel::cli {
namespace {

using tunnel::Relay;

constexpr Duration kLookEvery = 50ms;
constexpr Duration kListEvery = 500ms;
constexpr uint64_t kExpectedConnections = 16'384;

struct Options {
  std::string vm;
  std::vector<std::string> forwards;
  std::vector<std::string> reverses;
  bool all = false;
};

template <class T>
Result<std::vector<T>> parse_each(const std::vector<std::string>& texts,
                                  Result<T> (*parse)(std::string_view)) {
  std::vector<T> all;
  for (const std::string& text : texts) {
    Result<T> one = parse(text);
    if (!one) return pass_on(one);
    all.push_back(std::move(*one));
  }
  return all;
}

// The relays' thread must neither wait for a reader nor die for the lack of one. What finds no room is
// dropped.
bool takes_a_line(int descriptor) {
  pollfd stream{descriptor, POLLOUT};
  return ::poll(&stream, 1, 0) == 1 && stream.revents == POLLOUT;
}

void notify(const std::string& vm, const std::string& text) {
  const std::string line = fmt::format("keel: {}: {}\n", vm, printable(text));
  if (takes_a_line(STDERR_FILENO)) std::fputs(line.c_str(), stderr);
}

// Relays, on a thread of their own. At its end it resets their connections at both ends.
class Relays {
 public:
  using OnEnd = std::function<void(const Error&)>;

  Relays(const Cli& cli, const Profile& profile, Tls tls, bool awaits_rules)
      : cli_(cli), tls_(std::move(tls)), awaits_rules_(awaits_rules) {
    for (const auto& [name, address] : profile.hosts) hosts_.push_back(address);
  }

  ~Relays() {
    std::promise<void> stopped;
    run_soon(thread_.executor(), [&] {
      std::shared_ptr<void> last(nullptr, [&](void*) { stopped.set_value(); });
      for (const auto& [key, relay] : std::exchange(running_, {}))
        stopping_.emplace_back(relay)->stop([last]() mutable { last.reset(); });
    });
    stopped.get_future().wait();
    thread_.stop();
  }

  // It does nothing while one with this key runs. `on_end` is called on the relays' thread.
  void run(const std::string& key, const std::string& vm, const std::vector<tunnel::Forward>& forwards,
           const std::vector<tunnel::Reverse>& reverses, const OnEnd& on_end) {
    Relay::Options options{.tunnel = {.tls = tls_, .hosts = hosts_, .vm = vm, .awaits_rules = awaits_rules_},
                           .forwards = forwards,
                           .reverses = reverses};
    options.on_ready = [=, this](const std::vector<Address>& listening) {
      say_ready(vm, forwards, listening, reverses);
    };
    options.on_notice = std::bind_front(notify, vm);
    options.on_end = [this, key, on_end](const Error& error) {
      on_end(error);
      run_soon(thread_.executor(), [this, key] { running_.erase(key); });
    };
    run_soon(thread_.executor(), [this, key, options = std::move(options), on_end] {
      if (running_.contains(key)) return;
      Result<std::unique_ptr<Relay>> relay = Relay::start(thread_.executor(), options);
      relay ? void(running_[key] = std::move(*relay)) : on_end(relay.error());
    });
  }

 private:
  void say_ready(const std::string& vm, const std::vector<tunnel::Forward>& forwards,
                 const std::vector<Address>& listening, const std::vector<tunnel::Reverse>& reverses) const {
    Json ready{{"vm", vm}, {"forwards", Json::array()}, {"reverses", Json::array()}};
    std::string text;
    for (size_t i = 0; i < forwards.size(); ++i) {
      ready["forwards"].push_back({{"listen", to_string(listening[i])}, {"port", forwards[i].port}});
      text += fmt::format("{} leads to port {} of {}\n", listening[i], forwards[i].port, vm);
    }
    for (const auto& [target, dial] : reverses) {
      ready["reverses"].push_back({{"target", network::to_text(target)}, {"dial", to_string(dial)}});
      text += fmt::format("{} reaches {} as {}\n", vm, dial, network::to_text(target));
    }
    if (takes_a_line(STDOUT_FILENO)) cli_.print(ready, text);
  }

  const Cli& cli_;
  const Tls tls_;
  const bool awaits_rules_;
  std::vector<Address> hosts_;
  IoThread thread_{"keel-tunnel"};
  std::map<std::string, std::shared_ptr<Relay>> running_;
  std::vector<std::shared_ptr<Relay>> stopping_;
};

Result<> serve_one(Relays& relays, const std::string& vm, const std::vector<tunnel::Forward>& forwards,
                   const std::vector<tunnel::Reverse>& reverses) {
  const auto end = std::make_shared<std::promise<Error>>();
  std::future<Error> ended = end->get_future();
  relays.run(vm, vm, forwards, reverses, [end](const Error& error) { end->set_value(error); });
  while (!interrupted()) {
    if (ended.wait_for(kLookEvery) != std::future_status::ready) continue;
    const Error error = ended.get();
    return reword(error, "{}", printable(error.message));
  }
  return {};
}

bool goes_by_tunnel(const network::Rules& rules, const network::Target& target) {
  return std::ranges::any_of(rules.connect, [&](const network::ConnectRule& rule) {
    return rule.target == target && rules.goes_by_tunnel(rule);
  });
}

// Each target has a tunnel of its own, so that a VM's new rule disturbs none of its connections.
Result<> serve_all(Relays& relays, ApiClient& api, const std::vector<tunnel::Reverse>& reverses) {
  for (; !interrupted(); std::this_thread::sleep_for(kListEvery)) {
    const Result<Json> listing = api.get("/v1/network");
    if (!listing && listing.error().code == Errc::forbidden) return pass_on(listing);
    for (const Json& vm : listing ? listing->at("vms") : Json::array()) {
      const std::string name = vm.at("name");
      const network::Rules rules = rules_in(vm).value_or(network::Rules{});
      for (const tunnel::Reverse& reverse : reverses) {
        if (!goes_by_tunnel(rules, reverse.target)) continue;
        relays.run(word(vm.at("id")) + network::to_text(reverse.target), name, {}, {reverse},
                   [name](const Error& error) { notify(name, error.message); });
      }
    }
  }
  return {};
}

Result<> connect(const Cli& cli, ApiClient& api, const Options& options) {
  const auto forwards = parse_each(options.forwards, tunnel::parse_forward);
  if (!forwards) return pass_on(forwards);
  const auto reverses = parse_each(options.reverses, tunnel::parse_reverse);
  if (!reverses) return pass_on(reverses);
  if (forwards->empty() && reverses->empty())
    return fail(Errc::invalid, "give a VM and a port, or --reverse");
  if (!options.all && !limits::valid_name(options.vm))
    return fail(Errc::invalid, "give --all, or a VM, whose name is {}", limits::kNameRule);
  const Result<Profile> profile = load_profile(cli.profile_option());
  if (!profile) return pass_on(profile);
  reserve_descriptors(kExpectedConnections);
  interrupted();
  std::signal(SIGPIPE, SIG_IGN);
  Relays relays(cli, *profile, api.tls(),
                /*awaits_rules=*/!options.all);  // `serve_all` looks for them itself.
  return options.all ? serve_all(relays, api, *reverses)
                     : serve_one(relays, options.vm, *forwards, *reverses);
}

}  // namespace

void add_connect_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(cli.root(), "connect", "Join ports of this machine to a VM's, until Ctrl-C",
                       [&cli, options](ApiClient& api) { return connect(cli, api, *options); });
  CLI::Option* vm = command.add_option("VM", options->vm);
  command.add_option("PORTS", options->forwards,
                     "Of the VM. Each is PORT, LOCAL_PORT:PORT or ADDRESS:LOCAL_PORT:PORT");
  CLI::Option* reverse =
      command
          .add_option(
              "--reverse", options->reverses,
              "When the guest dials this, dial it from here, or ADDRESS in its place; repeat it for more")
          ->type_name("NAME:PORT[=ADDRESS]")
          ->allow_extra_args(false);
  command.add_flag("--all", options->all, "Serve --reverse to every VM whose rules name it, now or later")
      ->needs(reverse)
      ->excludes(vm);
}

}  // namespace keel::cli
