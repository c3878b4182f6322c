// What a set of overlapping faults amounts to.
#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "cluster/fault.h"

namespace keel::cluster {

enum class Freeze : uint8_t { none, daemon, all };

struct LinkEffects {
  Duration delay{};
  Duration jitter{};
  double loss = 0;
  double mbit_s = 0;  // 0 for no limit.

  bool operator==(const LinkEffects&) const = default;
};

struct ServerEffects {
  bool crashed = false;
  bool killed = false;  // The daemon alone.
  Freeze freeze = Freeze::none;
  LinkEffects link;
  std::optional<double> disk_mib_per_s;
  bool lingers = false;  // See Crash.
  std::optional<Hindrance> hindrance;
};

// Nothing that a server in `from` sends reaches one in `to`.
struct Cut {
  Names from;
  Names to;

  bool operator==(const Cut&) const = default;
};

struct Effects {
  // A clone takes its side of a partition whichever of the two came first.
  static Effects of(const std::vector<Fault>& faults);

  std::map<std::string, ServerEffects> servers;  // Only those that a fault names.
  std::vector<Cut> cuts;

  void add(const Fault& fault);
  ServerEffects on(const std::string& server) const;
};

Names targets_of(const Fault& fault);

// Refuses values that mean nothing, such as a negative delay.
Result<> validate(const Fault& fault);

}  // namespace keel::cluster
