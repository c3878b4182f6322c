// What one VM's holder can learn of another VM.
#include "protocol/node/parts.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;

std::optional<VmStatus> newest_in(const std::map<HostId, HostReport>& reports) {
  std::optional<VmStatus> newest;
  for (const auto& [host, report] : reports) {
    for (const VmStatus& status : report.vms) {
      if (!newest || status.generation > newest->generation) newest = status;
    }
  }
  return newest;
}

}  // namespace

void Node::Parts::ask_about(const std::string& vm, const std::function<void(std::optional<VmStatus>)>& done) {
  context.directory.read(vm, [this, vm, done](const Result<VmRecord>& read) {
    const VmRecord* record = read ? &*read : context.directory.find(vm);
    if (record == nullptr || record->goal.deleted) return done(std::nullopt);
    surveys.start({record->holder}, vm, kSurveyWait,
                  [done](const std::map<HostId, HostReport>& reports) { done(newest_in(reports)); });
  });
}

}  // namespace keel
