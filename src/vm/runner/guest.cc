#include "vm/runner/guest.h"

#include <malloc.h>

#include <cstdarg>
#include <cstring>

#include "vm/runner/format_1.h"
#include "vm/runner/owed.h"

namespace keel::vm {
namespace {

constexpr Duration kTimeForTimers = 100ms;  // For a service that does not sleep.
constexpr Duration kShortestStandstill = 1s;
constexpr size_t kFewPages = 128;
constexpr uint32_t kReservedFrames = 16;
constexpr uint32_t kMostReservedShare = 16;

// The longest free run once each lent frame has moved as high as it can, as it does for a mapping.
uint32_t longest_run_below_frames(const AddressSpace& space, PageRun table) {
  if (space.full()) return 0;
  const uint32_t frame = space.frame_size();
  auto unplaced = static_cast<uint32_t>(space.loans().size());
  uint32_t longest = 0;
  for (uint32_t page = space.direct().contains(table) ? table.first : space.direct().end;
       page > space.direct().first;) {
    const uint32_t end = page;
    Region region;
    for (; page > space.direct().first; page = region.pages.within(space.direct()).first) {
      region = space.region_at(page - 1);
      if ((region.kind & kMapped) != 0) break;
    }
    const uint32_t lowest = (page + frame - 1) / frame;
    const uint32_t placed = std::min(unplaced, std::max(end / frame, lowest) - lowest);
    unplaced -= placed;
    longest = std::max(longest, (placed == 0 ? end : (end / frame - placed) * frame) - page);
    page = region.pages.within(space.direct()).first;
  }
  return longest;
}

}  // namespace

int64_t wall_clock() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

Guest::Guest(const Setup& setup)
    : space_(state_page_.state.page_table, setup.sizes.memory_pages),
      sizes(setup.sizes),
      memory(memory_image_, space_, setup.tracker),
      disk(disk_image_, setup.sizes.disk_pages, setup.trial) {}

void Guest::resume() {
  for (uint32_t seen = link.updates(); link.lease() == Time{} && !link.finishing(); seen = link.updates())
    link.sleep(seen, kWakeLease | kWakeFinish, memory.stand_by());
  const Control& control = channel().control;
  for (const Control::Numbers& numbers : control.swap_numbers | std::views::take(control.outlets.load()))
    outlets.push_back(
        {.next = numbers.next, .oldest_open = numbers.oldest_open, .first_own = numbers.first_own});
  memory_image_.read({0, 1}, state_page_.bytes());
  saved_state_ = state_page_;
  if (state.format == kImageFormat || is_paged(state.format)) {
    space_.open([this](PageRun run, char* out) { memory_image_.read(run, out); });
  } else if (state.format == kImageFormat1) {
    convert_format_1(memory_image_, state, space_);
    state_page_.unused = {};
  } else {
    give_up(Errc::io, "the memory image has an unknown format");
  }
  memory.start();
  if (control.needs_sockets != 0 && state.kernel.heap_start == 0) state.kernel.with_services = 1;
  mirrors.read(memory, state.kernel.mirrors, state.kernel.mirror_count, sizes.disk_pages);
  if (state.wall_ns == 0) {
    state.monotonic_ns = control.clock_ns;
    state.wall_ns = control.clock_wall_ns;
  }
  // The clock goes on from where it was saved. Only the wall clocks show the time spent down.
  const int64_t down = state.wall_ns == 0 ? 0 : std::max<int64_t>(wall_clock() - state.wall_ns, 0);
  clock_zero_ = host_now() - Duration(state.monotonic_ns + down);
  // An idle guest has no checkpoints, so after a crash it may well have lived for some of that time. Only
  // what this host has seen of that counts, since a guess could make a timeout run out in a standstill.
  const Time saved = clock_zero_ + Duration(state.monotonic_ns);
  const Duration seen_alive =
      Time(Duration(control.alive_until_ns)) - std::max(Time(Duration(control.alive_from_ns)), saved);
  const int64_t lived = std::min(seen_alive.count(), state.next_cut_by - state.monotonic_ns);
  active_until_ = saved + Duration(std::clamp<int64_t>(lived, 0, down));
  note_standstill(host_now());
  // A library that finds a response and its own overdue timeout together may read the one and report the
  // other. So a service first sees to its timers, until it sleeps.
  if (state.owed_table != 0) inputs.withhold_outcomes(std::min(Duration(down), kTimeForTimers));
  show_vitals();
}

// A program with an older kernel was promised that they count.
bool Guest::leaves_standstills_out() const { return !has_old_kernel(state); }

int64_t Guest::read_clock() {
  const Time now = host_now();
  note_let_run(now);
  return clock(now);
}

void Guest::note_let_run(Time now) {
  note_standstill(now);
  active_until_ = now;
  stands_still_ = false;
}

void Guest::note_slept_until(Time time) {
  if (time <= active_until_) return;
  active_until_ = time;
  stands_still_ = false;
}

void Guest::note_standstill(Time now) {
  const Duration length = now - active_until_;
  if (length < (stands_still_ ? 1ms : kShortestStandstill)) return;
  active_until_ = now;
  if (!std::exchange(stands_still_, true)) {
    std::shift_left(state.standstills.begin(), state.standstills.end(), 1);
    state.standstills.back() = {};
  }
  state.standstills.back() = {wall_clock(), state.standstills.back().length_ns + length.count()};
  if (!leaves_standstills_out()) return;
  clock_zero_ += length;
  state.left_out_ns += length.count();
  state.has_untold_standstill = state.kernel.heap_start != 0 ? 1 : 0;
  if (state.sleep_until_ns != 0 && state.sleep_counts_standstills != 0)
    state.sleep_until_ns = std::max<int64_t>(state.sleep_until_ns - length.count(), 1);
}

int64_t Guest::stood_still_since(int64_t wall_ns, bool on_monotonic_clock) const {
  if (on_monotonic_clock && leaves_standstills_out()) return 0;
  int64_t sum = 0;
  for (const Standstill& each : state.standstills) sum += each.ended_ns > wall_ns ? each.length_ns : 0;
  return sum;
}

uint32_t Guest::reserved_frames() const {
  if (state.kernel.heap_start == 0 && state.kernel.with_services == 0) return 0;
  return std::min(kReservedFrames, sizes.memory_pages / kMostReservedShare / space_.frame_size());
}

uint32_t Guest::largest_mapping() const {
  const auto affordable = [this](uint32_t pages, bool leaves_reserve) {
    return leaves_reserve ? pages : pages - std::min(pages, (reserved_frames() + 1) * space_.frame_size());
  };
  const uint32_t longest = space_.longest_free_run();
  const auto place = space_.find_free(space_.direct(), longest);
  const uint32_t cleared = longest_run_below_frames(space_, state.page_table.place);
  return std::max(
      affordable(longest, !place || space_.has_frames(reserved_frames(), *place)),
      affordable(cleared, space_.has_frames(reserved_frames() + cleared / space_.frame_size() + 1)));
}

bool Guest::kernel_sees_to_end() const {
  return state.kernel.with_services != 0 && state.signaller != 0 && state.kernel_version >= kFirstToSeeToEnd;
}

bool Guest::has_open_swaps() const {
  return std::ranges::any_of(outlets, [](const SwapNumbers& numbers) { return numbers.open() > 0; });
}

void Guest::show_vitals() { show_vitals(read_owing(*this)); }

void Guest::show_vitals(const OwingFrame& owing) {
  const uint32_t free = space_.free_pages();
  link.show({.free_bytes = address_of(free - std::min(free, reserved_frames() * space_.frame_size())),
             .old_kernel = has_old_kernel(state),
             .sees_to_end = kernel_sees_to_end(),
             .lacks_tcp = state.kernel.heap_start != 0 && state.kernel_has_tcp == 0},
            owing);
}

void Guest::note(const char* format, ...) {
  std::array<char, 160> line{};
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(line.data(), line.size(), format, arguments);
  va_end(arguments);
  link.send_console(std::string("keel: ") + line.data() + "\n");
}

void Guest::exit(int code, int signal) {
  state.exited = 1;
  state.exit_code = code & 0xff;
  state.exit_signal = signal;
}

void Guest::crash(int signal, uint64_t address) {
  if (signal == SIGTERM && state.terminated_for != 0) return exit(0, signal);  // It was asked to.
  if (signal == SIGKILL && state.killed != 0) return exit(0, signal);
  const char* name = sigabbrev_np(signal);
  note("the guest crashed: SIG%s at instruction %#lx, address %#lx", name != nullptr ? name : "RT",
       registers.rip, address);
  const uint64_t stack = address_of(kEndOfPages - stack_pages(sizes.memory_pages));
  if (signal == SIGSEGV && address >= address_of(kKernelPages.end) && address < stack) {
    note("its stack of %lu KiB overflowed", (address_of(kEndOfPages) - stack) / KiB);
  }
  exit(0, signal);
}

bool Guest::uses_much_memory() const {
  return memory.twins() > kFewPages || disk.unapplied_blocks() > kFewPages ||
         disk.cached_blocks() > kFewPages || link.ring_grown();
}

void Guest::trim() {
  if (memory.twins() > kFewPages) memory.drop_twins();
  if (disk.cached_blocks() > kFewPages) disk.drop_cache();
  link.trim_ring();
  malloc_trim(0);
}

void Guest::cut(bool last) {
  const OwingFrame owing = read_owing(*this);
  if (link.take_want_of_list() || last) send_owed_list(*this);
  note_standstill(host_now());
  state.monotonic_ns = clock();
  state.wall_ns = wall_clock();
  link.send_patch([&](char* out) {
    char* end = write_diff_patch(out, Space::memory, 0, saved_state_.bytes(), state_page_.bytes());
    return end != nullptr ? end : write_page_patch(out, Space::memory, 0, state_page_.bytes());
  });
  saved_state_ = state_page_;
  space_.write_changes([this](uint32_t page, const char* content, size_t offset, size_t size) {
    link.send_patch(
        [&](char* out) { return write_range_patch(out, Space::memory, page, content, offset, size); });
  });
  memory.send_changes(link, packer,
                      [this](uint32_t place, const char* content) { mirrors.copy(place, content, disk); });
  disk.send_changes(link, packer);
  show_vitals(owing);
  link.send_cut({.last = last,
                 .exited = state.exited != 0,
                 .exit_code = state.exit_code,
                 .exit_signal = state.exit_signal,
                 .owing = owing});
}

}  // namespace keel::vm
