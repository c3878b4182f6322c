#include "cli/image/command.h"

#include <elf.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstring>
#include <ranges>

#include "cli/image/package.h"

namespace keel::cli::image {
namespace {

namespace fs = std::filesystem;

constexpr size_t kHeadBytes = 256;  // Linux reads a `#!` line from so many.
constexpr int kMostScripts = 5;     // An interpreter may be a script itself.

constexpr std::array kShells{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh", "busybox"};
constexpr std::array kLaunchers{"env",  "tini",    "tini-static", "dumb-init", "catatonit", "docker-init",
                                "gosu", "su-exec", "setpriv",     "s6-svscan", "runsvdir",  "supervisord"};

bool is_among(const auto& names, const fs::path& path) {
  return std::ranges::count(names, path.filename().native()) > 0;
}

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

// As in Linux, all that follows the interpreter is one argument.
Command interpreter_in(std::string_view head, const std::string& script, const Surroundings& in) {
  const size_t end = head.find_first_of(std::string_view("\n\0", 2));
  const auto is_blank = [](char letter) { return letter == ' ' || letter == '\t'; };
  const std::string line = boost::trim_copy_if(std::string(head.substr(0, end).substr(2)), is_blank);
  if (line.empty() || (end == std::string::npos && head.size() == kHeadBytes))
    refuse(reason::kBadImage, "the `#!` line of {} is empty or too long", script);
  const std::string name(line.begin(), std::ranges::find_if(line, is_blank));
  const std::string argument = boost::trim_copy_if(line.substr(name.size()), is_blank);
  if (argument.empty()) return {absolute(name, in)};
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

Command resolve(Command command, bool is_operators, const Surroundings& in) {
  const std::string given = fmt::to_string(fmt::join(command, " "));
  for (int scripts = 0; scripts <= kMostScripts; ++scripts) {
    const std::string& word = command.front();
    if ((is_among(kShells, word) || is_among(kLaunchers, word)) && (scripts > 0 || !is_operators)) {
      refuse(reason::kImageNeedsFeature,
             "`{}` goes through {}, which needs `exec` or `fork` to start a program, and a VM has neither "
             "yet. Name "
             "the program itself with --program, and give its arguments after --",
             given, word);
    }
    const std::string path = command.front() = look_up(word, in);
    const auto file = in.root.read(path, kHeadBytes);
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
