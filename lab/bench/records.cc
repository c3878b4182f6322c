#include "bench/records.h"

#include <nlohmann/json.hpp>

#include "bench/checks.h"
#include "bench/placements.h"
#include "protocol/ports/wait_stages.h"

namespace keel::bench {
namespace {

using Record = nlohmann::ordered_json;

// JSON has no infinity, so a time that never came is written as null.
void write(std::ostream& out, const Record& record) {
  out << record.dump(-1, ' ', false, Record::error_handler_t::replace) << '\n';
}

Record run_record(const History& history) {
  Record mean_wait = Record::object();
  for (size_t stage = 0; stage < std::min(kWaitStages.size(), history.traffic.mean_wait.size()); ++stage)
    mean_wait[std::string(kWaitStages[stage])] = history.traffic.mean_wait[stage];
  return {{"record", "run"},
          {"origin_unix_s", static_cast<double>(history.origin_ns) / 1e9},
          {"duration", history.duration},
          {"hosts", history.hosts},
          {"mean_wait", mean_wait}};
}

}  // namespace

void write_records(const History& history, std::ostream& out) {
  write(out, run_record(history));
  for (const FaultRecord& fault : history.faults) {
    write(out, {{"record", "fault"},
                {"kind", to_string(fault.kind)},
                {"at", fault.at},
                {"healed", fault.healed},
                {"servers", fault.servers}});
  }
  for (const HostEvent& event : history.events) {
    write(out, {{"record", "event"},
                {"kind", event.kind},
                {"at", event.at},
                {"host", event.host},
                {"vm", event.vm ? Record(history.vms[*event.vm].label) : Record()},
                {"detail", event.detail}});
  }

  Findings findings;
  const DecisionTimes decided = check(history, findings);
  const Placements placements(history);
  for (VmIndex vm = 0; vm < history.vms.size(); ++vm) {
    for (size_t id = 0; id < decided[vm].size(); ++id) {
      const Sent& sent = history.vms[vm].instructions[id];
      const Placement& placement = placements.at(vm, sent.scheduled);
      write(out, {{"record", sent.probe ? "probe" : "instruction"},
                  {"vm", history.vms[vm].label},
                  {"primary", placement.primary},
                  {"members", placement.members},
                  {"scheduled", sent.scheduled},
                  {"sent", sent.sent},
                  {"decided", decided[vm][id].first},
                  {"answered", sent.answered}});
    }
  }
}

}  // namespace keel::bench
