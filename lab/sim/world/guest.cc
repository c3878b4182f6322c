#include "sim/world/guest.h"

#include <csignal>
#include <cstring>

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/network/batch.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/program/http_guest.h"
#include "tcp/packet.h"

namespace keel::sim {
namespace {

// The first page of memory holds the registers, then a book for each outlet. The first block of the disk
// has a bit for each order ever taken, which lasts through a change of program.
constexpr std::pair<Space, uint32_t> kHome{Space::memory, 0};
constexpr std::pair<Space, uint32_t> kOrdersTaken{Space::disk, 0};
constexpr size_t kEpochAt = 0;
constexpr size_t kPreludeAt = 8;
constexpr size_t kBooksAt = 16;
constexpr uint32_t kUnasked = UINT32_MAX;
constexpr uint64_t kForCaller = uint64_t{1} << 32;  // Added to another VM's payment, in place of an order.
constexpr uint32_t kAtBank = 1U << 31;  // Added to a relay with no hops, which calls the outlet without keys.

struct Slot {
  uint64_t ticket = 0;
  uint64_t order = 0;
};

// Where a book has the first swap that this program issued, its last outcome, and each open swap.
constexpr size_t first_swap_at(size_t outlet) {
  return kBooksAt + outlet * (16 + kMaxOpenSwaps * sizeof(Slot));
}
size_t last_outcome_at(size_t outlet) { return first_swap_at(outlet) + 8; }
size_t slot_of(size_t outlet, uint64_t swap) {
  return first_swap_at(outlet) + 16 + swap % kMaxOpenSwaps * sizeof(Slot);
}
constexpr size_t kCallsMadeAt = first_swap_at(kOutlets.size());
constexpr size_t kOpenTicketsAt = kCallsMadeAt + 8;
static_assert(kOpenTicketsAt + 8 <= kPageSize);

// Requests that wait for their calls are in the second book, since a guest that calls swaps only at the
// first.
size_t relay_at(uint32_t slot) { return slot_of(1, slot); }

// A call's ticket has all that the guest must remember of it.
struct Ticket {
  uint16_t order;  // For a relay, its slot.
  uint16_t gives_up : 1;
  uint16_t payment : 15;
  uint32_t count;
};

// What follows the label in an HTTP message.
std::string_view after(std::string_view label, std::string_view message) {
  const size_t at = message.find(label);
  return at == std::string_view::npos ? "" : message.substr(at + label.size());
}

uint32_t number_after(std::string_view label, std::string_view message) {
  return std::stoul(std::string(after(label, message).substr(0, 10)));
}

uint64_t weight(uint32_t page, uint64_t sum) { return sum * (Random::mix(page) | 1); }

void fill(Random& random, char* out, size_t size) {
  const uint64_t first = random.next();
  const uint64_t stride = random.next();
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> words;
  for (size_t i = 0; i * sizeof(uint64_t) < size; ++i) words[i] = first + i * stride;
  std::memcpy(out, words.data(), size);
}

// The places are spread over the whole image, however large it is.
uint32_t some_page(Random& random, uint32_t pages, uint32_t places) {
  if (pages <= places) return random.between(1, pages - 1);
  return static_cast<uint32_t>(uint64_t{random.between(1, places)} * (pages - 1) / places);
}

}  // namespace

NewProgram load_program(Simulation& sim, Audit& audit, const ImageSizes& sizes, Prelude prelude) {
  GuestState state{.epoch = audit.open_epoch(), .never_up = prelude.crashes == Crashes::always};
  std::array<char, kPageSize> home{};
  std::array<char, kPageSize> code{};
  std::memcpy(home.data() + kEpochAt, &state.epoch, sizeof state.epoch);
  std::memcpy(home.data() + kPreludeAt, &prelude, sizeof prelude);
  fill(sim.random, code.data(), kPageSize);
  const uint32_t code_page = sizes.memory_pages - 1;
  state.memory_digest = weight(0, page_sum(home.data())) + weight(code_page, page_sum(code.data()));
  audit.close_epoch({}, state, page_sum(home.data()));

  std::string changes(2 * kMaxPatchSize, 0);
  char* out = write_page_patch(changes.data(), Space::memory, 0, home.data());
  changes.resize(write_page_patch(out, Space::memory, code_page, code.data()) - changes.data());
  Random random(page_sum(code.data()));
  std::string file(random.chance(0.05) ? 100 * kPageSize : random.between(16U, 9000U), '\0');
  for (size_t at = 0; at < file.size(); at += kPageSize)
    fill(random, &file[at], std::min(kPageSize, file.size() - at));
  std::memcpy(file.data(), &prelude, sizeof prelude);
  return {.program = {.name = fmt::to_string(state.epoch), .sha256 = to_hex(hash64(file))},
          .image = Bytes(std::move(changes)),
          .executable = Bytes(std::move(file))};
}

std::optional<Prelude> prelude_in(std::string_view executable, const Program& program) {
  if (to_hex(hash64(executable)) != program.sha256) return std::nullopt;
  Prelude prelude;
  executable.copy(reinterpret_cast<char*>(&prelude), sizeof prelude);
  return prelude;
}

bool has_taken(std::string_view first_block, uint32_t order) {
  return (first_block[order / 8] >> order % 8 & 1) != 0;
}

void Guest::load(Space space, uint32_t page, std::string_view bytes) {
  Page& loaded = pages_[{space, page}];
  std::memcpy(loaded.bytes.data(), bytes.data(), kPageSize);
  resum({space, page}, loaded, page_sum(loaded.bytes.data()));
}

void Guest::resum(PageId id, Page& page, uint64_t sum) {
  digests_[static_cast<size_t>(id.first)] += weight(id.second, sum) - weight(id.second, page.sum);
  page.sum = sum;
}

char* Guest::change(PageId id, size_t offset, size_t size) {
  Extent& extent = dirty_[id];
  extent = {std::min(extent.begin, offset), std::max(extent.end, offset + size)};
  return pages_[id].bytes.data() + offset;
}

template <class T>
T Guest::read(PageId id, size_t offset) {
  T value;
  std::memcpy(&value, pages_[id].bytes.data() + offset, sizeof value);
  return value;
}

template <class T>
void Guest::write(PageId id, size_t offset, const T& value) {
  std::memcpy(change(id, offset, sizeof value), &value, sizeof value);
}

void Guest::begin_epoch() {
  if (has_run()) return;
  previous_ = read<EpochId>(kHome, kEpochAt);
  epoch_id_ = audit_.open_epoch();
  write(kHome, kEpochAt, epoch_id_);
  if (sim_.random.chance(0.3)) epoch_.console = fmt::format("\n{} was here", epoch_id_);
  if (read<uint64_t>(kHome, first_swap_at(0)) != 0) return;
  for (size_t outlet = 0; outlet < outlets_.size(); ++outlet) {
    write(kHome, first_swap_at(outlet), outlets_[outlet].next);
    write(kHome, last_outcome_at(outlet), outlets_[outlet].next - 1);
  }
}

void Guest::take(const GuestInput& input) {
  begin_epoch();
  ++epoch_.inputs_taken;
  if (const auto* request = std::get_if<GuestRequest>(&input)) return take_request(*request);
  if (const auto* answer = std::get_if<CallAnswer>(&input)) return take_answer(*answer);
  take_outcome(std::get<Outcome>(input));
}

void Guest::take_packet(std::string_view record) {
  const tcp::Parsed parsed = tcp::parse(record);
  const auto* segment = std::get_if<tcp::Segment>(&parsed);
  if (segment == nullptr || segment->has(tcp::kRst)) return;
  begin_epoch();
  const std::string name = fmt::to_string(epoch_id_);
  const tcp::Segment answer{.source = segment->destination,
                            .destination = segment->source,
                            .acknowledgment = segment->sequence + 1,
                            .flags = static_cast<uint8_t>(segment->flags | tcp::kAck),
                            .payload = name};
  network::add_record(packets_, tcp::Packet(answer).bytes());
}

bool Guest::note_taken(uint32_t order) {
  const auto taken = read<uint8_t>(kOrdersTaken, order / 8);
  const auto bit = static_cast<uint8_t>(1U << order % 8);
  write<uint8_t>(kOrdersTaken, order / 8, taken | bit);
  return (taken & bit) == 0;
}

void Guest::take_call(const GuestRequest& request) {
  audit_.released(after("Epoch: ", request.body), "promise 1: a call reached another VM");
  if (habits_.runs_no_calls)
    return epoch_.replies.push_back(
        {request.ticket, fmt::format("{}{}\r\n\r\n", Audit::kNotRunIn, epoch_id_)});
  const auto how = std::bit_cast<CallOrder>(number_after("Order: ", request.body));
  const uint32_t payment = how.payment;
  if (!how.reads && !note_taken(order_for_payment(payment)))
    return sim_.fail("payment {} reached its callee twice", payment);
  if (habits_.relays && payment % kMostHops > 0)
    return relay(request.ticket, kForCaller + payment, payment - 1);
  how.settles ? issue_swap(0, request.ticket, kForCaller + payment) : respond(request.ticket, payment);
}

void Guest::respond(uint64_t ticket, uint32_t payment) {
  epoch_.replies.push_back(
      {ticket, fmt::format("{}{}\r\nPayment: {}\r\n\r\n", Audit::kBeforeEpoch, epoch_id_, payment) +
                   std::string(habits_.response_bytes, '.')});
}

void Guest::take_request(const GuestRequest& request) {
  if (request.body.starts_with(http_guest::kWholeMark)) return take_call(request);
  const auto order = decode<Order>(Bytes(request.body));
  if (!order) return sim_.fail("the guest was given a request that no client sent");
  if (!note_taken(order->id)) return sim_.fail("order {} reached the guest twice", order->id);
  scribble(order->pages);
  if (order->kind == Order::Kind::settle)
    return issue_swap(order->outlet % outlets_.size(), request.ticket, order->id);
  if (order->kind == Order::Kind::relay && order->outlet == 0)
    return relay(request.ticket, order->id + kAtBank, order->id);
  if (order->kind == Order::Kind::relay)
    return relay(request.ticket, order->id, order->id * kMostHops + order->outlet - 1);
  reply(request.ticket, order->id, "done");
  if (order->kind == Order::Kind::call) make_call(order->id, std::bit_cast<CallOrder>(order->outlet));
  if (order->kind == Order::Kind::exit) {
    issue_swap(0, 0, kUnasked);
    epoch_.exit = GuestExit{.code = 7};
  }
}

void Guest::take_outcome(const Outcome& outcome) {
  const auto [outlet, number] = SwapId::unpack(outcome.number);
  if (number < read<uint64_t>(kHome, first_swap_at(outlet))) return;  // An earlier program's.
  const uint64_t due = read<uint64_t>(kHome, last_outcome_at(outlet)) + 1;
  if (number != due || due >= outlets_.at(outlet).next) {
    return sim_.fail("promise 1: the guest was given outcome {} when {} was due", number, due);
  }
  write(kHome, last_outcome_at(outlet), due);
  const auto slot = read<Slot>(kHome, slot_of(outlet, due));
  if (slot.order == kUnasked) return;
  if (slot.order >= kForCaller) return respond(slot.ticket, static_cast<uint32_t>(slot.order));
  reply(slot.ticket, static_cast<uint32_t>(slot.order), outcome.swapped ? "settled" : "refused");
}

void Guest::make_call(uint32_t order, CallOrder how) {
  const uint32_t count = read<uint32_t>(kHome, kCallsMadeAt) + 1;
  write(kHome, kCallsMadeAt, count);
  const auto ticket = std::bit_cast<uint64_t>(
      Ticket{static_cast<uint16_t>(order), how.gives_up, static_cast<uint16_t>(how.payment), count});
  write(kHome, kOpenTicketsAt, audit_.vm(vm_).open_tickets = read<uint64_t>(kHome, kOpenTicketsAt) + ticket);
  const uint32_t payment = how.payment;
  epoch_.calls.push_back(
      {CallStep::made, ticket,
       how.to_vm   ? 3U
       : how.keyed ? 2U
                   : 1U,
       count,
       fmt::format("{} /pay\nTrace-Epoch:{}\nTrace-Order:{}\n{}{}\n{}{}", how.reads ? "GET" : "POST",
                   epoch_id_, how.pack(), how.own_key ? fmt::format("Idempotency-Key:own-{}\n", payment) : "",
                   habits_.call_headers, habits_.call_prefix, payment)});
  if (how.gives_up) epoch_.calls.push_back({CallStep::unattended, ticket});
}

void Guest::relay(uint64_t ticket, uint64_t order, uint32_t payment) {
  for (uint32_t slot = 0; slot < kMaxOpenSwaps; ++slot) {
    if (read<Slot>(kHome, relay_at(slot)).ticket != 0) continue;
    write(kHome, relay_at(slot), Slot{ticket, order});
    return make_call(slot, {.payment = payment, .to_vm = (order & kAtBank) == 0});
  }
  sim_.fail("the guest was given more requests than it has room for");
}

void Guest::end_relay(uint32_t slot) {
  const auto [ticket, order] = read<Slot>(kHome, relay_at(slot));
  write(kHome, relay_at(slot), Slot{});
  const auto number = static_cast<uint32_t>(order) & ~kAtBank;
  order >= kForCaller ? respond(ticket, number) : reply(ticket, number, "relayed");
}

void Guest::take_answer(const CallAnswer& answer) {
  if (answer.ticket == kernel_notes::kTicket) return;  // It never has any.
  const auto ticket = std::bit_cast<Ticket>(answer.ticket);
  VmAudit& audit = audit_.vm(vm_);
  if (answer.piece.empty() || (answer.is_stored && !answer.is_last())) {
    WantedPart part{.first = static_cast<uint32_t>(answer.offset + answer.piece.size())};
    if (answer.is_stored || sim_.random.chance(0.3)) part.end = part.first + limits::kRequest;
    epoch_.calls.push_back({.step = CallStep::wants, .ticket = answer.ticket, .serial = part.pack()});
    if (answer.piece.empty()) return;
  }
  if (answer.offset == 0) audit.calls_told[ticket.order] = http_guest::status_of(answer.piece.view());
  if (const std::string_view epoch = after("Epoch: ", answer.piece.view()); !epoch.empty()) {
    audit_.released(epoch, "promise 1: a response reached another VM");
    if (number_after("Payment: ", epoch) != ticket.payment)
      sim_.fail("order {} got another's response", ticket.order);
  } else if (habits_.relays && answer.offset == 0 &&
             (read<Slot>(kHome, relay_at(ticket.order)).order & kAtBank) == 0) {
    sim_.fail("a relay got '{:.300}'", answer.piece.view());
  }
  if (!answer.is_last()) return;
  if (habits_.relays) end_relay(ticket.order);
  write(kHome, kOpenTicketsAt, audit.open_tickets = read<uint64_t>(kHome, kOpenTicketsAt) - answer.ticket);
  if (answer.verdict != SwapVerdict::open && ticket.gives_up == 0 && !habits_.never_rests)
    epoch_.calls.push_back({CallStep::consumed, answer.ticket});
}

void Guest::swap_unasked() {
  begin_epoch();
  const uint32_t outlet = epoch_id_ % outlets_.size();
  if (outlets_[outlet].next - read<uint64_t>(kHome, last_outcome_at(outlet)) < kMaxOpenSwaps / 4)
    issue_swap(outlet, 0, kUnasked);
}

bool Guest::in_prelude() { return read<Prelude>(kHome, kPreludeAt).steps > 0; }

void Guest::step_prelude(bool rehearsal) {
  scribble(sim_.random.between(1, 4));
  if (sim_.random.chance(0.3)) swap_unasked();
  auto prelude = read<Prelude>(kHome, kPreludeAt);
  const bool crashes =
      prelude.crashes == Crashes::always || (prelude.crashes == Crashes::after_rehearsal && !rehearsal);
  if (--prelude.steps == 0 && crashes) epoch_.exit = GuestExit{.signal = SIGABRT};
  write(kHome, kPreludeAt, prelude);
}

void Guest::terminate() {
  auto prelude = read<Prelude>(kHome, kPreludeAt);
  if (std::exchange(prelude.terminated, 1) != 0) return;
  begin_epoch();
  write(kHome, kPreludeAt, prelude);
}

bool Guest::stopping() {
  const auto prelude = read<Prelude>(kHome, kPreludeAt);
  return prelude.terminated != 0 && prelude.stop_steps > 0;
}

void Guest::step_stop() {
  scribble(sim_.random.between(1, 4));
  auto prelude = read<Prelude>(kHome, kPreludeAt);
  if (std::exchange(prelude.stop_swaps, 0) != 0) swap_unasked();
  if (--prelude.stop_steps == 0) epoch_.exit = GuestExit{};
  write(kHome, kPreludeAt, prelude);
}

void Guest::lay_root() {
  begin_epoch();
  epoch_.root_laid = true;
  epoch_.console.clear();  // The audit knows an epoch by its memory, which staging never commits.
}

void Guest::say_up() {
  begin_epoch();
  epoch_.up = true;
}

// Some swaps share a key, so that both outcomes occur.
void Guest::issue_swap(uint32_t outlet, uint64_t ticket, uint64_t order) {
  const uint64_t number = outlets_[outlet].next++;
  write(kHome, slot_of(outlet, number), Slot{ticket, order});
  const uint64_t key = sim_.random.chance(0.3) ? number / 4 : sim_.random.next();
  epoch_.swaps.push_back({{.key = fmt::to_string(key),
                           .value = fmt::format("{} {} {}", epoch_id_, outlets_[outlet].outlet, number)},
                          outlet});
}

void Guest::reply(uint64_t ticket, uint32_t order, std::string_view text) {
  const std::string padding(sim_.random.between(0U, habits_.padding), sim_.random.one_of({'\0', '.'}));
  epoch_.replies.push_back({ticket, fmt::format("{} order {} {}", epoch_id_, order, text) + padding});
}

void Guest::scribble(uint32_t pages) {
  begin_epoch();
  Random& random = sim_.random;
  for (uint32_t i = 0; i < pages; ++i) {
    const Space space = random.chance(0.6) ? Space::memory : Space::disk;
    const PageId id{space, some_page(random, sizes_.pages(space), habits_.places)};
    const size_t size = random.chance(pages > 3 ? 0.8 : 0.15) ? kPageSize : random.between(1, 200);
    char* out = change(id, random.below(kPageSize - size + 1), size);
    if (random.chance(0.1)) {
      std::memset(out, 0, size);
    } else {
      fill(random, out, size);
    }
  }
}

std::pair<EpochId, Epoch> Guest::cut() {
  if (!has_run()) return {};
  std::string changes;
  std::array<char, kMaxPatchSize> patch;
  for (const auto& [id, extent] : std::exchange(dirty_, {})) {
    Page& page = pages_[id];
    const char* end = write_range_patch(patch.data(), id.first, id.second, page.bytes.data(), extent.begin,
                                        extent.end - extent.begin);
    std::string_view written(patch.data(), end - patch.data());
    changes += written;
    resum(id, page, take_patch(written)->header.sum);
  }
  epoch_.changes = Bytes(std::move(changes));
  if (!packets_.empty()) epoch_.packets = Bytes(std::exchange(packets_, {}));
  GuestState state{epoch_id_, previous_, digest(Space::memory), digest(Space::disk)};
  state.ended = exited();
  for (const SwapNumbers& numbers : outlets_)
    state.swaps_issued.at(index_of_outlet(numbers.outlet)) = numbers.next - 1;
  audit_.close_epoch(vm_, state, pages_[kHome].sum);
  return {std::exchange(epoch_id_, 0), std::exchange(epoch_, {})};
}

}  // namespace keel::sim
