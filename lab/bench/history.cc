#include "bench/history.h"

#include "base/codec.h"
#include "bench/fault_file.h"
#include "config/files.h"

namespace keel::bench {
namespace {

constexpr std::string_view kMagic = "keel history ";
constexpr std::string_view kHeading = "keel history 3\n";
constexpr std::string_view kSecondHeading = "keel history 2\n";
constexpr std::string_view kFirstHeading = "keel history 1\n";
constexpr size_t kLargestFile = 64 * GiB;

bool refers_only_to_its_vms(const History& history) {
  const auto known = [&](VmIndex vm) { return vm < history.vms.size(); };
  return std::ranges::all_of(history.events,
                             [&](const auto& event) { return !event.vm || known(*event.vm); }) &&
         std::ranges::all_of(history.bursts, known, &BurstRecord::vm) &&
         std::ranges::all_of(history.faults,
                             [&](const auto& fault) { return std::ranges::all_of(fault.vms, known); });
}

// Format 2 lacks the last field, `traffic`.
Result<History> decode_second_format(const Bytes& body) {
  return decode<History>(Bytes(std::string(body.view()) + encode(Traffic{})));
}

// Format 1 lacks `chain_keys` as well. Its swaps had numbers of 64 bits, whose upper halves now read
// as a `heard_s` of 0. And its guests were audited even while they still worked, which proves nothing.
Result<History> decode_first_format(const Bytes& body) {
  Result<History> history =
      decode_second_format(Bytes(std::string(body.view()) + encode(History().chain_keys)));
  if (!history) return history;
  const auto open_at_end = [&](const Sent& sent) {
    return sent.sent != kNever && sent.answered > history->end;
  };
  for (VmHistory& vm : history->vms) {
    if (std::ranges::any_of(vm.instructions, open_at_end)) vm.audit.reset();
  }
  return history;
}

FaultRecord read_outside_fault(const TomlTable& in, const History& history) {
  const auto time = [&](double unix_s) { return unix_s - static_cast<double>(history.origin_ns) * 1e-9; };
  FaultRecord fault{.kind = read_fault_kind(in),
                    .at = time(in.get<double>("at_unix_s")),
                    .healed = time(in.get<double>("until_unix_s", kNever)),
                    .servers = in.get<Names>("hosts")};
  if (is_operation(fault.kind)) in.reject("kind", "must be a fault of hosts");
  if (fault.at > history.end) in.reject("at_unix_s", "is after the end of the run");
  if (fault.healed < fault.at) in.reject("until_unix_s", "is before at_unix_s");
  fault.sure = fault.at + in.within<double>("within_s", 0, 3600, 0);

  Names all = history.hosts;
  all.insert(all.end(), {std::string(kBank), std::string(kLeaseStore)});
  for (const std::string& host : fault.servers) {
    if (std::erase(all, host) == 0)
      in.reject("hosts", fmt::format("has {}, which is not in the history", host));
  }
  std::erase(all, kBank);
  if (fault.kind == FaultKind::partition) fault.groups = {fault.servers, in.get<Names>("from", all)};
  return fault;
}

}  // namespace

std::string encode_history(const History& history) {
  const std::string body = encode(history);
  return std::string(kHeading) + encode(hash64(body)) + body;
}

Result<History> decode_history(std::string contents) {
  if (!contents.starts_with(kMagic)) return fail(Errc::invalid, "is not a history from keel bench");
  const bool first_format = contents.starts_with(kFirstHeading);
  const bool second_format = contents.starts_with(kSecondHeading);
  if (!first_format && !second_format && !contents.starts_with(kHeading))
    return fail(Errc::invalid, "is a history in another version's format");
  const Bytes rest = Bytes(std::move(contents)).slice(kHeading.size());
  const size_t sum_size = std::min(sizeof(uint64_t), rest.size());
  const Bytes body = rest.slice(sum_size);
  if (rest.view().substr(0, sum_size) == encode(hash64(body.view()))) {
    Result<History> history = first_format    ? decode_first_format(body)
                              : second_format ? decode_second_format(body)
                                              : decode<History>(body);
    if (history && refers_only_to_its_vms(*history)) return history;
  }
  return fail(Errc::invalid, "is damaged or cut short");
}

Result<> save_history(const History& history, const std::filesystem::path& file) {
  return replace_file(file, encode_history(history));
}

Result<History> load_history(const std::filesystem::path& file) {
  Result<std::string> contents = read_file(file, kLargestFile);
  if (!contents) return pass_on(contents);
  Result<History> history = decode_history(std::move(*contents));
  if (!history) return fail(Errc::invalid, "{} {}", file.string(), history.error().message);
  return history;
}

Result<> use_outside_faults(History& history, const std::filesystem::path& file) {
  const auto outside = read_toml(file, [&](const TomlTable& in) {
    std::vector<FaultRecord> faults;
    for (const TomlTable& table : in.tables("fault")) faults.push_back(read_outside_fault(table, history));
    return faults;
  });
  if (!outside) return pass_on(outside);
  std::erase_if(history.faults, [](const FaultRecord& fault) { return fault.kind == FaultKind::silence; });
  history.faults.insert(history.faults.end(), outside->begin(), outside->end());
  return {};
}

}  // namespace keel::bench
