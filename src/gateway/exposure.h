// Which VM a hostname leads to, and on what terms. docs/guide/gateway.md describes both.
#pragma once

#include <optional>
#include <set>

#include "base/time.h"
#include "client/json.h"

namespace keel::gateway {

inline constexpr size_t kMostHostnames = 4096;  // That a cluster has ever had.
inline constexpr size_t kLargestClientCa = 16'384;
inline constexpr uint64_t kLongestKeyLifetimeS = uint64_t{366} * 86'400;

struct Terms {
  uint64_t key_lifetime_s = 86'400;
  std::set<std::string> credential_headers;  // In lower case. The usual ones always count.
  std::set<uint32_t> no_effect_statuses;
  std::string client_ca;  // PEM. If it is not empty, a caller needs a certificate from one of these.

  bool operator==(const Terms&) const = default;
};

// The lease store has one for each hostname, and keeps it after the hostname has gone out of use.
struct Exposure {
  std::string hostname;
  std::string vm;
  VmId vm_id;
  bool exposed = true;
  Terms terms;
  uint64_t longest_lifetime_s = 0;  // That any of the VM's keys under this hostname was given.
  int64_t vm_deleted_ns = 0;        // When the VM was deleted, by some host's date, or 0.
  int64_t changed_ns = 0;           // Rises with each change, even through a rebuild of the lease store.
  bool had_old_default = false;     // See `from_stored`.
  bool has_lost_keys = false;       // It has passed to another VM while keys of the last were live.
  std::string unknown;              // The fields of later versions.

  bool operator==(const Exposure&) const = default;
};

// In lower case, and without a final dot.
Result<std::string> parse_hostname(std::string_view text);
Result<Terms> change_terms(Terms terms, const Json& settings);  // What they leave out stays.
Json to_json(const Terms& terms);

// Settings as records and backups have them. By default 0.5.0 stored four statuses that free a key, which a
// program may well give after it has paid. So those count only with a mark that somebody chose them.
Json to_stored(const Terms& terms);
Json from_stored(Json settings);

std::string encode(const Exposure& exposure);
Result<Exposure> decode_exposure(std::string_view text);

// The record with which `wanted` may replace `last`. A VM knows only its own keys, so a client's repeat would
// run again at another one. `deleted_for` is how long the last VM has surely been gone.
Result<Exposure> succeed(const std::optional<Exposure>& last, Exposure wanted, bool accepts_repeats,
                         Duration deleted_for);

}  // namespace keel::gateway
