#include "vm/runner/devices.h"

#include <cstring>

#include "vm/kernel_interface.h"

namespace keel::vm {
namespace {

struct Wanted {
  bool outcomes_only = false;
  std::optional<uint64_t> owner;  // Where that goes.
  std::optional<uint64_t> room;   // For an event of any size.
};

// Only the gateway's requests are so large. A kernel that cannot take them refuses them by their start.
std::string cut_off(std::string_view event) {
  constexpr uint32_t kSize = KEEL_MAX_REQUEST;
  std::string start = std::string(event.substr(0, kEventHeaderSize + kSize)) + '\0';
  std::memcpy(&start[offsetof(keel_event, size)], &kSize, sizeof kSize);
  return start;
}

bool has_room_at(const std::vector<SwapNumbers>& outlets, size_t place) {
  const OutletShares shares(limits::kOpenSwaps, outlets.size());
  size_t borrowed = 0;
  for (const SwapNumbers& numbers : outlets) borrowed += shares.borrowed(numbers.open());
  return shares.has_room(outlets[place].open(), borrowed);
}

bool has_own_swap_open(const SwapNumbers& at) { return at.next > std::max(at.oldest_open, at.first_own); }

constexpr int64_t kSkipped = INT64_MIN;  // The outcome of an earlier program's swap.

std::optional<int64_t> next_input(Guest& guest, Scheduler& scheduler, uint64_t address, int64_t deadline,
                                  const Wanted& wanted) {
  if (!guest.memory.allows(address, sizeof(keel_event), PROT_WRITE)) return -EFAULT;
  if (wanted.owner && !guest.memory.allows(*wanted.owner, sizeof(keel_owner), PROT_WRITE)) return -EFAULT;
  // The first kernel does not say when its program listens, but asks for an input then.
  const bool first_kernel = guest.state.kernel.heap_start != 0 && guest.state.signaller == 0;
  if (guest.state.not_serving == 0 || first_kernel) guest.link.send_up();
  auto input = guest.inputs.peek(wanted.outcomes_only);
  if (!input && deadline > 0) {
    if (!wanted.outcomes_only && !guest.has_open_swaps()) guest.state.awaited_request = 1;
    const KernelState& kernel = guest.state.kernel;
    const bool thread = kernel.turn != 0;
    if (!thread || kernel.limits.may_wait != 0) {
      const uint32_t for_kernel = thread ? kernel.limits.stop_for_input & kPackets : 0;
      scheduler.wait(thread ? std::min(deadline, kernel.limits.deadline) : deadline,
                     (wanted.outcomes_only ? kOutcomes : kAnyEvent) | for_kernel);
      input = guest.inputs.peek(wanted.outcomes_only);
    }
    if (!input && thread && guest.clock() < deadline) return std::nullopt;
  }
  if (!input) {
    scheduler.found_no_input();
    input = guest.inputs.peek(wanted.outcomes_only);
  }
  if (!input) return KEEL_NOTHING;

  if (wanted.room && input->event.size() > sizeof(keel_event)) {
    if (input->event.size() > *wanted.room) return input->event.size();
    if (!guest.memory.allows(address, input->event.size(), PROT_WRITE)) return -EFAULT;
  }
  std::string shortened;
  if (!wanted.room && input->event.size() > kEventHeaderSize + KEEL_MAX_REQUEST + 1)
    input->event = shortened = cut_off(input->event);

  keel_event event;  // Only its header is used.
  std::memcpy(&event, input->event.data(), kEventHeaderSize);
  if (event.type == KEEL_OUTCOME) {
    const auto [outlet, number] = SwapId::unpack(event.number);
    SwapNumbers& numbers = guest.outlets.at(outlet);
    const bool is_inherited = number < numbers.first_own;
    // A program that waits for room must wake, even if it has no outcome of its own to come.
    const bool wakes = is_inherited && !has_room_at(guest.outlets, outlet) &&
                       std::ranges::none_of(guest.outlets, has_own_swap_open);
    numbers.oldest_open = std::max(numbers.oldest_open, number + 1);
    if (is_inherited) {
      guest.inputs.take(wanted.outcomes_only);
      return wakes ? int64_t{KEEL_NOTHING} : kSkipped;
    }
  } else if (event.type == KEEL_REQUEST) {
    guest.state.awaited_request = 1;
  }
  input->event.copy(guest.memory.writable(address, input->event.size()), input->event.size());
  if (wanted.owner) {
    char* name = guest.memory.writable(*wanted.owner, sizeof(keel_owner));
    name[input->owner.copy(name, KEEL_MAX_OWNER)] = '\0';
  }
  guest.inputs.take(wanted.outcomes_only);
  return event.type;
}

std::optional<int64_t> next_event(Guest& guest, Scheduler& scheduler, uint64_t address, int64_t deadline,
                                  const Wanted& wanted) {
  std::optional<int64_t> result = kSkipped;
  while (result == kSkipped) result = next_input(guest, scheduler, address, deadline, wanted);
  return result;
}

int64_t reply(Guest& guest, uint64_t ticket, uint64_t body, uint64_t size) {
  // The kernel's may have a head besides the largest body.
  const bool by_kernel = guest.state.kernel.heap_start != 0 && guest.state.kernel.turn == 0;
  const size_t largest = guest.link.largest_reply();
  if (size > (by_kernel && largest == KEEL_MAX_LARGE_REPLY ? limits::kWholeMessage : largest))
    return -EMSGSIZE;
  if (!guest.memory.allows(body, size, PROT_READ)) return -EFAULT;
  if (guest.state.exit_call == ExitCall::begun) guest.state.exit_call = ExitCall::has_replied;
  guest.link.send_reply(ticket, guest.memory.readable(body, size));
  return 0;
}

int64_t swap(Guest& guest, uint64_t address, uint64_t outlet) {
  if (outlet >= guest.outlets.size()) return -ENODEV;
  Memory& memory = guest.memory;
  keel_swap_call call{};
  if (!memory.allows(address, sizeof call, PROT_READ)) return -EFAULT;
  std::memcpy(&call, memory.readable(address, sizeof call).data(), sizeof call);
  if (call.expected == 0) call.expected_size = 0;
  if (call.key_size == 0 || call.key_size > limits::kKey || call.expected_size > limits::kValue ||
      call.value_size > limits::kValue) {
    return -EMSGSIZE;
  }
  if (!memory.allows(call.key, call.key_size, PROT_READ) ||
      !memory.allows(call.expected, call.expected_size, PROT_READ) ||
      !memory.allows(call.value, call.value_size, PROT_READ)) {
    return -EFAULT;
  }
  if (!has_room_at(guest.outlets, outlet)) return -EAGAIN;
  std::optional<std::string_view> expected;
  if (call.expected != 0) expected = memory.readable(call.expected, call.expected_size);
  const std::string_view value = memory.readable(call.value, call.value_size);
  // A guest that took this for what a key holds must neither store it nor try again with it for ever.
  if (expected == KEEL_TOO_LARGE_TEXT || value == KEEL_TOO_LARGE_TEXT) return -EMSGSIZE;
  guest.state.made_swap = 1;
  guest.link.send_swap(outlet, memory.readable(call.key, call.key_size), expected, value);
  return static_cast<int64_t>(SwapId{outlet, guest.outlets[outlet].next++}.pack());
}

// Only for the kernel.
int64_t call_outlet(Guest& guest, uint64_t address) {
  if (guest.state.kernel.heap_start == 0 || guest.state.kernel.turn != 0) return -ENOSYS;
  Memory& memory = guest.memory;
  CallOrder order;
  if (!memory.allows(address, sizeof order, PROT_READ)) return -EFAULT;
  std::memcpy(static_cast<void*>(&order), memory.readable(address, sizeof order).data(), sizeof order);
  if (order.head_size > limits::kCallHead || order.body_size > limits::kCallBody) return -EMSGSIZE;
  if (order.frame.outlet >= guest.outlets.size()) return -ENODEV;
  if (!memory.allows(order.head, order.head_size, PROT_READ) ||
      !memory.allows(order.body, order.body_size, PROT_READ))
    return -EFAULT;
  guest.link.send_call(order.frame, memory.readable(order.head, order.head_size),
                       memory.readable(order.body, order.body_size));
  return 0;
}

int64_t transfer(Guest& guest, Scheduler& scheduler, bool write, uint64_t first, uint64_t buffer,
                 uint64_t count) {
  if (first > guest.sizes.disk_pages || count > guest.sizes.disk_pages - first) return -ERANGE;
  if (!guest.memory.allows(buffer, address_of(count), write ? PROT_READ : PROT_WRITE)) return -EFAULT;
  for (uint64_t& done = guest.state.call.copied; done < count; done += Image::kMaxRead) {
    if (done > 0) scheduler.yield();
    const PageRun blocks{static_cast<uint32_t>(first + done),
                         static_cast<uint32_t>(first + std::min(count, done + Image::kMaxRead))};
    const uint64_t address = buffer + address_of(done);
    if (write) {
      guest.disk.write(blocks, guest.memory.readable(address, blocks.bytes()).data());
    } else if (guest.state.kernel.heap_start != 0 && guest.state.kernel.turn == 0) {
      guest.disk.read_cached(blocks, guest.memory.writable(address, blocks.bytes()));
    } else {
      guest.disk.read(blocks, guest.memory.writable(address, blocks.bytes()));
    }
  }
  return 0;
}

}  // namespace

std::optional<int64_t> serve_call(Guest& guest, Scheduler& scheduler) {
  const uint64_t call = static_cast<uint32_t>(guest.registers.rdi);
  const uint64_t a = guest.registers.rsi;
  const uint64_t b = guest.registers.rdx;
  const uint64_t c = guest.registers.rcx;
  switch (call) {
    case KEEL_CALL_WAIT_UNTIL:
      return next_event(guest, scheduler, a, static_cast<int64_t>(b), {});
    case KEEL_CALL_WAIT_FOR_OUTCOME:
      return next_event(guest, scheduler, a, static_cast<int64_t>(b), {.outcomes_only = true});
    case KEEL_CALL_WAIT_WITH_OWNER:
      return next_event(guest, scheduler, a, static_cast<int64_t>(b), {.owner = c});
    case kTakeAnyEventCall:
      return next_event(guest, scheduler, a, 0, {.owner = c, .room = b});
    case KEEL_CALL_REPLY:
      return reply(guest, a, b, c);
    case KEEL_CALL_SWAP:
      return swap(guest, a, 0);
    case KEEL_CALL_SWAP_AT:
      return swap(guest, a, b);
    case static_cast<uint32_t>(KernelCall::outlet_call):
      return call_outlet(guest, a);
    case KEEL_CALL_READ:
    case KEEL_CALL_WRITE:
      return transfer(guest, scheduler, call == KEEL_CALL_WRITE, a, b, c);
    case KEEL_CALL_NOW:
      return guest.read_clock();
    case kWallClockCall:
      return wall_clock();
    case KEEL_CALL_DISK_BLOCKS:
      return guest.sizes.disk_pages;
    case KEEL_CALL_MEMORY_SIZE:
      return static_cast<int64_t>(address_of(guest.sizes.memory_pages));
    case KEEL_CALL_MEMORY_FREE:
      return static_cast<int64_t>(address_of(guest.largest_mapping()));
    default:
      return -ENOSYS;
  }
}

}  // namespace keel::vm
