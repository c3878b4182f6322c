#include "protocol/records/store_detour.h"

namespace keel {
namespace {

constexpr Duration kWantedFor = 500ms;
constexpr Duration kPatience = 2s;  // As LeaseStore promises.

}  // namespace

StoreDetour::StoreDetour(const Ports& ports)
    : direct_(ports.leases), network_(ports.network), clock_(ports.clock) {}

// A read goes both ways, which shows when the link is mended.
void StoreDetour::get(std::string key, Callback<Entry> done) {
  if (is_in_use()) {
    get_through(*relay_, key, done);
    done = [](const Result<Entry>&) {};
  }
  direct_.get(std::move(key), lifetime_.guard([this, done = std::move(done)](Result<Entry> entry) {
    if (entry) relay_.reset();
    done(std::move(entry));
  }));
}

void StoreDetour::list(std::string prefix, Callback<std::vector<Entry>> done) {
  direct_.list(std::move(prefix), std::move(done));
}

void StoreDetour::swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
                          std::optional<std::string> value, Callback<Swapped> done) {
  swap_and_read(std::move(conditions), std::move(key), expected, std::move(value), {}, std::move(done));
}

void StoreDetour::swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                                std::optional<std::string> value, const std::vector<std::string>& keys,
                                Callback<Swapped> done) {
  if (!is_in_use() || !value || !key.starts_with(kVmKeyPrefix))
    return direct_.swap_and_read(std::move(conditions), std::move(key), expected, std::move(value), keys,
                                 std::move(done));
  relay(*relay_,
        {.key = std::move(key),
         .value = std::move(value),
         .expected = expected,
         .conditions = std::move(conditions)},
        std::move(done));
}

void StoreDetour::go_through(const HostId& host) {
  relay_ = host;
  wanted_until_ = clock_.now() + kWantedFor;
}

void StoreDetour::get_through(const HostId& host, std::string key, Callback<Entry> done) {
  relay(host, {.key = std::move(key)},
        [done = std::move(done)](const Result<Swapped>& read) { done(read.map(&Swapped::now)); });
}

// The number is random, so that no answer to an earlier life's call passes for this one's.
void StoreDetour::relay(const HostId& host, StoreCall call, Callback<Swapped> done) {
  call.number = clock_.random();
  call.cluster = cluster();
  relayed_[call.number] = {clock_.now() + kPatience, std::move(done)};
  network_.send(host, std::move(call));
}

// The caller checks the seal against its own etcd cluster, so no other may answer it.
void StoreDetour::on(const HostId& from, const StoreCall& call) {
  if (call.cluster != cluster() || call.conditions.size() > 3) return;
  const Callback<Swapped> answer = lifetime_.guard(
      [this, from, number = call.number, wanted = call.cluster](const Result<Swapped>& result) {
        if (result && wanted == cluster())
          network_.send(from, StoreAnswer{number, result->done, result->now});
      });
  if (!call.value) {
    direct_.get(call.key, [answer](const Result<Entry>& entry) {
      if (entry) answer(Swapped{.now = *entry});
    });
  } else if (call.key.starts_with(kVmKeyPrefix)) {
    direct_.swap_if(call.conditions, call.key, call.expected, call.value, answer);
  }
}

void StoreDetour::on(const StoreAnswer& answer) {
  if (const auto call = relayed_.extract(answer.number)) call.mapped().done(Swapped{answer.done, answer.now});
}

void StoreDetour::tick() {
  std::vector<uint64_t> overdue;
  for (const auto& [number, call] : relayed_) {
    if (clock_.now() >= call.deadline) overdue.push_back(number);
  }
  for (const uint64_t number : overdue)
    relayed_.extract(number).mapped().done(fail(Errc::unknown, "no answer came through another host either"));
}

}  // namespace keel
