#include "host/api/question.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/growth.h"
#include "host/api/deadline.h"
#include "host/api/root_program.h"
#include "host/api/shares.h"

namespace keel::host {
namespace {

constexpr size_t kMachineBytes = 16 * MiB;  // What each question counts as, for the runner that it starts.
constexpr size_t kLastWords = 1 * KiB;

// Runs a machine whose replies are the answer, and whose changes go nowhere.
class Question : public std::enable_shared_from_this<Question> {
 public:
  Question(const Services& services, std::weak_ptr<void> place, size_t most_bytes,
           Callback<std::vector<Bytes>> done)
      : services_(services), place_(std::move(place)), bytes_left_(most_bytes), done_(std::move(done)) {}

  void ask(const VmRecord& record, const ErrandImage& errand, std::shared_ptr<const DiskSnapshot> disk) {
    // The record may be out of date.
    const ImageSizes sizes =
        larger_of(record.sizes, services_.node.guest_sizes(record.id).value_or(ImageSizes{}));
    disk_ = std::move(disk);
    machine_ = services_.machines.start({
        .vm = record.id,
        .name = record.name,
        .sizes = {errand.memory_pages, sizes.disk_pages},
        .on_epoch = [this](Epoch epoch) { on_epoch(epoch); },
        .on_failure = [this](const Error& error) { end(fail(Errc::unavailable, "{}", error.message)); },
        .trial = errand.image,
        .disk = disk_,
    });
    machine_->allow_large_replies();
    machine_->pace({.epochs = UINT64_MAX, .bytes = UINT64_MAX, .epoch_bytes = 1 * MiB});
    machine_->lease_until(Time::max());
    run_after(services_.core, kQuestionPatience, [self = shared_from_this()] {
      self->end(fail(Errc::unavailable, "the VM's files could not be read in time"));
    });
  }

 private:
  void on_epoch(Epoch& epoch) {
    size_t bytes = 0;
    for (GuestReply& reply : epoch.replies) bytes += answer_.emplace_back(std::move(reply.body)).size();
    if (console_.size() < kLastWords) console_ += epoch.console.substr(0, kLastWords);
    if (bytes > bytes_left_) return end(fail(Errc::too_large, "the VM has too many files"));
    bytes_left_ -= bytes;
    if (const Result<> held = Shares::hold(place_, Shares::Use::image, bytes); !held) return end(held);
    if (!epoch.exit) return;
    if (*epoch.exit == GuestExit{}) return end({});
    end(fail(Errc::conflict, "cannot read the VM's files: {}",
             console_.empty() ? "its kernel " + to_string(*epoch.exit) : boost::trim_copy(console_)));
  }

  // This lasts until its deadline, and must hold nothing that long.
  void end(Result<> result) {
    if (!std::exchange(machine_, nullptr)) return;
    if (std::exchange(disk_, nullptr)->lapsed())
      result = fail(Errc::unavailable, "the VM changed too much of its disk while that was being read");
    std::vector<Bytes> answer = std::exchange(answer_, {});
    std::exchange(done_, nullptr)(result.map([&] { return std::move(answer); }));
  }

  const Services& services_;
  const std::weak_ptr<void> place_;
  size_t bytes_left_;
  Callback<std::vector<Bytes>> done_;
  std::shared_ptr<const DiskSnapshot> disk_;
  std::unique_ptr<Machine> machine_;
  std::vector<Bytes> answer_;
  std::string console_;
};

}  // namespace

Result<> check_has_root(const Services& services, VmId vm) {
  return services.node.program(vm).and_then([](const std::optional<Program>& program) -> Result<> {
    if (program && has_files(program->environment)) return {};
    return fail(Errc::invalid, "the VM was created without a root");
  });
}

RootHistory root_history(const Services& services, VmId vm) {
  return {services.node.releases(vm).value().previous.value_or(Release{}).program.environment,
          services.node.early_releases(vm).value()};
}

void ask_about_files(const Services& services, const Exchange& exchange, const VmRecord& record,
                     files::Ask ask, Bytes about, size_t most_bytes, Callback<std::vector<Bytes>> done) {
  if (const Result<> rooted = check_has_root(services, record.id); !rooted) return done(pass_on(rooted));
  const Environment current = services.node.program(record.id).value()->environment;
  const RootHistory history = root_history(services, record.id);
  services.on_worker([=, &services, about = std::move(about), done = std::move(done)] {
    const Result<ErrandImage> errand = load_errand(
        ask, about.view(), {.name = "/", .environment = environment_with_files()}, 0, current, history);
    services.on_core([=, &services] {
      const std::weak_ptr<void> place = exchange.request().place;
      const Result<> held = errand.and_then([&](const ErrandImage& loaded) {
        return Shares::hold(place, Shares::Use::image, loaded.image.size() + kMachineBytes);
      });
      if (!held) return done(pass_on(held));
      services.node.snapshot_disk(record.id, [=,
                                              &services](Result<std::shared_ptr<const DiskSnapshot>> disk) {
        if (!disk) return done(pass_on(disk));
        std::make_shared<Question>(services, place, most_bytes, done)->ask(record, *errand, std::move(*disk));
      });
    });
  });
}

}  // namespace keel::host
