#include "storage/eraser.h"

#include "base/bytes.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr uint64_t kBite = 1 * MiB;
constexpr Duration kPause = 5ms;

// The start of the last bite that holds data, found by halving, since an image may be mostly holes.
Result<uint64_t> last_bite(File& file) {
  const auto size = file.size();
  KEEL_TRY(size);
  uint64_t low = 0;
  for (uint64_t high = *size / kBite + 1; high - low > 1;) {
    const uint64_t middle = (low + high) / 2;
    const auto data = file.next_data(middle * kBite);
    KEEL_TRY(data);
    (*data ? low : high) = middle;
  }
  return low * kBite;
}

// Says whether the file is gone. It is emptied first, so that whoever closes it last has nothing to free.
Result<bool> take_bite(FileSystem& files, const std::string& name) {
  const auto file = files.open(name, Access::write);
  KEEL_TRY(file);
  const auto kept = last_bite(**file);
  KEEL_TRY(kept);
  KEEL_TRY((*file)->resize(*kept));
  if (*kept > 0) return false;
  KEEL_TRY(files.remove(name));
  return true;
}

}  // namespace

void Eraser::erase(std::string name) {
  names_.push_back(std::move(name));
  if (names_.size() == 1) step();
}

void Eraser::step() {
  disk_.run(
      Crew::background, [this, name = names_.front()] { return take_bite(disk_.files(), name); },
      [this](bool gone) {
        if (gone) names_.pop_front();
        if (!names_.empty()) disk_.after(kPause, [this] { step(); });
      });
}

}  // namespace keel::storage
