// What operators and earlier holders ask of a primary about its calls (calls/calls.h).
#include "protocol/calls/calls.h"
#include "protocol/holder/primary.h"

namespace keel {

OutletNames Primary::outlets_in_use() const {
  OutletNames names = streams_.in_use();
  add_missing(names, calls_->outlets_in_use());
  return names;
}

bool Primary::held_up(const std::string& outlet) const {
  return std::ranges::count(streams_.in_use(), outlet) > 0 ? streams_.held_up(outlet)
                                                           : calls_->cannot_reach(outlet);
}

void Primary::list_calls(Callback<CallList> done) {
  after_commit([done = std::move(done), list = calls_->list()] { done(list); });
}

void Primary::resolve_call(CallId id, Resolution resolution, Callback<> done) {
  commit_change(calls_->resolve(id, resolution), std::move(done));
}

void Primary::on(const HostId& from, const CallReport& report) {
  if (!calls_->on(report)) return;
  after_commit([this, from, taken = CallReportTaken{report.vm, report.call, report.sender}] {
    context_.send(from, taken);
  });
  wake();
}

}  // namespace keel
