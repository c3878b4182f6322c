#include "storage/file_system.h"

#include <algorithm>
#include <thread>

#include "storage/try.h"

namespace keel::storage {

Result<bool> read_what_is_left(uint64_t offset, std::span<char> out, const Read& read) {
  const auto at_once = read(offset, out);
  if (at_once || at_once.error().code != Errc::corrupt) return at_once.map([] { return true; });
  bool whole = true;
  while (!out.empty()) {
    const std::span<char> part = out.first(std::min(out.size(), kBlockSize - offset % kBlockSize));
    if (const auto block = read(offset, part); !block) {
      if (block.error().code != Errc::corrupt) return pass_on(block);
      std::ranges::fill(part, 0);
      whole = false;
    }
    offset += part.size();
    out = out.subspan(part.size());
  }
  return whole;
}

Result<bool> File::read_what_is_left(uint64_t offset, std::span<char> out) {
  return storage::read_what_is_left(offset, out,
                                    [this](uint64_t at, std::span<char> part) { return read(at, part); });
}

Result<> File::write_whole_blocks(std::string bytes) {
  bytes.resize(round_up_to_block(bytes.size()));
  return write(0, bytes);
}

Result<> File::write_durably_during(uint64_t offset, std::string_view bytes, const Work& meanwhile) {
  KEEL_TRY(write(offset, bytes));
  KEEL_TRY(meanwhile());
  return sync();
}

void FileSystem::pause(Duration time) { std::this_thread::sleep_for(time); }

}  // namespace keel::storage
