// How a node passes an operator's request to a primary, which may be null: always through its bulkhead.
#pragma once

#include "protocol/holder/primary.h"

namespace keel {

// Without the lease, another primary may have changed the VM since, so this one's state answers nothing.
inline Primary* if_leased(Primary* primary) {
  return primary != nullptr && primary->leased() ? primary : nullptr;
}

inline tl::unexpected<Error> not_yet() {
  return fail(Errc::unavailable, "the VM is paused or halted, or has no primary here at present");
}

// `use` takes `done`. If it meets a fault there is no answer, as when a primary is deposed.
template <class Done, class Use>
void pass_to(Primary* primary, const Done& done, const Use& use) {
  if (primary == nullptr) return done(not_yet());
  primary->bulkhead().run([&] { use(*primary); });
}

template <class Read>
auto read_from(Primary* primary, const Read& read) -> Result<decltype(read(*primary))> {
  auto answer = primary != nullptr ? primary->bulkhead().ask([&] { return read(*primary); }) : std::nullopt;
  if (!answer) return not_yet();
  return std::move(*answer);
}

}  // namespace keel
