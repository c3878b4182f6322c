#include "vm/runner/guest.h"

#include <cstdarg>

namespace keel::vm {

int64_t wall_clock() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

Guest::Guest(const Setup& setup)
    : sizes(setup.sizes),
      next_swap(setup.next_swap),
      oldest_open_swap(setup.oldest_open_swap),
      memory(memory_image_, setup.tracker, sizes.memory_pages) {
  memory_image_.read({0, kStatePages}, state_pages_.page(0));
  if (state.format != kImageFormat) give_up(Errc::io, "the memory image has an unknown format");
  // The clock goes on from where it was saved. Time spent down counts too, if the wall clocks show any.
  const int64_t down = state.wall_ns == 0 ? 0 : std::max<int64_t>(wall_clock() - state.wall_ns, 0);
  clock_zero_ = host_now() - Duration(state.monotonic_ns + down);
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

void Guest::cut(bool last) {
  state.monotonic_ns = clock();
  state.wall_ns = wall_clock();
  const uint32_t state_pages =
      pages_for(offsetof(GuestState, free.runs) + state.free.count * sizeof(PageRun));
  link.announce_patches(state_pages + memory.dirty_pages() + disk.dirty_blocks());
  for (uint32_t page = 0; page < state_pages; ++page) {
    link.send_patch(
        [&](char* out) { return write_page_patch(out, Space::memory, page, state_pages_.page(page)); });
  }
  memory.cut(link);
  disk.cut(link);
  link.send_cut({.last = last,
                 .exited = state.exited != 0,
                 .exit_code = state.exit_code,
                 .exit_signal = state.exit_signal});
}

}  // namespace keel::vm
