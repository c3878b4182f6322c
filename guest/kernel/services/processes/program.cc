#include "kernel/services/processes/program.h"

#include <unistd.h>

#include <climits>

#include "kernel/services/files/paths.h"
#include "kernel/services/files/permissions.h"

namespace keel::kernel {
namespace {

constexpr size_t kHeaderBytes = 4 * kPageSize;

std::string read_part(const DiskFile& file, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(volume().read(file.inode, offset, bytes));
  return bytes;
}

ElfFile open_file(const std::string& path, bool needs_permission) try {
  const files::Place place = locate_program(path);
  const struct stat status = volume().status(place.inode);
  if (!needs_permission && S_ISDIR(status.st_mode)) throw Failure{EISDIR};
  if (!S_ISREG(status.st_mode) || (needs_permission && !permits(status, X_OK))) throw Failure{EACCES};
  const auto file = std::make_shared<DiskFile>(place.inode, O_RDONLY);
  return {file, (place.folder == files::kRoot ? "" : volume().path_of(place.folder)) + '/' + place.name,
          read_part(*file, 0, kHeaderBytes)};
} catch (const Failure& failure) {
  throw CannotRun{path, failure.error};
}

vm::Executable checked_executable(const ElfFile& elf, const std::string& path) {
  const auto executable = vm::read_executable(elf.head, elf.file->status().st_size, vm::kPieBase);
  if (!executable) throw CannotRun{path, ENOEXEC, executable.error().message};
  for (const Elf64_Phdr& segment : executable->segments) {
    if (segment.p_offset < segment.p_vaddr % kPageSize)
      throw CannotRun{path, ENOEXEC, "its segments are not aligned as their pages are"};
  }
  return *executable;
}

}  // namespace

vm::Executable ElfFile::placed_at(uint64_t base) const {
  return vm::read_executable(head, file->status().st_size, base).value();
}

Program find_program(std::string path, std::vector<std::string> arguments, bool needs_permission) {
  ElfFile found = open_file(path, needs_permission);
  for (int scripts = 1; found.head.starts_with("#!"); ++scripts) {
    if (scripts > vm::kMostScripts) throw CannotRun{path, ELOOP};
    const std::vector<std::string> interpreter = vm::interpreter_of(found.head);
    if (interpreter.empty()) throw CannotRun{path, ENOEXEC, "its `#!` line is empty or too long"};
    arguments.at(0) = std::exchange(path, interpreter.front());
    arguments.insert(arguments.begin(), interpreter.begin(), interpreter.end());
    found = open_file(path, needs_permission);
  }
  const std::optional<Elf64_Phdr> named = checked_executable(found, path).interpreter;
  Program program{.executable = std::move(found), .arguments = std::move(arguments)};
  if (!named) return program;
  path = read_part(*program.executable.file, named->p_offset, std::min<size_t>(named->p_filesz, PATH_MAX));
  path.resize(std::strlen(path.c_str()));
  checked_executable(program.loader.emplace(open_file(path, needs_permission)), path);
  return program;
}

}  // namespace keel::kernel
