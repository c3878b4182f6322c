#include "vm/executable.h"

#include <cstring>

#include "protocol/limits.h"

namespace keel::vm {
namespace {

constexpr size_t kMaxSegments = 64;

tl::unexpected<Error> invalid(const char* why) { return tl::unexpected(Error{Errc::invalid, why}); }

bool holds(uint64_t file_size, uint64_t offset, uint64_t size) {
  return offset <= file_size && size <= file_size - offset;
}

Result<Elf64_Ehdr> read_header(std::string_view file) {
  Elf64_Ehdr header{};
  if (!file.starts_with(ELFMAG) || file.size() < sizeof header) {
    return invalid("the program is not an ELF executable");
  }
  std::memcpy(&header, file.data(), sizeof header);
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    return invalid("the program is not built for x86-64");
  }
  if (header.e_type != ET_EXEC && header.e_type != ET_DYN) {
    return invalid("the program is an ELF file but not an executable; link it with -static");
  }
  if (header.e_phentsize != sizeof(Elf64_Phdr) || header.e_phnum > kMaxSegments ||
      !holds(file.size(), header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr))) {
    return invalid("the program's headers are damaged or cut short");
  }
  return header;
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

}  // namespace

std::vector<std::string> interpreter_of(std::string_view script) {
  constexpr size_t kLongest = kScriptHeadBytes - 1;
  script = script.substr(0, script.find_first_of(std::string_view("\n\0", 2)));
  const std::string_view line = trimmed(script.substr(0, kLongest).substr(2));
  const std::string_view name = line.substr(0, line.find_first_of(" \t"));
  if (name.empty() || (script.size() > kLongest && name.end() == &script[kLongest])) return {};
  if (name == line) return {std::string(name)};
  return {std::string(name), std::string(trimmed(line.substr(name.size())))};
}

Result<Executable> read_executable(std::string_view start, uint64_t file_size, uint64_t pie_base) {
  const auto header = read_header(start);
  if (!header) return pass_on(header);
  const uint64_t base = header->e_type == ET_DYN ? pie_base : 0;
  Executable executable{.entry = base + header->e_entry, .header_count = header->e_phnum};
  bool starts_in_code = false;
  uint64_t file_bytes = 0;
  for (size_t i = 0; i < header->e_phnum; ++i) {
    Elf64_Phdr segment{};
    std::memcpy(&segment, start.data() + header->e_phoff + i * sizeof segment, sizeof segment);
    if (segment.p_type == PT_INTERP) executable.interpreter = segment;
    executable.executable_stack |= segment.p_type == PT_GNU_STACK && (segment.p_flags & PF_X) != 0;
    if (segment.p_type != PT_LOAD || segment.p_memsz == 0) continue;
    if (segment.p_vaddr > limits::kMemory || segment.p_memsz > limits::kMemory) {
      return tl::unexpected(Error{Errc::too_large, "the program needs more memory than any VM may have"});
    }
    segment.p_vaddr += base;
    file_bytes += segment.p_filesz;
    if (!holds(file_size, segment.p_offset, segment.p_filesz) || segment.p_filesz > segment.p_memsz ||
        file_bytes > file_size || (!executable.segments.empty() && segment.p_vaddr < executable.end())) {
      return invalid("the program's segments are damaged or cut short");
    }
    if (header->e_phoff - segment.p_offset < segment.p_filesz) {
      executable.headers_address = segment.p_vaddr + header->e_phoff - segment.p_offset;
    }
    starts_in_code |= (segment.p_flags & PF_X) != 0 && executable.entry - segment.p_vaddr < segment.p_filesz;
    executable.segments.push_back(segment);
  }
  if (!starts_in_code) return invalid("the program has no entry point; is it a shared library?");
  static_assert(address_of(kFirstGuestPage) == 0x20000);
  if (executable.start() < address_of(kFirstGuestPage)) {
    return invalid("the program is linked below address 0x20000");
  }
  return executable;
}

uint32_t protection_of(const Elf64_Phdr& segment) {
  return ((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

std::string first_stack(uint64_t top, const Executable& executable, const StackContent& content) {
  std::string text(content.random.data(), content.random.size());
  std::vector<uint64_t> words{content.arguments.size()};
  for (const auto* list : {&content.arguments, &content.environment}) {
    for (const std::string& one : *list) {
      words.push_back(text.size());
      text.append(one.c_str(), one.size() + 1);
    }
    words.push_back(0);
  }
  text.append(sizeof(uint64_t), '\0');  // glibc reads on past the end of its tunables, until a second zero.
  const uint64_t text_address = top - text.size();
  for (size_t i = 1; i < words.size(); ++i) words[i] += words[i] != 0 ? text_address : 0;

  std::map<uint64_t, uint64_t> auxiliary = content.auxiliary;
  auxiliary.insert({{AT_PHDR, executable.headers_address},
                    {AT_PHENT, sizeof(Elf64_Phdr)},
                    {AT_PHNUM, executable.header_count},
                    {AT_PAGESZ, kPageSize},
                    {AT_ENTRY, executable.entry},
                    {AT_SECURE, 0},
                    {AT_CLKTCK, 100},
                    {AT_EXECFN, words[1]},
                    {AT_RANDOM, text_address}});
  for (const auto& [type, value] : auxiliary) words.insert(words.end(), {type, value});
  words.insert(words.end(), {AT_NULL, 0});

  const uint64_t pointer = (text_address - words.size() * sizeof(uint64_t)) / 16 * 16;
  std::string stack(reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint64_t));
  stack.resize(text_address - pointer);
  return stack + text;
}

}  // namespace keel::vm
