// Reads an x86-64 ELF executable, and lays out the stack that it starts with. The loader, the runner and the
// guest's kernel each put programs into memory, and share this.
#pragma once

#include <elf.h>

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "vm/layout.h"

namespace keel::vm {

inline constexpr uint64_t kPieBase = 0x400000;  // Where a position-independent program goes.

struct Executable {
  std::vector<Elf64_Phdr> segments;  // Those to load: ascending, and at their final addresses.
  uint64_t entry = 0;
  uint64_t headers_address = 0;
  uint64_t header_count = 0;
  bool executable_stack = false;
  std::optional<Elf64_Phdr> interpreter;  // Where the file names its dynamic loader.

  uint64_t start() const { return segments.front().p_vaddr; }
  uint64_t end() const { return segments.back().p_vaddr + segments.back().p_memsz; }
};

// `start` is as much of the file as holds its headers. A position-independent one goes at `pie_base`.
// Safe on any input.
Result<Executable> read_executable(std::string_view start, uint64_t file_size, uint64_t pie_base);

uint32_t protection_of(const Elf64_Phdr& segment);

inline constexpr size_t kScriptHeadBytes = 256;  // Linux reads a `#!` line from so many.
inline constexpr int kMostScripts = 5;           // An interpreter may be a script itself.
// The program that a `#!` line names, and the rest of the line as one argument. Empty if there is no whole
// name.
std::vector<std::string> interpreter_of(std::string_view script);

struct StackContent {
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  std::array<char, 16> random{};
  std::map<uint64_t, uint64_t> auxiliary;  // Beyond what follows from the executable.
};

// The bytes from the stack pointer up to `top`, as Linux lays them out for a new process.
std::string first_stack(uint64_t top, const Executable& executable, const StackContent& content);

}  // namespace keel::vm
