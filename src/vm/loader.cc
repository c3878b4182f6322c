#include "vm/loader.h"

#include <sys/random.h>

#include <climits>
#include <cstring>
#include <map>

#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/restart_policy.h"
#include "vm/address_space.h"
#include "vm/executable.h"
#include "vm/services.h"

// The build puts the vDSO here.
extern "C" const char keel_vdso_image[], keel_vdso_image_end[];

namespace keel {
namespace {

using namespace vm;

// The pages written so far, of an image of zeros.
class SparseImage {
 public:
  explicit SparseImage(const AddressSpace& space) : space_(space) {}

  // Sparse addresses must have their frames.
  void write(uint64_t address, std::string_view bytes) {
    while (!bytes.empty()) {
      const size_t offset = address % kPageSize;
      char* page = pages_[space_.image_page(page_of(address)).value_or(0)].data();
      const size_t size = bytes.copy(page + offset, kPageSize - offset);
      bytes.remove_prefix(size);
      address += size;
    }
  }

  Bytes changes() const {
    std::string changes(pages_.size() * kMaxPatchSize, '\0');
    char* end = changes.data();
    for (const auto& [page, content] : pages_)
      end = write_page_patch(end, Space::memory, page, content.data());
    changes.resize(end - changes.data());
    return Bytes(std::move(changes));
  }

