// Clients, which repeat each request until it is answered, and check that they never get two answers. Every
// second request to a VM with room for keys has a key, and a new number for each try, as through a gateway.
#pragma once

#include <deque>

#include "sim/world/world.h"

namespace keel::sim {

struct Request {
  Submission submission;
  uint32_t order = 0;
  std::vector<Host*> through;  // The hosts that it may be sent to. Empty for any.
  Duration sent_at{};
  std::optional<Duration> answered_at;
  std::string reply;
  std::optional<Error> refusal;
  bool met_full_room = false;  // The last that its client heard was that the room for keys is full.

  bool open() const { return !answered_at && !refusal; }
  Duration took() const { return answered_at ? *answered_at - sent_at : Duration::max(); }
};

class Clients {
 public:
  explicit Clients(World& world) : world_(world) {}

  // The result lives as long as this object.
  const Request& send(const std::string& vm, Order order, std::vector<Host*> through = {});
  // The same, for one whose answer is timed. It has no key if that could rightly be refused for lack of room.
  const Request& probe(const std::string& vm, Order order, std::vector<Host*> through = {});
  // Never repeats it. If the answer is that nothing was done, `disowned` lists it.
  void send_once(const std::string& vm, Order order);
  // Asks once more, whether or not it has been answered.
  void repeat(const Request& request, Host& host) { ask(requests_[request.order], host); }

  // Its requests may be refused from now on: it is being stopped or given a new program, or its guest exits.
  void excuse(const std::string& vm) { excused_.insert(vm); }
  // Gives up on all that was sent to a VM that is being deleted.
  void abandon(const std::string& vm);

  const std::deque<Request>& requests() const { return requests_; }
  const std::vector<const Request*>& disowned() const { return disowned_; }
  size_t open_count(const std::string& vm) const;
  const Request* first_open() const;
  bool may_have_used_up_key_room(const std::string& vm) const;

  Duration patience = 400ms;
  Duration key_lifetime = 24h;

 private:
  Request& add(const std::string& vm, Order order, bool may_have_key = true);
  Submission next_try(const Request& request, const Host& host);
  void persist(Request& request);
  void ask(Request& request, Host& host);
  void hear(Request& request, const Result<Answer>& answer);

  World& world_;
  std::deque<Request> requests_;
  std::vector<const Request*> disowned_;
  std::set<std::string> excused_;
  uint64_t keyed_tries_ = 0;
};

}  // namespace keel::sim
