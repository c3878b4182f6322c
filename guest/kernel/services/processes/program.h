// A program that has been found and checked, so that only a lack of memory can keep it from being loaded.
#pragma once

#include "kernel/services/files/disk_file.h"
#include "vm/executable.h"

namespace keel::kernel {

struct CannotRun {
  std::string path;
  int error;
  std::string why;  // If the error does not say it all.
};

struct ElfFile {
  std::shared_ptr<DiskFile> file;
  std::string path;  // With no link in it.
  std::string head;

  // A position-independent one goes at `base`.
  vm::Executable placed_at(uint64_t base) const;
};

struct Program {
  ElfFile executable;
  std::optional<ElfFile> loader;
  std::vector<std::string> arguments;  // For a script, these start with its interpreter.
};

// Follows `#!` lines. The operator's own choice of a first program needs no permission. Throws CannotRun.
Program find_program(std::string path, std::vector<std::string> arguments, bool needs_permission);

}  // namespace keel::kernel
