#include "vm/runner_link.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "protocol/network/batch.h"
#include "vm/call_frames.h"

namespace keel::vm {
namespace {

constexpr Duration kBetweenLooks = 250ms;
constexpr int kStoppedLooks = 3;  // One could fall between the waking of a whole host's daemon and runners.

// Moving its sleepers to the same place counts them and wakes none. A process that is stopped is not among
// them.
bool has_sleeper(std::atomic<uint32_t>& futex) {
  return syscall(SYS_futex, &futex, FUTEX_CMP_REQUEUE, 0, 1L, &futex, futex.load()) != 0;
}

}  // namespace

Result<std::shared_ptr<RunnerLink>> RunnerLink::create(const Setup& setup, Inheritance& inheritance) {
  const int fd = inheritance[kChannelFd] = memfd_create("keel-channel", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  void* memory = MAP_FAILED;
  // Sealed, because reading a file that had shrunk would kill the daemon.
  if (fd >= 0 && ftruncate(fd, sizeof(Channel)) == 0 &&
      fcntl(fd, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) == 0) {
    memory = mmap(nullptr, sizeof(Channel), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }
  if (memory == MAP_FAILED) {
    return fail(Errc::io, "cannot share memory with a runner: {}", std::generic_category().message(errno));
  }
  Channel& channel = *static_cast<Channel*>(memory);
  channel.control.setup = setup;
  return std::make_shared<RunnerLink>(channel, setup.sizes);
}

RunnerLink::RunnerLink(Channel& channel, ImageSizes sizes)
    : channel_(channel),
      control_(channel.control),
      inputs_(control_.inputs, channel.inputs),
      outputs_(RingReader(control_.outputs, channel.outputs), sizes) {}

RunnerLink::~RunnerLink() { munmap(&channel_, sizeof channel_); }

void RunnerLink::notify(Wake reason) {
  ++control_.updates;
  uint32_t waiting_for = control_.waiting_for;
  if ((waiting_for & reason) == 0) return;
  if ((waiting_for & kWakeBySignal) != 0) {
    // One signal until the runner asks again. Its handlers nest, so a burst would overflow their stack.
    control_.waiting_for.compare_exchange_strong(waiting_for, kWakeNothing);
    process_.interrupt();
  } else {
    // One call until it sleeps again. It may be about to, having seen the count above, so that rises again.
    control_.waiting_for.compare_exchange_strong(waiting_for, kWakeNothing);
    ++control_.updates;
    syscall(SYS_futex, &control_.updates, FUTEX_WAKE, 1);
  }
}

bool RunnerLink::write_input(const GuestInput& input) {
  keel_event event;  // Only its header is used.
  std::memset(&event, 0, kEventHeaderSize);
  std::string_view data;
  std::string_view owner;
  if (const auto* request = std::get_if<GuestRequest>(&input)) {
    event.type = KEEL_REQUEST;
    event.number = request->number;
    event.ticket = request->ticket;
    request->client.copy(event.client, KEEL_MAX_CLIENT);
    data = request->body;
    owner = std::string_view(request->owner).substr(0, KEEL_MAX_OWNER);
  } else if (const auto* answer = std::get_if<CallAnswer>(&input)) {
    const AnswerHeader header{answer->ticket, answer->replaces, static_cast<uint32_t>(answer->verdict),
                              answer->offset, answer->total,    answer->is_stored};
    event.type = kAnswerEvent;
    std::memcpy(event.client, &header, sizeof header);
    data = answer->piece.view();
  } else {
    const auto& outcome = std::get<Outcome>(input);
    event.type = KEEL_OUTCOME;
    event.number = outcome.number;
    event.swapped = outcome.swapped;
    event.found = outcome.found.has_value();
    event.ticket = outcome.too_large();
    if (outcome.found) data = outcome.too_large() ? std::string_view(KEEL_TOO_LARGE_TEXT) : *outcome.found;
  }
  data = data.substr(0, event.type == KEEL_REQUEST ? limits::kWholeMessage : KEEL_MAX_REQUEST);
  event.size = data.size();

  const size_t size = kEventHeaderSize + data.size() + 1;
  if (data.size() <= KEEL_MAX_REQUEST) inputs_.rewind();  // It leaves room for no more than that.
  const std::span<char> room = inputs_.room(size + owner.size());
  if (room.empty()) return false;
  std::memcpy(room.data(), &event, kEventHeaderSize);
  data.copy(&room[kEventHeaderSize], data.size());
  room[size - 1] = '\0';
  owner.copy(room.data() + size, owner.size());
  inputs_.commit(FrameKind::input, size + owner.size());
  return true;
}

bool RunnerLink::write_abandoned(uint64_t ticket) {
  const std::span<char> room = inputs_.room(sizeof ticket);
  if (room.empty()) return false;
  std::memcpy(room.data(), &ticket, sizeof ticket);
  inputs_.commit(FrameKind::abandoned, sizeof ticket);
  return true;
}

void RunnerLink::abandon(uint64_t ticket) {
  held_abandoned_.push_back(ticket);
  deliver_held();
}

std::optional<Vitals> RunnerLink::vitals() const {
  if (control_.resumed == 0) return std::nullopt;
  return Vitals{.free_bytes = uint64_t{control_.free_pages} * kPageSize,
                .old_kernel = control_.old_kernel != 0,
                .sees_to_end = control_.sees_to_end != 0,
                .lacks_tcp = control_.lacks_tcp != 0,
                .owing = control_.owing.owing()};
}

void RunnerLink::list_owed() {
  ++control_.lists_wanted;
  notify(kWakeFinish);
}

void RunnerLink::show_inherited(std::span<const InheritedSwap> swaps) {
  Inherited& inherited = channel_.inherited;
  const size_t count = std::min(swaps.size(), kMostInherited);
  ++inherited.changes;
  inherited.count = count;
  for (size_t place = 0; place < count; ++place) {
    const InheritedSwap& swap = swaps[place];
    OwedRecord record{.swap = {.serial = swap.serial,
                               .number = swap.number,
                               .outlet = swap.is_unsafe_to_repeat ? OwedRecord::kUnsafeToRepeat : 0,
                               .verdict = static_cast<uint32_t>(swap.verdict),
                               .value_size = swap.value_size},
                      .count = swap.count};
    record.swap.key_size = swap.key.copy(record.key.data(), record.key.size());
    swap.value.copy(record.value.data(), record.value.size());
    swap.outlet_name.copy(record.outlet_name.data(), limits::kOutletName);
    inherited.records.at(place) = record;
  }
  ++inherited.changes;
}

void RunnerLink::deliver(const GuestInput& input) {
  if (held_.empty() && write_input(input)) return;
  held_.push_back(input);
  deliver_held();
}

bool RunnerLink::deliver_held() {
  const auto held = [this] { return held_.size() + held_abandoned_.size(); };
  const size_t before = held();
  if (before == 0) return false;
  while (!held_.empty() && write_input(held_.front())) held_.pop_front();
  while (held_.empty() && !held_abandoned_.empty() && write_abandoned(held_abandoned_.front()))
    held_abandoned_.pop_front();
  control_.inputs_held = held() > 0;
  notify(kWakeInput);
  return held() < before;
}

bool RunnerLink::deliver_pieces(std::span<const Bytes> more) {
  held_pieces_.insert(held_pieces_.end(), more.begin(), more.end());
  const size_t before = held_pieces_.size();
  if (before == 0) return false;
  for (; !held_pieces_.empty(); held_pieces_.pop_front()) {
    control_.pieces_held = 1;  // First, or the runner could empty the ring unnoticed.
    const std::string_view piece = held_pieces_.front().view();
    const std::span<char> room = pieces_.room(piece.size());
    if (room.empty()) break;
    pieces_.commit(FrameKind::input, piece.copy(room.data(), piece.size()));
  }
  if (held_pieces_.size() == before) return false;
  notify(kWakeFinish);
  return true;
}

void RunnerLink::deliver_packets(std::string_view batch) {
  // Only a small batch goes back to the ring's start, since that leaves little room at first.
  if (batch.size() < RingWriter::kRewindAt / 8) packets_.rewind();
  while (const auto record = network::take_record(batch)) {
    const std::span<char> room = packets_.room(record->size());
    if (!room.empty() && !record->empty())
      packets_.commit(FrameKind::packet, record->copy(room.data(), record->size()));
  }
  notify(kWakePackets);
}

void RunnerLink::number_swaps(const std::vector<SwapNumbers>& outlets) {
  control_.outlets = outlets.size();
  for (size_t place = 0; place < outlets.size(); ++place) {
    control_.swap_numbers.at(place).next = outlets[place].next;
    control_.swap_numbers.at(place).oldest_open = outlets[place].oldest_open;
    control_.swap_numbers.at(place).first_own = outlets[place].first_own;
  }
}

void RunnerLink::lease_until(Time deadline) {
  const int64_t last = control_.lease_ns;
  const bool has_lapsed = last > 0 && Time(Duration(last)) < Time::clock::now();
  if (has_lapsed) control_.lapsed_ns = last;
  control_.lease_ns = deadline.time_since_epoch().count();
  notify(has_lapsed ? kWakeFinish : kWakeLease);
  end_if_stopped();
}

// A runner that a signal, a debugger or a freezer holds would keep its VM for ever. It neither runs nor waits
// for this daemon. Ending it is handled as any other death.
void RunnerLink::end_if_stopped() {
  const Time now = Time::clock::now();
  if (now < next_look_ || found_stopped_ == kStoppedLooks) return;
  next_look_ = now + kBetweenLooks;
  const bool stopped =
      !has_sleeper(control_.updates) && desk().turn != PageDesk::kDaemons && process_.stands_still();
  found_stopped_ = stopped ? found_stopped_ + 1 : 0;
  if (found_stopped_ == kStoppedLooks) process_.kill();
}

void RunnerLink::pace(const Pace& pace) {
  control_.applied = pace.applied;
  control_.reply_bytes = pace.reply_bytes;
  control_.epoch_bytes = pace.epoch_bytes;
  control_.output_bytes = pace.output_bytes;
  control_.output_epochs = pace.output_epochs;
  control_.bytes = pace.bytes;
  control_.epochs = pace.epochs;
  notify(kWakePace);
}

void RunnerLink::finish() {
  control_.finish = 1;
  notify(kWakeFinish);
}

Result<EpochReader::Progress> RunnerLink::read(size_t budget) {
  auto progress = outputs_.read(budget);
  notify(kWakeRoom);
  return progress;
}

std::optional<Error> RunnerLink::failure() const {
  if (found_stopped_ == kStoppedLooks) return Error{Errc::io, "the runner was stopped or frozen"};
  const uint32_t code = control_.failure;
  if (code == 0) return std::nullopt;
  std::string text(control_.failure_text.begin(), control_.failure_text.end());
  text.resize(std::strlen(text.c_str()));
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return Error{code == static_cast<uint32_t>(Errc::corrupt) ? Errc::corrupt : Errc::io, std::move(text)};
}

}  // namespace keel::vm
