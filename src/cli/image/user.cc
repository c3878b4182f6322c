#include "cli/image/user.h"

#include <sstream>

#include "cli/image/package.h"
#include "client/number.h"

namespace keel::cli::image {
namespace {

constexpr size_t kLargestTable = 1 * MiB;

using Row = std::array<std::string, 6>;
enum Column : uint8_t { kName = 0, kId = 2, kGroup = 3, kMembers = 3, kHome = 5 };

std::optional<uint64_t> id_in(const std::string& text) {
  const auto id = parse_number(text, "an id");
  return id && *id <= INT32_MAX ? std::optional(*id) : std::nullopt;
}

std::vector<Row> read_table(const std::string& path, files::Layers& root) {
  std::vector<Row> rows;
  std::istringstream lines(root.read(path, kLargestTable).value_or(files::Layers::File{}).start);
  for (std::string line; std::getline(lines, line);) {
    Row row;
    std::istringstream parts(line.substr(0, line.find('\r')));
    for (std::string& part : row) std::getline(parts, part, ':');
    if (id_in(row[kId])) rows.push_back(std::move(row));
  }
  return rows;
}

// A number needs no row.
Row look_up(const std::string& word, const std::string& path, files::Layers& root) {
  const std::optional<uint64_t> id = id_in(word);
  for (const Row& row : read_table(path, root)) {
    if (id ? id_in(row[kId]) == id : row[kName] == word) return row;
  }
  if (!id) refuse(reason::kBadImage, "its {} has no entry for {}. Give --user", path, word);
  return {"", "", word};
}

}  // namespace

User find_user(const std::string& given, files::Layers& root) {
  const std::string name = given.substr(0, given.find(':'));
  const std::string group = given.substr(std::min(name.size() + 1, given.size()));
  const Row row = look_up(name.empty() || name == "root" ? "0" : name, "/etc/passwd", root);
  const std::string group_id =
      group.empty() ? row[kGroup] : look_up(group == "root" ? "0" : group, "/etc/group", root)[kId];
  User user{fmt::format("{}:{}", id_in(row[kId]).value_or(0), id_in(group_id).value_or(0))};
  if (!row[kHome].empty()) user.home = row[kHome];
  if (!group.empty() || row[kName].empty() || id_in(row[kId]) == 0) return user;
  for (const Row& more : read_table("/etc/group", root)) {
    if ((',' + more[kMembers] + ',').find(',' + row[kName] + ',') != std::string::npos)
      user.ids += ',' + more[kId];
  }
  return user;
}

}  // namespace keel::cli::image
