#include "config/files.h"

#include <array>
#include <cstring>
#include <fstream>

#include "base/bytes.h"

namespace keel {

Result<std::string> read_file(const std::filesystem::path& file, size_t limit) {
  std::ifstream in(file, std::ios::binary);
  std::string content;
  std::array<char, 64 * KiB> piece;
  std::error_code not_regular;
  const uintmax_t size = std::filesystem::file_size(file, not_regular);
  bool too_large = !not_regular && size > limit;
  if (!not_regular && !too_large) content.reserve(size);
  for (; in && !too_large; too_large = content.size() > limit) {
    in.read(piece.data(), piece.size());
    content.append(piece.data(), in.gcount());
  }
  if (too_large)
    return fail(Errc::too_large, "{} is larger than the limit of {} bytes", file.string(), limit);
  if (in.eof()) return content;
  return fail(errno == ENOENT ? Errc::not_found : Errc::io, "cannot read {}: {}", file.string(),
              std::strerror(errno));
}

std::string_view as_typed(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.ends_with('\n')) text.remove_suffix(1);
  if (text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

Result<> replace_file(const std::filesystem::path& file, std::string_view content) {
  const std::string draft = file.string() + ".new";
  std::ofstream out(draft, std::ios::binary);
  out << content;
  out.close();
  if (out && std::rename(draft.c_str(), file.c_str()) == 0) return {};
  return fail(Errc::io, "cannot write {}: {}", file.string(), std::strerror(errno));
}

}  // namespace keel
