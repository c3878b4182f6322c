#include <grp.h>
#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "client/json.h"
#include "host/daemon.h"
#include "host/front_door.h"
#include "host/gate/commands.h"
#include "host/https_services.h"
#include "host/last_words.h"
#include "host/supervisor.h"
#include "net/descriptors.h"
#include "os/scheduling.h"
#include "os/standard_streams.h"
#include "storage/placed_folder.h"
#include "vm/machines.h"

// Read by jemalloc. The thread gives back what a burst left behind, even if the threads that used it now
// sleep. The cache is for the buffer that OpenSSL takes at each read.
// NOLINTNEXTLINE(*-avoid-non-const-global-variables)
const char* malloc_conf = "background_thread:true,max_background_threads:1,tcache_max:131072";

namespace {

constexpr int kBadConfiguration = 2;
constexpr uint64_t kUsualDescriptors = 16'000;  // Each replica, guest, peer and client takes some.
constexpr size_t kMaxQueuedMessages = 256;      // Then the oldest is dropped.

int complain(const keel::Error& error, int exit_code) {
  fmt::print(stderr, "keeld: {}\n", error.message);
  return exit_code;
}

// The last messages wait for standard error, which may be a pipe that nobody reads.
void end_soon_in_any_case(int exit_code) {
  std::thread([exit_code] {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    std::_Exit(exit_code);
  }).detach();
}

class QuotedMessage : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& out) override {
    out.append(keel::to_text(std::string(message.payload.begin(), message.payload.end())));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<QuotedMessage>(); }
};

void prepare_process() {
  umask(077);  // Images hold guests' memory.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  keel::reserve_descriptors(kUsualDescriptors);
  keel::ask_for_slice(0, keel::kShortSlice);
  // Standard error may be a file on a stalled disk, and the core thread must not wait for it.
  spdlog::init_thread_pool(kMaxQueuedMessages, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("keeld"));
  auto format = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  format->add_flag<QuotedMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","message":%*})");
  spdlog::set_formatter(std::move(format));
}

int run_gate(keel::host::GateCommands& gate) {
  prepare_process();
  const keel::Result<> ran = gate.run();
  const bool misused = !ran && ran.error().code == keel::Errc::invalid;
  const int exit_code = ran ? EXIT_SUCCESS : misused ? kBadConfiguration : EXIT_FAILURE;
  end_soon_in_any_case(exit_code);
  return ran ? exit_code : complain(ran.error(), exit_code);
}

// The daemon could not open files that root had made. Its user owns its configuration.
keel::Result<> become_owner_of(const std::string& file) {
  struct stat status {};
  if (geteuid() != 0 || stat(file.c_str(), &status) != 0 || status.st_uid == 0) return {};
  if (setgroups(0, nullptr) == 0 && setgid(status.st_gid) == 0 && setuid(status.st_uid) == 0) return {};
  return keel::fail(keel::Errc::io, "cannot become the owner of {}: {}", file, std::strerror(errno));
}

int run_disk_step(const std::string& file, decltype(keel::storage::init_place) step) {
  using namespace keel;
  const Result<HostConfig> config = load_host_config(file);
  if (!config) return complain(config.error(), kBadConfiguration);
  const Result<> done = become_owner_of(file).and_then([&] { return step(config->data_dir, config->name); });
  if (!done) return complain(done.error(), EXIT_FAILURE);
  fmt::print("{} keeps its store in {} once its daemon runs there. Any earlier place is then disowned.\n",
             config->name, config->data_dir.native());
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argc, char** argv) {
  using namespace keel;
  fill_closed_standard_streams();
  std::string file;
  bool check_only = false;
  bool supervised = false;
  CLI::App app("One host of a Keel cluster.", "keeld");
  app.set_version_flag("--version", "keeld " KEEL_VERSION);
  app.add_option("--config", file, "The host's keeld.toml")->type_name("FILE");
  app.add_flag("--check", check_only, "Read the configuration and certificates, and exit");
  app.add_flag("--supervise", supervised,
               "Run the daemon as a child, and tell the other hosts when it has ended");
  host::GateCommands gate(app);
  const CLI::App* init = app.add_subcommand("init-disk", "Make an empty store in data_dir")->fallthrough();
  const CLI::App* adopt =
      app.add_subcommand("adopt-disk", "Use the store that was copied or put back to data_dir")
          ->fallthrough();
  try {
    app.parse(argc, argv);
    if (!gate.chosen() && app.count("--config") == 0) throw CLI::RequiredError("--config");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kBadConfiguration;
  }

  if (gate.chosen()) return run_gate(gate);
  if (*init && !check_only) return run_disk_step(file, storage::init_place);
  if (*adopt && !check_only) return run_disk_step(file, storage::adopt_place);
  if (supervised && !check_only && std::getenv(host::kSupervisorVariable) == nullptr) {
    const Result<int> ended = host::supervise(argv);
    return ended ? *ended : complain(ended.error(), EXIT_FAILURE);
  }

  const Result<HostConfig> config = load_host_config(file);
  const Result<Tls> tls = config.and_then(load_host_tls);
  if (!tls) return complain(tls.error(), kBadConfiguration);
  if (const Result<> usable = host::check_gateway_certificate(*config); !usable)
    return complain(usable.error(), kBadConfiguration);
  if (const Result<> usable = host::HttpsServices().read(*config).result; !usable)
    return complain(usable.error(), kBadConfiguration);
  if (check_only) return EXIT_SUCCESS;
  if (const auto able = probe_host(); !able) return complain(able.error(), EXIT_FAILURE);

  prepare_process();
  const Result<> ran = host::run_daemon(*config, *tls);
  const int exit_code = ran ? EXIT_SUCCESS : ran.error().code == Errc::fenced ? kYielded : EXIT_FAILURE;
  end_soon_in_any_case(exit_code);
  return ran ? exit_code : complain(ran.error(), exit_code);
}
