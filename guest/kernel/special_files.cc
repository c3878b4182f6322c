#include "kernel/special_files.h"

#include <keel/guest.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <charconv>
#include <cstdio>
#include <map>

#include "kernel/clocks.h"
#include "kernel/processes.h"

namespace keel::kernel {
namespace {

// Linux's minor numbers for its memory devices.
enum Minor : uint8_t { kNull = 3, kZero = 5, kFull = 7, kRandom = 8, kUrandom = 9 };

class Device final : public File {
 public:
  Device(Minor minor, int flags) : File(flags), minor_(minor) {}

  int64_t read(std::span<char> out) override {
    if (minor_ == kNull) return 0;
    if (minor_ < kRandom) std::ranges::fill(out, 0);
    for (auto rest = out; minor_ >= kRandom && !rest.empty();) {
      rest = rest.subspan(forward(SYS_getrandom, rest.data(), rest.size()));
    }
    return std::ssize(out);
  }

  int64_t write(std::string_view bytes) override { return minor_ == kFull ? -ENOSPC : std::ssize(bytes); }
  int64_t read_at(std::span<char> out, uint64_t) override { return read(out); }
  int64_t write_at(std::string_view bytes, uint64_t) override { return write(bytes); }
  int64_t seek(int64_t, int) override { return 0; }
  FilePointer reopen(int with) const override { return std::make_shared<Device>(minor_, with); }

  struct stat status() const override {
    return {.st_ino = minor_,
            .st_nlink = 1,
            .st_mode = S_IFCHR | DEFFILEMODE,
            .st_rdev = makedev(1, minor_),
            .st_blksize = kPageSize};
  }

 private:
  Minor minor_;
};

class Text final : public File {
 public:
  explicit Text(std::string_view text) : File(O_RDONLY), text_(text) {}

  int64_t read(std::span<char> out) override {
    const size_t count = text_.copy(out.data(), out.size(), std::min(position_, text_.size()));
    position_ += count;
    return static_cast<int64_t>(count);
  }

  // glibc reads no hosts from a file that it cannot rewind.
  int64_t seek(int64_t offset, int whence) override {
    if (whence == SEEK_CUR && offset <= INT32_MAX) offset += static_cast<int64_t>(position_);
    if (offset < 0 || offset > INT32_MAX || (whence != SEEK_SET && whence != SEEK_CUR)) return -EINVAL;
    position_ = offset;
    return offset;
  }

  FilePointer reopen(int) const override { return std::make_shared<Text>(text_); }

 private:
  std::string text_;
  size_t position_ = 0;
};

// The program knows nothing of absent pages.
vm::Region mapping_from(uint32_t page) {
  const auto present_at = [memory = current_process().memory](uint32_t first) {
    const vm::Region region = memory ? memory->region_at(first) : live_region_at(first);
    return vm::Region{{first, region.pages.end}, region.kind & ~vm::kAbsent};
  };
  vm::Region mapping = present_at(page);
  while (mapping.pages.end < vm::kEndOfPages && present_at(mapping.pages.end).kind == mapping.kind)
    mapping.pages.end = present_at(mapping.pages.end).pages.end;
  return mapping;
}

// libc finds the first thread's stack here.
std::string memory_map() {
  const uint32_t stack_end = current_process().memory ? current_process().memory->stack_end : vm::kEndOfPages;
  std::string text;
  for (vm::Region region; region.pages.end < vm::kEndOfPages;) {
    region = mapping_from(region.pages.end);
    if ((region.kind & vm::kMapped) == 0) continue;
    const auto letter = [&](uint32_t bit, char yes, char no = '-') {
      return (region.kind & bit) != 0 ? yes : no;
    };
    std::array<char, 80> line{};
    std::snprintf(line.data(), line.size(), "%08lx-%08lx %c%c%c%c 00000000 00:00 0%s\n",
                  vm::address_of(region.pages.first), vm::address_of(region.pages.end),
                  letter(PROT_READ, 'r'), letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'),
                  letter(vm::kShared, 's', 'p'), region.pages.end == stack_end ? " [stack]" : "");
    text += line.data();
  }
  return text;
}

// Runtimes read the resident set from here: the 24th of proc(5)'s 52 fields. Java takes a process for dead
// unless the 22nd says when it started. Most have no meaning in a guest.
std::string process_status(const Process& process) {
  const auto size = static_cast<uint64_t>(keel_memory_size());
  const uint64_t used = size - keel_memory_free();
  std::string text = std::to_string(process.id) + (process.status ? " (guest) Z" : " (guest) R");
  for (const int id : {process.is_first() ? 0 : process.parent->id, process.group, process.session})
    text += ' ' + std::to_string(id);
  text += " 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 " + std::to_string(1 + process.started / kTick) + ' ' +
          std::to_string(size) + ' ' + std::to_string(used / kPageSize);
  for (int field = 25; field <= 52; ++field) text += " 0";
  return text + '\n';
}

// The number between the two, or -1 for any other path.
int number_in(std::string_view path, std::string_view before, std::string_view after = "") {
  int number = -1;
  if (!path.starts_with(before)) return -1;
  const char* rest = std::from_chars(path.begin() + before.size(), path.end(), number).ptr;
  return std::string_view(rest, path.end()) == after ? number : -1;
}

}  // namespace

FilePointer descriptor_named(std::string_view path) {
  static const std::map<std::string_view, int> kStandard{
      {"/dev/stdin", 0}, {"/dev/stdout", 1}, {"/dev/stderr", 2}};
  if (kStandard.contains(path)) return find_file(kStandard.at(path));
  return find_file(std::max(number_in(path, "/dev/fd/"), number_in(path, "/proc/self/fd/")));
}

FilePointer open_special(std::string_view path, int flags) {
  static const std::map<std::string_view, Minor> kDevices{{"/dev/null", kNull},
                                                          {"/dev/zero", kZero},
                                                          {"/dev/full", kFull},
                                                          {"/dev/random", kRandom},
                                                          {"/dev/urandom", kUrandom}};
  static const std::map<std::string_view, std::string_view> kTexts{
      {"/proc/sys/net/core/somaxconn", "4096\n"},
      {"/sys/devices/system/cpu/online", "0\n"},
      {"/sys/devices/system/cpu/possible", "0\n"},
      {"/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", "0\n"}};
  flags &= O_ACCMODE | O_APPEND | O_NONBLOCK | O_PATH;
  if (kDevices.contains(path)) return std::make_shared<Device>(kDevices.at(path), flags);
  if (path == "/proc/self/maps") return std::make_shared<Text>(memory_map());
  if (path == "/proc/self/stat") return std::make_shared<Text>(process_status(current_process()));
  if (const Process* process = find_process(number_in(path, "/proc/", "/stat")))
    return std::make_shared<Text>(process_status(*process));
  if (FilePointer file = descriptor_named(path)) return (flags & O_PATH) != 0 ? file : file->reopen(flags);
  return kTexts.contains(path) ? std::make_shared<Text>(kTexts.at(path)) : nullptr;
}

bool is_special(std::string_view path) { return open_special(path, O_PATH) != nullptr; }

FilePointer open_hosts() { return std::make_shared<Text>("127.0.0.1 localhost\n::1 localhost\n"); }

}  // namespace keel::kernel
