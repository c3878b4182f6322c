// The evidence that a life leaves for the next, in a file in RAM (config/host_config.h has its name).
#pragma once

#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>
#include <mutex>

#include "base/result.h"
#include "protocol/ports/evidence.h"

namespace keel::host {

// If the file cannot be kept, the next life has no evidence, which costs only time.
class EvidenceFile final : public EvidenceKeeper {
 public:
  explicit EvidenceFile(std::filesystem::path file) : file_(std::move(file)) {}

  std::optional<Evidence> read() override;
  void write(const Evidence& evidence) override;
  void advance(uint64_t position) override;
  std::optional<Duration> read_grants() override;
  void note_grants(Duration left) override;

 private:
  Result<> replace(const Evidence& evidence);

  std::filesystem::path file_;
  std::mutex mutex_;  // Keeps `note_grants` from a file that is being replaced.
  boost::interprocess::mapped_region mapped_;
};

}  // namespace keel::host
