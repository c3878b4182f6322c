#include "cli/local_vm.h"

#include "cli/core_file.h"
#include "protocol/ports/program.h"
#include "vm/image_server.h"

namespace keel::cli {
namespace {

constexpr uint64_t kEpochsAhead = 16;

}  // namespace

void LocalVm::start(const Bytes& image, const OutletNames& outlets) {
  for (const std::string& name : outlets) banks_.push_back({name});
  apply(image.view());
  const auto runner = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "keel-runner";
  // The guest runs as a program on trial does: the images never change, and its runner keeps all that it
  // writes.
  const auto open_images = [image](VmId) -> Result<ReadPages> {
    return vm::pages_made_by(changes_to(Space::disk, image.view()));
  };
  machines_ = make_machines(io_.get_executor(), {runner, open_images});
  machine_ = machines_->start({.name = "local",
                               .sizes = sizes_,
                               .outlets = std::vector<SwapNumbers>(outlets.size()),
                               .on_epoch = [this](const Epoch& epoch) { on_epoch(epoch); },
                               .on_failure = [this](const Error& error) { end(tl::unexpected(error)); },
                               .on_started = [] {},
                               .trial = changes_to(Space::memory, image.view())});
  machine_->pace({kEpochsAhead, UINT64_MAX, MiB, 0});
  machine_->lease_until(Time::max());
}

void LocalVm::send(std::string body, OnReply on_reply) {
  open_requests_[++requests_] = std::move(on_reply);
  machine_->deliver(GuestRequest{requests_, "local", requests_, std::move(body), "client:local"});
}

void LocalVm::apply(std::string_view changes) {
  while (const auto patch = take_patch(changes)) {
    if (patch->header.space == Space::memory) apply_patch(*patch, memory_[patch->header.page].data());
  }
}

Outcome LocalVm::Bank::decide(const SwapRequest& swap) {
  const auto held = values.find(swap.key);
  const auto found = held == values.end() ? std::nullopt : std::optional(held->second);
  if (found != swap.expected) return {++swaps, false, found};
  values[swap.key] = swap.value;
  return {++swaps, true};
}

void LocalVm::on_epoch(const Epoch& epoch) {
  apply(epoch.changes.view());
  on_console(epoch.console);
  for (const GuestSwap& swap : epoch.swaps) {
    Bank& bank = banks_.at(swap.outlet);
    Outcome outcome = bank.decide(swap);
    on_swap(bank.outlet, swap, outcome);
    outcome.number = SwapId{swap.outlet, outcome.number}.pack();
    machine_->deliver(outcome);
  }
  for (const GuestReply& reply : epoch.replies) {
    if (const auto request = open_requests_.extract(reply.ticket)) request.mapped()(reply.body);
  }
  ++epochs_;
  machine_->pace({epochs_ + kEpochsAhead, UINT64_MAX, MiB, 0});
  if (epoch.exit) end(*epoch.exit);
}

void LocalVm::end(Result<GuestExit> how) {
  ending = std::move(how);
  io_.stop();
}

Result<> LocalVm::write_core(const std::filesystem::path& file) {
  const auto read = [this](vm::PageRun run, char* out) {
    for (uint32_t page = run.first; page < run.end; ++page) {
      const auto found = memory_.find(page);
      out = std::ranges::copy(found == memory_.end() ? Page{} : found->second, out).out;
    }
  };
  return cli::write_core(read, sizes_.memory_pages, file);
}

}  // namespace keel::cli
