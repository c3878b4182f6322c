#include "host/vm_metrics.h"

#include <ext2fs/ext2_fs.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "host/api/deadline.h"
#include "host/services.h"

namespace keel::host {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr Duration kDiskWait = 200ms;

// The guest may have written anything here, so these are only numbers to show.
std::optional<VmReading::Files> files_in(std::string_view first_block) {
  const std::optional<Patch> patch = take_patch(first_block);
  const auto block = patch ? sound_page(*patch) : std::nullopt;
  if (!block) return std::nullopt;
  ext2_super_block super{};
  std::memcpy(&super, &(*block)[EXT2_MIN_BLOCK_SIZE], sizeof super);
  if (super.s_magic != EXT2_SUPER_MAGIC) return std::nullopt;
  return {{super.s_blocks_count, super.s_free_blocks_count, super.s_free_inodes_count}};
}

// A registry would check and hash the labels of every series at every scrape.
class Families {
 public:
  explicit Families(const std::vector<VmReading>& vms) : vms_(vms) {}

  // `read` may give nothing for some VMs.
  template <class Read>
  void gauge(const char* name, const char* help, Read read) {
    begin(name, help, MetricType::Gauge);
    add(read);
  }
  template <class Read>
  void counter(const char* name, const char* help, Read read) {
    begin(name, help, MetricType::Counter);
    add([&](const VmReading& vm) { return std::invoke(read, vm.counts); });
  }
  void histogram(const char* name, const char* help, WaitHistogram VmCounts::*waits);

  void begin(const char* name, const char* help, MetricType type) { all_.push_back({name, help, type, {}}); }
  ClientMetric& series(const VmReading& vm, std::optional<ClientMetric::Label> label = {}) {
    ClientMetric& metric = all_.back().metric.emplace_back();
    metric.label.push_back({"vm", vm.status.name});
    if (label) metric.label.push_back(std::move(*label));
    return metric;
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(all_); }

 private:
  template <class Read>
  void add(Read read) {
    for (const VmReading& vm : vms_) {
      const std::optional value = read(vm);
      if (!value.has_value()) continue;
      ClientMetric& metric = series(vm);
      metric.gauge.value = metric.counter.value = static_cast<double>(*value);
    }
  }

