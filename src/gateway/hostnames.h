// A host's copy of the cluster's exposures, and the way to change them.
//
// Every change also renews one small key, the *edition*, which is all that hosts poll. A host serves from its
// copy while the lease store is down, and writes back any record that a rebuilt store lacks.
#pragma once

#include <map>
#include <mutex>

#include "base/lifetime.h"
#include "gateway/deletion_ages.h"
#include "protocol/ports/lease_store.h"

namespace keel::gateway {

// For the core thread, except where it says otherwise.
class Hostnames {
 public:
  static constexpr Duration kPollEvery = 1s;

  struct Record {
    Exposure exposure;
    std::string text;  // As it is stored, so that one which has not changed need not be parsed again.
  };
  using Records = std::map<std::string, std::shared_ptr<const Record>>;  // By hostname.
  using Snapshot = std::shared_ptr<const Records>;
  struct Ports {
    std::function<std::string(const char* file)> load;  // What an earlier life saved, or empty.
    // In the background, where it also asks for the text. Nothing leaves the file as it is.
    std::function<void(const char* file, std::function<std::optional<std::string>()> text)> save;
    std::function<int64_t()> wall_clock_ns;
    std::function<Time()> now;
  };

  Hostnames(LeaseStore& leases, Ports ports);

  // These three are for any thread.
  Snapshot snapshot() const;  // The same pointer until a record changes.
  std::shared_ptr<const Exposure> find(const std::string& hostname) const;  // Null unless it is exposed.
  std::vector<Exposure> all() const;  // Too much work for the core thread.

  bool has_copy() const { return has_copy_; }
  Duration deleted_for(const Exposure& exposure) const { return ages_.of(exposure, ports_.now()); }
  // Once it succeeds, the copy has every change that was confirmed before the call.
  void refresh(Callback<> done);
  void read(const std::string& hostname, Callback<std::optional<Exposure>> done);
  // Writes `next` if the hostname's record is still `last`, which `read` gave, and the `conditions` hold.
  // Errc::busy if not.
  // Gives the record as it was written. Its VM must be told as well: see host/hostname_keeper.h.
  void replace(const std::optional<Exposure>& last, Exposure next, Callback<Exposure> done,
               std::vector<Entry> conditions = {});
  void learn(const std::string& text);  // A record that came by another way, if it is later than the copy's.
  static std::string key_of(const std::string& hostname);  // In the lease store.

 private:
  std::optional<Exposure> copy_of(const std::string& hostname) const;
  Result<std::optional<Exposure>> latest(const std::string& hostname, const Entry& entry) const;
  void begin_round();
  void take_list(const std::vector<Entry>& entries, const std::string& edition);
  void publish(Records records);
  void end_round(const Result<>& result);
  void renew_edition(Callback<> done);

  LeaseStore& leases_;
  const Ports ports_;
  DeletionAges ages_;
  Time ages_saved_at_;
  mutable std::mutex mutex_;  // For `records_`.
  Snapshot records_;
  bool has_copy_ = false;
  std::optional<std::string> edition_;  // As of which the copy and the store are known to agree.
  Time listed_at_ = kLongAgo;
  std::vector<Callback<>> this_round_;
  std::vector<Callback<>> next_round_;
  Lifetime lifetime_;
};

}  // namespace keel::gateway
