// Writes down each operator's action before it is carried out, and its result afterwards.
#pragma once

#include "host/audit/copies.h"

namespace keel::host {

class AuditTrail {
 public:
  // `disk` is a thread that may wait for syncs.
  AuditTrail(const Services& services, const Executor& disk);

  void add_routes(Router& router) { copies_.add_routes(router); }
  // From any thread. An action is served once two domains have synced its line. A broken cluster must still
  // be repairable, so one will do if no other answers. With none, the action is refused.
  void record(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve);

 private:
  class File;

  void record_reader(const ApiRoute& route, const Exchange& exchange, const std::function<void()>& serve);
  void write(Json action, const Exchange& exchange, const std::function<void()>& serve);

  const Services& services_;
  AuditCopies copies_;
  std::shared_ptr<File> file_;  // The core thread's, as is the next.
  // When each certificate's reading of each console was last recorded.
  std::map<std::pair<std::string, VmId>, Time> readers_;
};

}  // namespace keel::host
