// The files of the audit trail, and where their copies belong.
//
// A file has one writer and only grows, so of two copies one is always the beginning of the other. One call
// therefore serves for writing and for repair: "here are the bytes from this offset; how many have you now?"
#pragma once

#include "control/sites.h"
#include "host/api/router.h"
#include "host/services.h"

namespace keel::host {

using AuditLengths = std::map<std::string, uint64_t>;  // By the file's name.

// From a host's answer to GET /v1/hosts/-/audit.
AuditLengths lengths_in(const Json& listing);
// In the order in which they are chosen to keep the file.
std::vector<const HostRecord*> rank_for(const std::string& file, const std::map<HostId, HostRecord>& hosts);

// For the core thread.
class AuditCopies {
 public:
  static constexpr size_t kFileBytes = 1 * MiB;  // Then a new file is begun.

  // `disk` is a thread that may wait for syncs.
  AuditCopies(const Services& services, Executor disk);

  void add_routes(Router& router);
  // One host in each of three domains (control/sites.h). Every host that knows the same hosts chooses the
  // same.
  std::vector<HostRecord> keepers(const std::string& file) const;
  // Gives the length of the copy that the host has synced. It may be this host.
  void send(const HostRecord& host, const std::string& file, uint64_t offset, std::string bytes,
            Callback<uint64_t> done);
  // Writes a file's name in the lease store, so that the loss of all its copies can be told. Call it only
  // once there is a copy.
  void enrol(const std::string& file);

 private:
  using Lengths = AuditLengths;

  void repair();
  void fill(const HostRecord& keeper, const Lengths& wanted, const Lengths& present);
  bool leaves_to_others(const HostId& keeper, const std::string& file);
  void send_in_turn(const HostRecord& keeper, const std::shared_ptr<Lengths>& offsets);

  const Services& services_;
  const Executor disk_;
  Timer repairer_;
  std::set<HostId> filling_;
  std::set<std::string> enrolled_;  // Or on their way.
  std::map<std::pair<HostId, std::string>, Time>
      wanted_since_;  // By a keeper, of a file that is damaged here.
};

}  // namespace keel::host
