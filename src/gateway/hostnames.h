// A host's copy of the cluster's exposures, and the way to change them.
//
// Every change also renews one small key, the *edition*, which is all that hosts poll. A host serves from its
// copy while the lease store is down, and writes back any record that a rebuilt store lacks.
#pragma once

#include <map>
#include <mutex>

#include "base/lifetime.h"
#include "gateway/exposure.h"
#include "protocol/ports/lease_store.h"

namespace keel::gateway {

// For the core thread, except where it says otherwise.
class Hostnames {
 public:
  static constexpr Duration kPollEvery = 1s;

  // `saved` is what an earlier life gave to `save`, or empty.
  Hostnames(LeaseStore& leases, std::string_view saved, std::function<void(std::string)> save,
            std::function<int64_t()> wall_clock_ns);

  // These two are for any thread.
  std::shared_ptr<const Exposure> find(const std::string& hostname) const;  // Null unless it is exposed.
  std::vector<Exposure> all() const;

  bool has_copy() const { return has_copy_; }
  // Once it succeeds, the copy has every change that was confirmed before the call.
  void refresh(Callback<> done);
  void read(const std::string& hostname, Callback<std::optional<Exposure>> done);
  // Writes `next` if the hostname's record is still `last`, which `read` gave. Errc::busy if it is not.
  void replace(const std::optional<Exposure>& last, Exposure next, Callback<> done);

 private:
  std::optional<Exposure> copy_of(const std::string& hostname) const;
  Result<std::optional<Exposure>> latest(const std::string& hostname, const Entry& entry) const;
  void begin_round();
  void take_list(const std::vector<Entry>& entries, const std::string& edition);
  void end_round(const Result<>& result);
  void renew_edition(Callback<> done);

  LeaseStore& leases_;
  const std::function<void(std::string)> save_;
  const std::function<int64_t()> wall_clock_ns_;
  mutable std::mutex mutex_;  // For `records_`.
  std::map<std::string, std::shared_ptr<const Exposure>> records_;
  bool has_copy_ = false;
  std::optional<std::string> edition_;  // As of which the copy and the store are known to agree.
  int rounds_since_list_ = 0;
  std::vector<Callback<>> this_round_;
  std::vector<Callback<>> next_round_;
  Lifetime lifetime_;
};

}  // namespace keel::gateway