  const std::vector<VmReading>& vms_;
  std::vector<MetricFamily> all_;
};

void Families::histogram(const char* name, const char* help, WaitHistogram VmCounts::*waits) {
  begin(name, help, MetricType::Histogram);
  for (const VmReading& vm : vms_) {
    const WaitHistogram& counted = vm.counts.*waits;
    ClientMetric::Histogram& out = series(vm).histogram;
    out.sample_sum = counted.sum.count();
    for (size_t index = 0; index < counted.counts.size(); ++index) {
      const auto& bounds = WaitHistogram::kBounds;
      out.bucket.push_back({out.sample_count += counted.counts[index],
                            index < bounds.size() ? to_ms(bounds[index]) / 1000 : HUGE_VAL});
    }
  }
}

void add_condition(Families& out, const std::vector<VmReading>& vms) {
  out.begin("keel_vm_state", "1, with the VM's state.", MetricType::Gauge);
  for (const VmReading& vm : vms)
    out.series(vm, {{"state", std::string(to_string(vm.status.state))}}).gauge.value = 1;
  out.gauge("keel_vm_protected", "1 if it has three current replicas.",
            [](const VmReading& vm) { return vm.status.fully_protected; });
  out.gauge("keel_vm_connections", "Its open TCP connections.",
            [](const VmReading& vm) { return vm.status.open_connections; });
  out.counter("keel_vm_restarts_total", "Programs that took the place of another.", &VmCounts::restarts);
}

void add_costs(Families& out) {
  const auto memory = [](const VmReading& vm) { return vm.sizes.memory_pages * kPageSize; };
  const auto of_files = [](uint64_t VmReading::Files::*count, size_t unit) {
    return
        [=](const VmReading& vm) { return vm.files ? std::optional(*vm.files.*count * unit) : std::nullopt; };
  };
  out.counter("keel_vm_cpu_seconds_total", "CPU time of the guest and its runner.",
              [](const VmCounts& counts) { return to_ms(counts.cpu) / 1000; });
  out.gauge("keel_vm_memory_size_bytes", "The memory that its program has.", memory);
  out.gauge("keel_vm_memory_free_bytes", "What a running program can still get of that.",
            [](const VmReading& vm) { return vm.free_memory; });
  out.gauge("keel_vm_disk_size_bytes", "The disk that its program has.", [](const VmReading& vm) {
    return (vm.files ? vm.files->blocks : vm.sizes.disk_pages) * kPageSize;
  });
  out.gauge("keel_vm_disk_free_bytes", "Room in its file system.",
            of_files(&VmReading::Files::free_blocks, kPageSize));
  out.gauge("keel_vm_disk_free_files", "How many more files that can have.",
            of_files(&VmReading::Files::free_inodes, 1));
  out.counter("keel_vm_disk_written_bytes_total", "Blocks that committed checkpoints changed.",
              &VmCounts::disk_bytes);
  out.counter("keel_vm_checkpoints_total", "Committed checkpoints.", &VmCounts::checkpoints);
  out.counter("keel_vm_checkpoint_bytes_total", "Their sizes.", &VmCounts::checkpoint_bytes);
  out.counter("keel_vm_console_bytes_total", "Committed console text.", &VmCounts::console_bytes);
}

void add_work(Families& out, const std::vector<VmReading>& vms) {
  out.histogram("keel_vm_request_seconds", "From a request's arrival to the commit of its reply.",
                &VmCounts::request_waits);
  out.gauge("keel_vm_requests_open", "Requests with no reply yet.",
            [](const VmReading& vm) { return vm.status.open_requests; });
  out.gauge("keel_vm_requests_queued", "Those that the guest has not taken.",
            [](const VmReading& vm) { return vm.status.queued_requests; });
  out.counter("keel_vm_service_errors_total", "Replies with a status of 500 or more.",
              &VmCounts::service_errors);
  out.begin("keel_vm_outputs_total", "Committed outputs.", MetricType::Counter);
  for (const VmReading& vm : vms) {
    for (const auto& [kind, count] :
         {std::pair("reply", vm.counts.replies), {"swap", vm.counts.swaps}, {"call", vm.counts.calls}})
      out.series(vm, {{"kind", kind}}).counter.value = static_cast<double>(count);
  }
  out.histogram("keel_vm_output_wait_seconds", "How long each was held for its commit.",
                &VmCounts::output_waits);
  out.gauge("keel_vm_outputs_unanswered", "Swaps and calls that their outlet has yet to answer.",
            [](const VmReading& vm) {
              const VmStatus& now = vm.status;
              return now.swaps_issued - std::min(now.swaps_answered, now.swaps_issued) + now.open_calls;
            });
  out.gauge("keel_vm_calls_in_doubt", "Calls that wait for an operator.",
            [](const VmReading& vm) { return vm.status.calls_in_doubt; });
  out.gauge("keel_vm_swaps_owed", "Entries on its owed list.",
            [](const VmReading& vm) { return vm.status.owed_swaps; });
}

}  // namespace

void read_vms(const Services& services, const std::vector<VmStatus>& vms,
              std::function<void(std::vector<VmReading>)> done) {
  struct Gathered {
    std::vector<VmReading> vms;
    size_t awaited = 1;
  };
  const auto all = std::make_shared<Gathered>();
  const Callback<> finish = with_deadline<void>(
      services.core, kDiskWait, {}, [all, done = std::move(done)](const Result<>&) { done(all->vms); });
  for (const VmStatus& status : vms) {
    const std::optional<VmMeasures> measures = services.node.measure(status.id);
    if (!measures) continue;
    all->vms.push_back({*measures, status});
    if (!measures->has_root) continue;
    ++all->awaited;
    services.store.read_pages(status.id, Space::disk, {0},
                              [all, finish, index = all->vms.size() - 1](const Result<Bytes>& block) {
                                if (block) all->vms[index].files = files_in(block->view());
                                if (--all->awaited == 0) finish({});
                              });
  }
  if (--all->awaited == 0) finish({});
}

std::string render_vms(const std::vector<VmReading>& vms) {
  Families out(vms);
  add_condition(out, vms);
  add_costs(out);
  add_work(out, vms);
  return out.text();
}

}  // namespace keel::host
