// What the inbox alone costs for a request and for a takeover, in the journal and in pages. Times include
// applying each patch to an image in memory.
#include <ctime>

#include "protocol/devices/test_inbox.h"
#include "protocol/limits.h"

namespace keel {
namespace {

enum class Sender : uint8_t { steady, awaiting, short_lived, keyed };

struct Traffic {
  const char* name;
  Sender sender;
  size_t reply_bytes;
  size_t per_checkpoint;
  size_t requests;
};

double cpu_us() { return static_cast<double>(std::clock()) * 1e6 / CLOCKS_PER_SEC; }

Submission request(Sender sender, uint64_t number) {
  const uint64_t client = sender == Sender::short_lived ? number : number % 64;
  Submission submission{"vm", fmt::format("branch-office-{}", client), number, "pay", kEast};
  if (sender == Sender::awaiting) {
    submission.awaits = {1, number, {number}};
    submission.tag = "0123456789abcdef";
  }
  if (sender == Sender::keyed)
    submission.idempotency = {
        fmt::format("pay.example/{:036}", number), std::string(32, 'f'), 24h, {401, 403, 404, 429}};
  return submission;
}

void measure(const Traffic& traffic, bool paged) {
  TestInbox vm(paged);
  vm.give_key_room(limits::kDefaultKeyRoom);
  vm.after_reply.assign(traffic.reply_bytes - 10, '.');
  const double began = cpu_us();
  for (uint64_t number = 1; number <= traffic.requests; ++number) {
    vm.submit(request(traffic.sender, number));
    if (number % traffic.per_checkpoint != 0) continue;
    vm.run();
    vm.commit();
  }
  const double served = cpu_us();
  const auto each = [&](auto total) {
    return static_cast<double>(total) / static_cast<double>(traffic.requests);
  };
  const size_t bytes = vm.image.bytes_written;
  const size_t pages = std::exchange(vm.image.pages_read, 0);

  TestInbox heir(paged);
  heir.image = std::move(vm.image);
  heir.generation = vm.generation;
  heir.crash();
  heir.submit(request(traffic.sender, traffic.requests));
  heir.submit(request(traffic.sender, traffic.requests + 1));
  fmt::print("{:32} {:8} {:7.2f} {:7.0f} {:7.2f} {:11.2f} {:7}\n", traffic.name, paged ? "pages" : "journal",
             each(served - began), each(bytes), each(pages), (cpu_us() - served) / 1000,
             heir.image.pages_read);
}

}  // namespace
}  // namespace keel

int main() {
  using enum keel::Sender;
  fmt::print("{:41} {:>7} {:>7} {:>7} {:>11} {:>7}\n", "For each request:", "us", "bytes", "reads",
             "Takeover ms", "reads");
  for (const keel::Traffic& traffic :
       std::initializer_list<keel::Traffic>{{"new VM", steady, 20, 1, 10},
                                            {"20 bytes, 1 a checkpoint", steady, 20, 1, 400'000},
                                            {"20 bytes, 16 a checkpoint", steady, 20, 16, 400'000},
                                            {"300 bytes, 1 a checkpoint", steady, 300, 1, 400'000},
                                            {"4 KiB, 16 a checkpoint", steady, 4096, 16, 100'000},
                                            {"300 bytes, awaited and tagged", awaiting, 300, 16, 200'000},
                                            {"20 bytes, a new name each", short_lived, 20, 16, 400'000},
                                            {"300 bytes, a million keys", keyed, 300, 16, 1'000'000}}) {
    if (traffic.sender != keyed) measure(traffic, false);
    measure(traffic, true);
  }
}
