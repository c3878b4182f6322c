#include "cli/run.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <iostream>
#include <thread>

#include "cli/local_http.h"
#include "cli/text.h"
#include "config/files.h"
#include "host/api/environment.h"
#include "host/api/root_program.h"
#include "protocol/limits.h"
#include "vm/loader.h"

namespace keel::cli {
namespace {

Bytes all_changes(NewProgram loaded) {
  std::string all(loaded.image.view());
  if (!loaded.disk.empty()) all.reserve(all.size() + (loaded.disk.size() + 1) * loaded.disk.front().size());
  for (Bytes& piece : loaded.disk) all += std::exchange(piece, {}).view();
  return Bytes(std::move(all));
}

Result<Bytes> load(const VmSpec& spec, const ImageSizes& sizes) {
  const Environment base = spec.has_root ? host::environment_with_files() : Environment();
  return host::change_environment(base, host::settings_of(spec))
      .and_then([&](const Environment& environment) {
        const Program program{spec.program_name, "", spec.arguments, environment};
        return spec.has_root ? host::load_first_root(program, spec.program, sizes).map(all_changes)
                             : load_program(spec.program, spec.arguments, sizes.memory_pages, environment);
      });
}

void print_swap(const std::string& outlet, const SwapRequest& swap, const Outcome& outcome) {
  fmt::print(stderr, "keel: swap {}{} of {} to {}: {}\n", outcome.number,
             outlet == kDefaultOutlet ? "" : " at " + outlet, printable(swap.key), printable(swap.value),
             outcome.swapped ? "made" : "refused");
}

// What the thread that reads the input shares, as it can outlive the command.
struct Session {
  explicit Session(ImageSizes sizes) : vm(io, sizes) {}

  boost::asio::io_context io{1};
  LocalVm vm;
};

// Each line is a request, and waits for the reply to the last. The end of the input ends the VM, unless there
// was none: such a program is left to finish by itself.
void send_lines(const std::shared_ptr<Session>& session) {
  bool any = false;
  for (std::string line; std::getline(std::cin, line); any = true) {
    line = as_typed(line);
    if (line.size() > limits::kRequest) {
      fmt::print(stderr, "keel: a request has at most {} bytes\n", limits::kRequest);
      continue;
    }
    std::promise<void> answered;
    boost::asio::post(session->io, [&] {
      session->vm.send(line, [&](const std::string& reply) {
        fmt::print("{}{}", guest_text(reply), reply.ends_with('\n') ? "" : "\n");
        std::fflush(stdout);
        answered.set_value();
      });
    });
    answered.get_future().wait();
  }
  if (any) session->io.stop();
}

}  // namespace

Result<> run_locally(const VmSpec& spec, const RunOptions& options) {
  if (spec.memory_mib > limits::kMemory / MiB || spec.disk_mib > limits::kDisk / MiB) {
    return fail(Errc::too_large, "a VM has at most {} GiB of memory and {} GiB of disk",
                limits::kMemory / GiB, limits::kDisk / GiB);
  }
  if (options.listen && spec.http_port.value_or(0) == 0)
    return fail(Errc::invalid, "--listen requires --http, or an image that exposes a port");
  const auto pages = [](uint64_t mib) { return static_cast<uint32_t>(mib * MiB / kPageSize); };
  const ImageSizes sizes{pages(spec.memory_mib), pages(spec.disk_mib)};
  const Result<Bytes> image = probe_host().and_then([&](Tracker) { return load(spec, sizes); });
  if (!image) return pass_on(image);

  const auto session = std::make_shared<Session>(sizes);
  LocalVm& vm = session->vm;
  vm.on_console = [](std::string_view text) { fmt::print(stderr, "{}", printable(text)); };
  vm.on_swap = print_swap;
  if (spec.http_port.value_or(0) != 0) {
    const uint16_t port = options.listen.value_or(*spec.http_port);
    if (Result<> serving = serve_http(session->io, port, vm); !serving) return serving;
    fmt::print(stderr, "keel: serving http://127.0.0.1:{}\n", port);
  } else {
    std::thread(send_lines, session).detach();
  }
  vm.start(*image, split_outlets(spec.outlets.value_or(kDefaultOutlet)));
  const auto work = boost::asio::make_work_guard(session->io);
  session->io.run();

  if (!vm.ending || *vm.ending == GuestExit{}) return {};
  if (!*vm.ending) return pass_on(*vm.ending);
  if ((*vm.ending)->signal != 0 && !options.core.empty()) {
    if (Result<> written = vm.write_core(options.core); !written) return written;
  }
  return fail(Errc::io, "the program {}", to_string(**vm.ending));
}

}  // namespace keel::cli
