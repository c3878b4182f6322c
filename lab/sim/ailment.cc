#include "sim/ailment.h"

namespace keel::sim {
namespace {

enum class Ailment : uint8_t {
  delay,
  loss,
  small_packets,
  narrow_link,
  slow_disk,
  narrow_disk,
  no_data,
  no_bank
};

}  // namespace

std::string afflict(World& world, Host& victim) {
  using enum Ailment;
  Random& random = world.sim.random;
  const size_t host = victim.index;
  switch (random.one_of(
      {delay, delay, loss, loss, small_packets, narrow_link, slow_disk, narrow_disk, no_data, no_bank})) {
    case delay: {
      const Duration each_way = random.spread(20ms, 2s);
      world.network.impair(host, {.delay = each_way});
      return fmt::format("a delay of {:.0f} ms", to_ms(each_way));
    }
    case loss: {
      const uint32_t percent = random.between(1U, random.one_of({30U, 95U}));
      world.network.impair(host, {.loss = percent / 100.0});
      return fmt::format("a loss of {}%", percent);
    }
    case small_packets: {
      const auto largest = random.one_of<size_t>({1400, 1500, 4000, 8000});
      world.network.impair(host, {.largest = largest});
      return fmt::format("no packets over {} bytes", largest);
    }
    case narrow_link: {
      const uint64_t rate = 1 * KiB << random.below(12);
      world.network.cap(host, rate);
      return fmt::format("a link of {} KiB/s", rate / KiB);
    }
    case slow_disk: {
      const Duration longest = random.spread(10ms, 20s);
      victim.disk.set_latency(longest);
      return fmt::format("a disk that took up to {:.0f} ms", to_ms(longest));
    }
    case narrow_disk: {
      const uint64_t rate = 1 * KiB << random.below(12);
      victim.disk.queue = std::make_shared<DiskQueue>(DiskQueue{rate});
      return fmt::format("a disk of {} KiB/s", rate / KiB);
    }
    case no_data: {
      const bool outward = random.chance(0.5);
      world.network.add_rule([=](const Packet& packet) {
        const bool hit =
            (outward ? packet.from : packet.to) == host && flow_of(packet.message).lane == Lane::data;
        return hit ? Fate::hold : Fate::pass;
      });
      return fmt::format("no data {}", outward ? "going out" : "coming in");
    }
    default:
      for (FakeBank& bank : world.banks) bank.cut_off.insert(victim.name);
      return "no way to the bank";
  }
}

}  // namespace keel::sim
