#include "cli/image/command.h"

#include <elf.h>
#include <fmt/ranges.h>

#include <cstring>
#include <ranges>

#include "cli/image/package.h"
#include "vm/executable.h"

namespace keel::cli::image {
namespace {

namespace fs = std::filesystem;

// `..` stays, since it may follow a link.
std::string absolute(const fs::path& path, const Surroundings& in) {
  fs::path whole;
  for (const fs::path& part : in.workdir / path) {
    if (part != ".") whole /= part;
  }
  return whole;
}

bool is_executable(const std::string& path, const Surroundings& in) {
  const auto file = in.root.read(path, 0);
  return file && (file->permissions & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

std::string look_up(const std::string& word, const Surroundings& in) {
  if (word.find('/') != std::string::npos) {
    if (std::string path = absolute(word, in); is_executable(path, in)) return path;
    refuse(reason::kBadImage, "it has no executable file {}", absolute(word, in));
  }
  for (const auto folder : std::views::split(in.search_path, ':')) {
    if (std::string path = absolute(fs::path(folder.begin(), folder.end()) / word, in);
        is_executable(path, in))
      return path;
  }
  refuse(reason::kBadImage, "it has no executable file named {} in its PATH, {}", word, in.search_path);
}

Command interpreter_in(std::string_view head, const std::string& script, const Surroundings& in) {
  const Command words = vm::interpreter_of(head);
  if (words.empty()) refuse(reason::kBadImage, "the `#!` line of {} is empty or too long", script);
  const std::string& name = words.front();
  if (words.size() == 1) return {absolute(name, in)};
  const std::string& argument = words.back();
  // All that `env python3` does is a look-up.
  if (fs::path(name).filename() == "env" && !argument.starts_with('-') &&
      argument.find_first_of("= \t") == std::string::npos)
    return {argument};
  return {absolute(name, in), argument};
}

void check_machine(std::string_view head, const std::string& path) {
  Elf64_Ehdr header{};
  if (!head.starts_with(ELFMAG) || head.size() < sizeof header)
    refuse(reason::kBadImage, "{} is neither an ELF executable nor a script with `#!`", path);
  std::memcpy(&header, head.data(), sizeof header);
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
    refuse(reason::kImageNeedsFeature, "{} is for another architecture than x86-64", path);
}

}  // namespace

Command resolve(Command command, const Surroundings& in) {
  const std::string given = fmt::to_string(fmt::join(command, " "));
  for (int scripts = 0; scripts <= vm::kMostScripts; ++scripts) {
    const std::string path = command.front() = look_up(command.front(), in);
    const auto file = in.root.read(path, vm::kScriptHeadBytes);
    KEEL_ASSERT(file.has_value());
    const std::string_view head = file->start;
    if (!head.starts_with("#!")) {
      check_machine(head, path);
      return command;
    }
    const Command interpreter = interpreter_in(head, path, in);
    command.insert(command.begin(), interpreter.begin(), interpreter.end());
  }
  refuse(reason::kBadImage, "`{}` goes through too many scripts", given);
}

}  // namespace keel::cli::image
