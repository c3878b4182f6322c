#pragma once

#include "protocol/ports/evidence.h"

namespace keel::sim {

// A machine's RAM, as far as it outlasts a daemon.
class FakeEvidence final : public EvidenceKeeper {
 public:
  std::optional<Evidence> read() override { return kept_; }
  void write(const Evidence& evidence) override { kept_ = evidence; }
  void advance(uint64_t position) override { kept_->position = position; }
  void lose() { kept_.reset(); }

 private:
  std::optional<Evidence> kept_;
};

}  // namespace keel::sim
