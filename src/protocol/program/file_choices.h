// What an operator has chosen for the paths at which the guest's data is in the way of a release that the VM
// goes back to. Such a file may be settings or a ledger, and nothing else can tell which.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace keel {

// It takes the choices to the guest's kernel, for one start. No stored release has it.
inline constexpr const char* kFileChoicesVariable = "KEEL_FILE_CHOICES";

struct FileChoices {
  static constexpr size_t kMostBytes = 16'384;  // Of the text.

  std::vector<std::string> keep;       // The guest's file stays, or all of its files in such a folder.
  std::vector<std::string> overwrite;  // The guest's file goes to /lost+found.

  bool empty() const { return keep.empty() && overwrite.empty(); }
  bool overwrites(const std::string& path) const { return std::ranges::count(overwrite, path) > 0; }
  bool keeps(const std::string& path) const {
    return std::ranges::any_of(keep, [&](const std::string& kept) {
      return path == kept || path.starts_with(kept.ends_with('/') ? kept : kept + '/');
    });
  }

  // A line for each path, after a letter for its choice.
  std::string text() const {
    std::string lines;
    for (const std::string& path : keep) lines += 'k' + path + '\n';
    for (const std::string& path : overwrite) lines += 'o' + path + '\n';
    return lines;
  }

  static FileChoices from_text(std::string_view lines) {
    FileChoices choices;
    for (size_t end = 0; (end = lines.find('\n')) != std::string_view::npos; lines.remove_prefix(end + 1)) {
      if (end > 0)
        (lines[0] == 'k' ? choices.keep : choices.overwrite).emplace_back(lines.substr(1, end - 1));
    }
    return choices;
  }
};

}  // namespace keel
