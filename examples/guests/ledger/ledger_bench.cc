// Times payments through the ledger, for five seconds at each of 1 and 32 requests in flight.
//
//   ledger_bench native FILE    SQLite on this machine's disk, with no network, bank or replica
//   ledger_bench keel VM        a ledger guest, through the cluster that the usual profile names
#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "client/client.h"
#include "ledger.h"

namespace {

using namespace keel;
using Pay = std::function<void(const Payment&)>;

// `make_payer` is called on each thread, with a name that no other run has used.
void measure(int in_flight, const std::function<Pay(const std::string&)>& make_payer) {
  constexpr Duration kTime = 5s;
  const auto end = std::chrono::steady_clock::now() + kTime;
  std::atomic<uint64_t> payments = 0;
  std::vector<std::jthread> threads(in_flight);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::mt19937_64 random(std::random_device{}());
      const Pay pay = make_payer(fmt::format("bench-{:x}", random()));
      const auto account = [&] { return fmt::format("account-{}", random() % 10'000); };
      for (; std::chrono::steady_clock::now() < end; ++payments) {
        pay({fmt::format("{:x}", random()), account(), account(), static_cast<int64_t>(1 + random() % 1000)});
      }
    });
  }
  threads.clear();
  fmt::print("{} in flight: {} payments a second\n", in_flight, payments / (kTime / 1s));
}

template <class T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

void native(const std::string& file, int in_flight) {
  Ledger ledger(file);
  std::mutex one_writer;
  measure(in_flight, [&](const std::string&) {
    return [&](const Payment& payment) {
      const std::lock_guard lock(one_writer);
      KEEL_ASSERT(ledger.record(payment));
      ledger.conclude(payment, true);
    };
  });
}

void through_keel(const std::string& vm, int in_flight) {
  const Profile profile = or_throw(load_profile({}));
  measure(in_flight, [&](const std::string& name) {
    const auto client = std::make_shared<ApiClient>(or_throw(ApiClient::open(profile)));
    return [&vm, name, client, number = uint64_t{0}](const Payment& payment) mutable {
      const auto request =
          fmt::format("pay {} {} {} {}", payment.id, payment.payer, payment.payee, payment.amount);
      KEEL_ASSERT(or_throw(client->submit(vm, name, ++number, request)).body == "settled");
    };
  });
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments + 1, arguments + count);
  if (words.size() != 2 || (words[0] != "native" && words[0] != "keel")) {
    fmt::print(stderr, "usage: ledger_bench native FILE | ledger_bench keel VM\n");
    return 2;
  }
  for (const int in_flight : {1, 32}) (words[0] == "native" ? native : through_keel)(words[1], in_flight);
}
