#include "cli/core_file.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/procfs.h>
#include <sys/user.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "os/descriptor.h"
#include "vm/address_space.h"

namespace keel::cli {
namespace {

using namespace vm;

constexpr uint16_t kUserData = 0x2b;

template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string note(uint32_t type, std::string_view content) {
  constexpr std::string_view kOwner{"CORE\0\0\0\0", 8};
  const Elf64_Nhdr header{5, static_cast<uint32_t>(content.size()), type};
  return std::string(bytes_of(header)).append(kOwner).append(content).append(-content.size() % 4, '\0');
}

std::string thread_notes(const GuestState& state) {
  const Registers& r = state.registers;
  const user_regs_struct registers{.r15 = r.r15,
                                   .r14 = r.r14,
                                   .r13 = r.r13,
                                   .r12 = r.r12,
                                   .rbp = r.rbp,
                                   .rbx = r.rbx,
                                   .r11 = r.r11,
                                   .r10 = r.r10,
                                   .r9 = r.r9,
                                   .r8 = r.r8,
                                   .rax = r.rax,
                                   .rcx = r.rcx,
                                   .rdx = r.rdx,
                                   .rsi = r.rsi,
                                   .rdi = r.rdi,
                                   .orig_rax = UINT64_MAX,
                                   .rip = r.rip,
                                   .cs = r.selectors.cs,
                                   .eflags = r.flags,
                                   .rsp = r.rsp,
                                   .ss = kUserData,
                                   .fs_base = r.fs_base,
                                   .gs_base = r.gs_base};
  elf_prstatus status{.pr_info = {.si_signo = state.exit_signal},
                      .pr_cursig = static_cast<int16_t>(state.exit_signal),
                      .pr_pid = 1,
                      .pr_fpvalid = 1};
  std::memcpy(&status.pr_reg, &registers, sizeof registers);
  return note(NT_PRSTATUS, bytes_of(status)) +
         note(NT_PRFPREG, bytes_of(r.vectors).substr(0, sizeof(user_fpregs_struct)));
}

// gdb finds a position-independent program, and its libraries, through this.
std::string auxiliary_vector(const ReadMemory& read, const AddressSpace& space, uint64_t first_stack) {
  std::string stack;
  for (uint32_t page = page_of(first_stack); first_stack != 0 && page < kEndOfPages && stack.size() < MiB;
       ++page) {
    stack.resize(stack.size() + kPageSize);
    if (const auto place = space.image_page(page))
      read({*place, *place + 1}, &stack[stack.size() - kPageSize]);
  }
  std::vector<uint64_t> words(stack.size() / sizeof(uint64_t));
  stack.copy(reinterpret_cast<char*>(words.data()), stack.size(),
             std::min(first_stack % kPageSize, stack.size()));
  // It follows argc, the arguments and the environment, and each list ends with a zero.
  size_t first = 1;
  for (int zeros = 0; first < words.size() && zeros < 2; ++first) zeros += words[first] == 0 ? 1 : 0;
  std::string entries;
  for (size_t i = first; i + 1 < words.size() && (i == first || words[i - 2] != AT_NULL); i += 2) {
    entries.append(bytes_of(words[i])).append(bytes_of(words[i + 1]));
  }
  return entries;
}

// Each has a place in the image throughout, or else none.
std::vector<Elf64_Phdr> segments_of(const AddressSpace& space) {
  std::vector<Elf64_Phdr> segments;
  const auto add = [&](PageRun run, uint32_t kind, bool stored) {
    if (run.empty()) return;
    const uint32_t flags =
        PF_R | ((kind & PROT_WRITE) != 0 ? PF_W : 0) | ((kind & PROT_EXEC) != 0 ? PF_X : 0);
    Elf64_Phdr* last = segments.empty() ? nullptr : &segments.back();
    if (last == nullptr || last->p_vaddr + last->p_memsz != address_of(run.first) || last->p_flags != flags ||
        (last->p_filesz != 0) != stored) {
      last = &segments.emplace_back(Elf64_Phdr{PT_LOAD, flags, 0, address_of(run.first), 0, 0, 0, kPageSize});
    }
    last->p_memsz += run.bytes();
    last->p_filesz += stored ? run.bytes() : 0;
  };
  space.for_each({0, kEndOfPages}, [&](Region region) {
    if ((region.kind & kAnyAccess) == 0 || (region.kind & kAbsent) != 0) return;
    add(region.pages.within(space.direct()), region.kind, true);
    PageRun rest = region.pages.within(space.sparse());
    for (auto loan = space.loans().lower_bound(space.frame_around(rest.first).first);
         loan != space.loans().end() && loan->first < rest.end; ++loan) {
      const PageRun stored = space.frame_around(loan->first).within(rest);
      add({std::exchange(rest.first, stored.end), stored.first}, region.kind, false);
      add(stored, region.kind, true);
    }
    add(rest, region.kind, false);
  });
  return segments;
}

Elf64_Ehdr header_for(size_t segments) {
  return {.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
          .e_type = ET_CORE,
          .e_machine = EM_X86_64,
          .e_version = EV_CURRENT,
          .e_phoff = sizeof(Elf64_Ehdr),
          .e_ehsize = sizeof(Elf64_Ehdr),
          .e_phentsize = sizeof(Elf64_Phdr),
          .e_phnum = static_cast<uint16_t>(segments)};
}

}  // namespace

Result<> write_core(const ReadMemory& read, uint32_t memory_pages, const std::filesystem::path& file) {
  const auto first = std::make_unique<StatePage>();
  read({0, 1}, first->bytes());
  GuestState& state = first->state;
  if (state.format != kImageFormat && !is_paged(state.format)) {
    return fail(Errc::conflict, "the guest has not run under this version, so its memory has no map yet");
  }
  AddressSpace space(state.page_table, memory_pages);
  if (!space.fits_in_image()) return fail(Errc::corrupt, "the guest's page table is damaged");
  space.open(read);

  const std::string notes =
      thread_notes(state) + note(NT_AUXV, auxiliary_vector(read, space, state.first_stack));
  std::vector<Elf64_Phdr> segments = segments_of(space);
  if (segments.size() + 1 >= PN_XNUM)
    return fail(Errc::too_large, "the guest has too many mappings for a core file");
  uint64_t end = sizeof(Elf64_Ehdr) + (segments.size() + 1) * sizeof(Elf64_Phdr);
  std::string head(bytes_of(header_for(segments.size() + 1)));
  head += bytes_of(Elf64_Phdr{.p_type = PT_NOTE, .p_offset = end, .p_filesz = notes.size(), .p_align = 4});
  end = address_of(pages_for(end + notes.size()));
  for (Elf64_Phdr& segment : segments) {
    segment.p_offset = std::exchange(end, end + segment.p_filesz);
    head += bytes_of(segment);
  }

  // It holds whatever secrets the guest does.
  if (!keel::Descriptor(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) {
    return fail(Errc::invalid, "cannot make {}, which must be a new file", file.string());
  }
  std::ofstream out(file, std::ios::binary);
  out << head << notes;
  std::array<char, kPageSize> content;
  for (const Elf64_Phdr& segment : segments) {
    for (uint64_t done = 0; done < segment.p_filesz; done += kPageSize) {
      const uint32_t page = space.image_page(page_of(segment.p_vaddr + done)).value_or(0);
      read({page, page + 1}, content.data());
      if (all_zeros(content.data())) continue;
      out.seekp(static_cast<std::streamoff>(segment.p_offset + done)).write(content.data(), kPageSize);
    }
  }
  out.close();
  std::error_code error;
  resize_file(file, end, error);
  if (out && !error) return {};
  remove(file, error);
  return fail(Errc::io, "cannot write {}", file.string());
}

}  // namespace keel::cli
