#include "bench/schedule.h"

#include <set>

namespace keel::bench {
namespace {

constexpr int kStepsInRamp = 64;

double factor(const Spike& spike, Seconds time) {
  if (time < spike.at || time >= spike.at + spike.ramp + spike.length) return 1;
  if (time >= spike.at + spike.ramp) return spike.times;
  return 1 + (spike.times - 1) * (time - spike.at) / spike.ramp;
}

uint64_t vm_seed(const Workload& workload, VmIndex vm) { return load::mix(load::mix(workload.seed), vm); }

}  // namespace

Rates::Rates(const Workload& workload) : workload_(workload) {
  for (const VmClass& vms : workload.classes) {
    double sum = 0;
    for (uint32_t rank = 1; rank <= vms.count; ++rank) sum += std::pow(rank, -vms.vm_zipf);
    for (uint32_t rank = 1; rank <= vms.count; ++rank) {
      weights_.push_back(workload.rate_scale * vms.count * std::pow(rank, -vms.vm_zipf) / sum);
    }
  }
}

load::Rate Rates::of(VmIndex vm, RateKind kind) const {
  const size_t vm_class = workload_.class_of(vm);
  const VmClass& vms = workload_.classes[vm_class];
  const double mean =
      std::array{vms.instructions.per_s, vms.pages_per_s, vms.writes_per_s}[static_cast<size_t>(kind)];

  std::vector<Spike> spikes;
  std::set<Seconds> edges{-workload_.warmup, workload_.duration};
  for (const Spike& spike : workload_.spikes) {
    if (spike.vm_class != vm_class || std::ranges::count(spike.of, kind) == 0) continue;
    spikes.push_back(spike);
    for (int step = 0; step <= kStepsInRamp; ++step)
      edges.insert(spike.at + spike.ramp * step / kStepsInRamp);
    edges.insert(spike.at + spike.ramp + spike.length);
  }

  load::Rate rate;
  for (auto edge = edges.begin(); *edge < workload_.duration; ++edge) {
    double per_s = mean * weights_[vm];
    for (const Spike& spike : spikes) per_s *= factor(spike, (*edge + *std::next(edge)) / 2);
    rate.steps.push_back({*edge, kind == RateKind::disk ? std::min(per_s, kMaxWritesPerSecond) : per_s});
  }
  rate.steps.push_back({workload_.duration, 0});
  return rate;
}

std::string account_of(std::string_view run, VmIndex vm) { return fmt::format("{}-{}", run, vm); }

load::Setup setup_for(const Workload& workload, const Rates& rates, VmIndex vm, std::string_view keys) {
  constexpr uint64_t kRoomForProbes = 8192;
  const VmClass& vms = workload.classes[workload.class_of(vm)];
  const InstructionLoad& load = vms.instructions;
  const auto expected = static_cast<uint64_t>(1.25 * rates.of(vm, RateKind::instructions).total()) + 16;
  const uint64_t all_keys = uint64_t{load.keys} + (load.shared > 0 ? workload.shared_keys : 0);
  return {.seed = vm_seed(workload, vm),
          .filled = vms.filled,
          .swaps = {.own_prefix = fmt::format("{}/{}/", keys, vm),
                    .shared_prefix = fmt::format("{}/shared/", keys),
                    .chain = load.chain,
                    .toggle = load.toggle,
                    .keys = std::min(all_keys, expected),
                    .instructions = expected + kRoomForProbes,
                    .is_service = vms.is_service(),
                    .account = vms.pays_by_calls ? account_of(keys, vm) : ""},
          .memory = vms.memory,
          .disk = vms.disk,
          .touches = rates.of(vm, RateKind::memory),
          .block_writes = rates.of(vm, RateKind::disk),
          .end = workload.duration};
}

Totals totals_of(const Workload& workload) {
  const Rates rates(workload);
  Totals totals;
  for (const VmClass& vms : workload.classes) {
    totals.data_mib +=
        std::llround(vms.filled * static_cast<double>(vms.count * (vms.memory_mib + vms.disk_mib)));
  }
  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    totals.instructions += rates.of(vm, RateKind::instructions).total();
    totals.touches += rates.of(vm, RateKind::memory).total();
    totals.block_writes += rates.of(vm, RateKind::disk).total();
  }
  return totals;
}

Arrivals::Arrivals(const Workload& workload, const Rates& rates, VmIndex vm)
    : load_(workload.classes[workload.class_of(vm)].instructions),
      rate_(rates.of(vm, RateKind::instructions)),
      random_(load::mix(vm_seed(workload, vm), 3)),
      own_keys_(load_.keys, load_.key_zipf),
      shared_keys_(workload.shared_keys, load_.key_zipf),
      due_(-workload.warmup) {
  if (load_.arrival == Arrival::on_off && load_.off_s > 0) {
    // Periods are exponential, so the first needs only the right chance of being on.
    const bool on = random_.chance(load_.on_s / (load_.on_s + load_.off_s));
    on_until_ = due_ + (on ? load_.on_s * random_.exponential() : 0);
  }
  advance();
}

void Arrivals::advance() {
  if (left_in_batch_ > 0) {
    --left_in_batch_;
    return;
  }
  // The share of the mean rate that one gap stands for.
  double gap = 1;
  if (load_.arrival == Arrival::batch) {
    gap = (load_.batch.min + load_.batch.max) / 2.0;
    left_in_batch_ = random_.uniform(load_.batch) - 1;
  } else if (on_until_ != kNever) {
    gap = load_.on_s / (load_.on_s + load_.off_s);
  }
  due_ = rate_.after(due_, gap * random_.exponential());
  while (due_ != kNever && due_ >= on_until_) {
    const Seconds on_from = on_until_ + load_.off_s * random_.exponential();
    on_until_ = on_from + load_.on_s * random_.exponential();
    due_ = rate_.after(on_from, gap * random_.exponential());
  }
}

load::Instruction Arrivals::take() {
  const bool shared = random_.chance(load_.shared);
  load::Instruction instruction{
      .space = shared ? load::KeySpace::shared : load::KeySpace::own,
      .key = static_cast<uint32_t>((shared ? shared_keys_ : own_keys_).draw(random_)),
      .bytes = random_.log_uniform(load_.bytes)};
  advance();
  return instruction;
}

}  // namespace keel::bench
