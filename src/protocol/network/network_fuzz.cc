// Any text is read safely as rules, a plan or a DNS query, and what is accepted is written back the same. And
// whatever a guest and its peers send, nothing passes that the rules do not allow.
#include "protocol/network/address_plan.h"
#include "protocol/network/edge.h"
#include "protocol/network/test_holder.h"
#include "protocol/network/test_packets.h"
#include "tcp/checksum.h"

namespace keel::network::test {
namespace {

void read_as_text(const std::string& text) {
  for (const auto& read : {parse_rules({text}, {}), parse_rules({}, {text}), decode_rules(text)}) {
    if (read) KEEL_ASSERT(decode_rules(encode_rules(*read)) == *read);
  }
  if (auto plan = AddressPlan::decode(text)) {
    std::ignore = plan->give(VmId{1}, std::nullopt, {});
    KEEL_ASSERT(AddressPlan::decode(plan->encode()).value().encode() == plan->encode());
  }
  if (const auto query = dns::parse_query(text))
    KEEL_ASSERT(dns::respond(*query, dns::Code::ok, std::array<Ipv4, dns::kMostAddresses>{}).size() <= 512);
}

constexpr Ipv4 kClient = 0x0a090001;
constexpr Ipv4 kHost = 0x0a090002;  // Within the rules' prefix.
constexpr Ipv4 kBank = 0x0a080001;
constexpr uint16_t kOpenPort = 80;
constexpr uint16_t kHttpPort = 8080;
constexpr uint16_t kBankPort = 443;
const TunnelId kTunnel{7, "client:branch"};

// The verdicts read the bytes for themselves, and share nothing with the filter.
struct Seen {
  explicit Seen(std::string_view packet) : bytes(packet) {
    KEEL_ASSERT(bytes.size() >= 28 && bytes[0] == 0x45 && (number(6, 2) & 0x3fff) == 0);
  }
  uint32_t number(size_t at, size_t size) const {
    uint32_t value = 0;
    for (const char byte : bytes.substr(at, size)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  bool is_tcp() const { return bytes[9] == 6; }
  tcp::Endpoint from() const { return {number(12, 4), static_cast<uint16_t>(number(20, 2))}; }
  tcp::Endpoint to() const { return {number(16, 4), static_cast<uint16_t>(number(22, 2))}; }
  bool has(tcp::Flag flag) const { return (number(33, 1) & flag) != 0; }
  bool asks() const { return has(tcp::kSyn) && !has(tcp::kAck); }

  std::string_view bytes;
};

class World {
 public:
  explicit World(std::string_view input) : input_(input) { start({}); }

  void run() {
    while (!input_.empty()) {
      const uint8_t step = byte();
      if (step % 8 < 3) holder_->take_epoch(batch({record(true), record(true)}));
      if (step % 8 == 3 || step % 8 == 4) edge_.from_network(batch({record(false)}).view());
      // As from an edge that has older rules.
      if (step % 8 == 5) receive({kVm, step < 128 ? kTunnel : TunnelId{}, batch({record(false)})});
      if (step % 8 == 6) commit();
      if (step == 7) start(holder_->committed_journal());
      if (step == 15) holder_->device().end_connections();
    }
  }

 private:
  static constexpr VmId kVm{1};

  uint8_t byte() {
    const uint8_t value = input_.empty() ? 0 : input_[0];
    input_.remove_prefix(input_.empty() ? 0 : 1);
    return value;
  }

  tcp::Endpoint endpoint() {
    static const std::array<Ipv4, 8> kAddresses{
        kGuest, kClient, kHost, kBank, 0x7f000001, 0x0a070001, kTunnel.source(), stand_in_for("queue")};
    constexpr std::array<uint16_t, 4> kPorts{kOpenPort, kHttpPort, kBankPort, 40000};
    const uint8_t choice = byte();
    return {kAddresses[choice % 8], kPorts[choice / 8 % 4]};
  }

  // Chance alone would hardly make a packet, so most records are sound ones, or differ from one in a byte.
  std::string record(bool from_guest) {
    const uint8_t kind = byte();
    if (kind % 8 == 0) {
      std::string raw(byte() % 64, '\0');
      std::ranges::generate(raw, [this] { return static_cast<char>(byte()); });
      return raw;
    }
    const tcp::Endpoint guest = endpoint();
    const tcp::Endpoint peer = endpoint();
    if (kind == 1) return std::string(guest_notes::bytes_of(guest_notes::Drained{}));
    if (kind % 16 == 1) {
      return std::string(guest_notes::bytes_of(
          guest_notes::Ended{.port = guest.port, .peer = peer.address, .peer_port = peer.port}));
    }
    if (kind % 8 == 1) {
      return std::string(guest_notes::bytes_of(guest_notes::Lost{
          .port = guest.port, .peer = peer.address, .peer_port = peer.port, .unread = byte()}));
    }
    if (kind == 2) return std::string(guest_notes::bytes_of(guest_notes::Lookup{})) + dns_query("bank");
    if (kind == 10) return tcp::build({kHost, tcp::Unreachable::kTooLarge, 1400, guest, peer});
    std::string made =
        packet(from_guest ? guest : peer, from_guest ? peer : guest, byte() % 32, kind < 128 ? "" : "x");
    if (kind % 8 != 3) return made;
    const size_t place = byte() % made.size();
    made[place] = static_cast<char>(byte());
    made[10] = made[11] = 0;
    tcp::Checksum sum;
    sum.add(std::string_view(made).substr(0, 20));
    return made.replace(10, 2, {static_cast<char>(sum.finish() >> 8), static_cast<char>(sum.finish())});
  }

  static bool may_call_in(tcp::Endpoint peer, tcp::Endpoint guest, bool by_tunnel) {
    const bool is_client = peer.address >> 8 == kClient >> 8 && peer.address != kHost;
    return guest.port == kOpenPort && (by_tunnel ? peer.address == kTunnel.source() : is_client);
  }
  static bool may_call_out(tcp::Endpoint peer, tcp::Endpoint guest, bool by_tunnel) {
    return guest.port != kHttpPort &&
           peer == tcp::Endpoint{by_tunnel ? stand_in_for("queue") : kBank, kBankPort};
  }

  void judge_arrival(const Seen& seen) {
    KEEL_ASSERT(seen.to().address == kGuest);
    if (!seen.is_tcp()) return;
    const bool by_tunnel = static_cast<bool>(*arriving_by_);
    const bool is_callers = may_call_in(seen.from(), seen.to(), by_tunnel);
    KEEL_ASSERT(is_callers || (!seen.asks() && may_call_out(seen.from(), seen.to(), by_tunnel)));
    if (seen.asks()) callers_.insert(seen.from());
  }

  void judge_departure(const Seen& seen, bool by_tunnel) const {
    KEEL_ASSERT(seen.is_tcp() && seen.from().address == kGuest);
    // Only the device's own resets can leave with no commit, when nothing is waiting for one.
    KEEL_ASSERT(is_committing_ || (arriving_by_ && seen.has(tcp::kRst)));
    if (may_call_out(seen.to(), seen.from(), by_tunnel)) return;
    KEEL_ASSERT(may_call_in(seen.to(), seen.from(), by_tunnel));
    KEEL_ASSERT(seen.has(tcp::kRst) || (!seen.asks() && callers_.contains(seen.to())));
  }

  void receive(const Inbound& inbound) {
    arriving_by_ = inbound.tunnel;
    holder_->device().on(HostId{"edge"}, inbound);
    arriving_by_.reset();
  }

  void commit() {
    is_committing_ = true;
    holder_->commit();
    is_committing_ = false;
  }

  void start(Journal journal) {
    const auto deliver = [this](const Bytes& all) {
      for (const std::string& each : records(all)) arriving_by_ ? judge_arrival(Seen(each)) : void();
    };
    const auto send = [this](const HostId&, const Outbound& out) {
      for (const std::string& each : records(out.packets))
        judge_departure(Seen(each), static_cast<bool>(out.tunnel));
    };
    const Rules all = rules({"80:from=10.9.0.0/24,client:branch", "8080:from=0.0.0.0/0"},
                            {"bank:443", "queue:443:via=client:branch"});
    ++generation_.value;
    holder_.emplace(std::move(journal), Device::Holder{kVm, generation_, HostId{"self"}},
                    Filter(all, kHttpPort, {kHost}),
                    Device::Hooks{.now = [] { return Time{}; },
                                  .deliver = deliver,
                                  .send = send,
                                  .announce = [this](Announcement each) { announced_ = std::move(each); },
                                  .is_leased = [] { return true; },
                                  .is_up = [](const HostId&) { return true; },
                                  .look_up =
                                      [](const std::string&, const auto& done) {
                                        done(std::vector<Ipv4>{kBank, kHost, 0x7f000001});
                                      }});
    holder_->device().guest_started();
    holder_->device().on(HostId{"edge"},
                         Attachment{kVm, kTunnel, 1, {{kOpenPort}, {{"queue", {}, kBankPort}}}});
    edge_.on(HostId{"self"}, announced_);
  }

  std::string_view input_;
  Generation generation_;
  Announcement announced_;
  std::optional<TestHolder> holder_;
  Edge edge_{
      {.now = [] { return Time{}; }, .send = [this](const HostId&, const Inbound& each) { receive(each); }}};
  std::optional<TunnelId> arriving_by_;
  bool is_committing_ = false;
  std::set<tcp::Endpoint> callers_;
};

}  // namespace
}  // namespace keel::network::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  keel::network::test::read_as_text(input);
  keel::network::test::World(input).run();
  return 0;
}