 private:
  const AddressSpace& space_;
  std::map<uint32_t, std::array<char, kPageSize>> pages_;
};

template <class T>
std::string_view bytes_of(const T* values, size_t count = 1) {
  return {reinterpret_cast<const char*>(values), count * sizeof(T)};
}

// As in Linux, a page that two segments share belongs to the later one.
void map_segments(AddressSpace& space, const Executable& executable) {
  for (const Elf64_Phdr& segment : executable.segments) {
    const uint32_t kind = kMapped | protection_of(segment);
    space.set(pages_of(segment.p_vaddr, segment.p_memsz), kind);
    if (segment.p_filesz > 0) space.set(pages_of(segment.p_vaddr, segment.p_filesz), kind | kFromFile);
  }
}

// The stack gets its frames at once, so that the heap cannot take them. They are the highest ones.
void map_stack(AddressSpace& space, const Executable& executable) {
  const PageRun stack{kEndOfPages - stack_pages(space.direct().end), kEndOfPages};
  space.set(stack, kMapped | PROT_READ | PROT_WRITE | (executable.executable_stack ? PROT_EXEC : 0));
  for (uint32_t end = stack.end; end > stack.first; end -= space.frame_size())
    KEEL_ASSERT(space.lend(end - 1));
}

Result<> check_arguments(const StackContent& content) {
  size_t size = 0;
  // The first of each list is the loader's own. A policy's count is added once the rest have been accepted.
  const std::string count = std::string(restart_policy::kCountVariable) + '=';
  const std::string name = std::string(kVmVariable) + '=';
  for (const auto* list : {&content.arguments, &content.environment}) {
    for (const std::string& argument : *list) {
      if (argument.find('\0') != std::string::npos)
        return fail(Errc::invalid, "an argument holds a zero byte");
      if (list == &content.environment && (argument.starts_with(count) || argument.starts_with(name)))
        continue;
      if (&argument != list->data()) size += argument.size() + 1 + sizeof(uint64_t);
    }
  }
  if (size > kMaxArgumentBytes) {
    return fail(Errc::too_large, "the arguments take {} bytes; the limit is {}", size, kMaxArgumentBytes);
  }
  return {};
}

Result<> check_memory(uint32_t memory_pages) {
  const uint64_t memory = address_of(memory_pages);
  if (memory >= kMinMemory && memory <= limits::kMemory) return {};
  return fail(Errc::invalid, "a VM's memory must be from {} MiB to {} GiB", kMinMemory / MiB,
              limits::kMemory / GiB);
}

StackContent stack_content(const std::string& name, const std::vector<std::string>& arguments,
                           const std::vector<std::string>& environment) {
  StackContent content{.arguments = {name}, .environment = {kBaselineCpu}};
  content.arguments.insert(content.arguments.end(), arguments.begin(), arguments.end());
  content.environment.insert(content.environment.end(), environment.begin(), environment.end());
  KEEL_ASSERT(getrandom(content.random.data(), content.random.size(), 0) == std::ssize(content.random));
  return content;
}

// Go's collector knows nothing of the VM's size, and lets garbage grow as large as the live heap. The limit
// leaves out what Go does not count: its code, the first stack and the kernel.
void limit_collector(std::vector<std::string>& environment, uint64_t memory) {
  constexpr std::string_view kName = "GOMEMLIMIT=";
  constexpr uint64_t kUncounted = 8 * MiB;
  if (std::ranges::any_of(environment, [&](const std::string& entry) { return entry.starts_with(kName); }))
    return;
  environment.push_back(
      fmt::format("{}{}MiB", kName, (memory / 4 * 3 - std::min(memory / 4, kUncounted)) / MiB));
}

// With no segments, the image has only the stack.
Result<Bytes> make_image(std::string_view program, const Executable& executable, StackContent content,
                         uint32_t memory_pages) {
  if (const auto checked = check_arguments(content); !checked) return pass_on(checked);
  const auto state = std::make_unique<GuestState>();
  AddressSpace space(state->page_table, memory_pages);
  space.create(AddressSpace::place_for_table(memory_pages));
  map_stack(space, executable);
  const PageRun vdso = space.find_free(space.direct(), 1).value();
  space.set(vdso, kMapped | kFromFile | PROT_READ | PROT_EXEC);
  content.auxiliary[AT_SYSINFO_EHDR] = address_of(vdso.first);
  if (executable.header_count > 0 && restart_policy::of(content.environment) != restart_policy::kNever) {
    const std::optional<PageRun> spare = space.find_free(space.direct(), pages_for(program.size()));
    if (!spare)
      return fail(Errc::too_large, "a restart policy needs room in the memory for a copy of the program");
    space.set(*spare, kWithheld);
    state->spare_address = address_of(spare->first);
    state->spare_size = program.size();
  }
  PageRun heap = space.region_at(kFirstGuestPage).pages.within(space.direct());
  if (!executable.segments.empty()) {
    // libc cannot start without some heap.
    const uint64_t least_end = executable.end() + 256 * KiB;
    const uint64_t memory = address_of(memory_pages);
    if (least_end > address_of(heap.end)) {
      return fail(Errc::too_large, "the program and its stack need {} MiB of memory, and the VM has {} MiB",
                  (least_end + memory - address_of(heap.end)) / MiB + 1, memory / MiB);
    }
    map_segments(space, executable);
    heap.first = pages_for(executable.end());
    // Without a heap, the runner starts the kernel, which loads the program.
    if (executable.header_count > 0) state->heap_start = state->heap_end = address_of(heap.first);
  }
  state->page_table.untouched = heap;
  const auto is_setting = [](const std::string& entry) { return entry.starts_with(kSettingPrefix); };
  state->kernel.with_services = std::ranges::any_of(content.environment, is_setting) ? 1 : 0;
  state->not_serving = http_guest::port_in(content.environment) != 0 ? 1 : 0;
  if (state->not_serving != 0) limit_collector(content.environment, address_of(memory_pages));

  SparseImage image(space);
  image.write(address_of(vdso.first),
              std::string_view(keel_vdso_image, keel_vdso_image_end).substr(0, kPageSize));
  image.write(state->spare_address, program.substr(0, state->spare_size));
  for (const Elf64_Phdr& segment : executable.segments) {
    image.write(segment.p_vaddr, program.substr(segment.p_offset, segment.p_filesz));
  }
  const std::string stack = first_stack(address_of(kEndOfPages), executable, content);
  state->registers.rip = executable.entry;
  state->registers.rsp = state->first_stack = address_of(kEndOfPages) - stack.size();
  image.write(state->first_stack, stack);
  space.write_changes([&](uint32_t page, const char* bytes, size_t, size_t) {
    if (!all_zeros(bytes)) image.write(address_of(page), {bytes, kPageSize});
  });
  image.write(0, bytes_of(state.get()));
  return image.changes();
}

}  // namespace

Result<Bytes> load_program(std::string_view program, const std::vector<std::string>& arguments,
                           uint32_t memory_pages, const std::vector<std::string>& environment) {
  if (const auto checked = check_memory(memory_pages); !checked) return pass_on(checked);
  if (program.size() > limits::kProgram) {
    return fail(Errc::too_large, "the program is larger than {} MiB", limits::kProgram / MiB);
  }
  const auto executable = read_executable(program, program.size(), kPieBase);
  if (!executable) return pass_on(executable);
  if (executable->interpreter)
    return fail(Errc::invalid, "the program is dynamically linked; link it with -static");
  return make_image(program, *executable, stack_content("guest", arguments, environment), memory_pages);
}

Result<Bytes> load_from_disk(const std::string& path, const std::vector<std::string>& arguments,
                             uint32_t memory_pages, const std::vector<std::string>& environment,
                             std::string_view errand) {
  if (const auto checked = check_memory(memory_pages); !checked) return pass_on(checked);
  if (path.size() >= PATH_MAX) return fail(Errc::too_large, "the program's path is too long");
  // The kernel finds the errand where a program would be.
  Executable root;
  if (!errand.empty()) {
    root.segments.push_back(
        {.p_flags = PF_R, .p_vaddr = kPieBase, .p_filesz = errand.size(), .p_memsz = errand.size()});
  }
  return make_image(errand, root, stack_content(path, arguments, environment), memory_pages);
}

}  // namespace keel
