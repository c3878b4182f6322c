// Gets requests into one VM's inbox whatever fails, and as directly as it can.
//
// Requests go straight to the primary. Once it falls silent, a copy of the oldest goes through the VM's other
// hosts. They hold it through the failover, and the first answer names the new primary, where the rest then
// follow. To send them all round would load the hosts just when they have least to spare.
// Every retry has the number and the body of the first attempt.
#pragma once

#include <map>

#include "bench/connections.h"
#include "bench/courier.h"
#include "net/timer.h"

namespace keel::bench {

// Lives on the thread of `executor`.
class InboxClient final : public Courier {
 public:
  InboxClient(const Executor& executor, Connections& connections, VmRoute& route, std::string client);

  void submit(std::string body, Callback<std::string> done) override;
  uint64_t span() const override { return open_.empty() ? 0 : next_number_ - open_.begin()->first; }
  bool has_credit() const override { return connections_.has_credit(route_.primary, open_.size()); }

 private:
  struct Request {
    std::string body;
    Callback<std::string> done;
    Time made;
    std::string host;
    Time sent;
    std::optional<Connections::CallId> call;  // Nothing while it waits for a retry.
    unsigned failures = 0;
  };

  // A copy sent through another host, or a first attempt that its copy has overtaken.
  struct Extra {
    Connections::CallId call;
    uint64_t number = 0;
    std::string host;
    std::optional<std::string> reply;  // What the other attempt got, and
    Time overtaken;                    // when.
  };

  Connections::CallId call(uint64_t number, const Request& request, const std::string& host);
  void send(uint64_t number, Request& request, std::string host);
  void on_response(uint64_t number, Connections::CallId call, const std::string& host,
                   Result<HttpResponse> response);
  void on_reply(uint64_t number, const std::string& host, HttpResponse response);
  void on_failure(uint64_t number, Request& request, const Result<HttpResponse>& response);
  void resend_if(const std::function<bool(const Request&)>& stuck);
  void watch();
  void on_tick();
  Duration patience() const;
  bool silent() const;
  bool needs_copy(const Request& oldest) const;
  std::string other_host();

  Connections& connections_;
  VmRoute& route_;
  std::string client_;
  Timer timer_;
  bool watching_ = false;
  uint64_t next_number_ = 1;
  std::map<uint64_t, Request> open_;
  std::vector<Extra> extras_;
  Time heard_;               // The last reply, or when the wait for one began.
  Time back_at_ = kLongAgo;  // The reply that ended the last silence.
  size_t turn_ = 0;
};

}  // namespace keel::bench
