#pragma once

#include "protocol/ports/evidence.h"

namespace keel::sim {

// A machine's RAM, as far as it outlasts a daemon.
class FakeEvidence final : public EvidenceKeeper {
 public:
  std::optional<Evidence> read() override { return kept_; }
  void write(const Evidence& evidence) override {
    kept_ = evidence;
    grants_.reset();
  }
  void advance(uint64_t position) override { kept_->position = position; }
  std::optional<Duration> read_grants() override { return kept_ ? grants_ : std::nullopt; }
  void note_grants(Duration left) override { grants_ = left; }
  void lose() { kept_.reset(); }
  void lose_grants() { grants_.reset(); }

 private:
  std::optional<Evidence> kept_;
  std::optional<Duration> grants_;
};

}  // namespace keel::sim
