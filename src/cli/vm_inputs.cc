#include "cli/vm_inputs.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <map>

#include "cli/image/image.h"
#include "client/json.h"
#include "client/number.h"
#include "config/files.h"
#include "files/compression.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"
#include "vm/loader.h"

namespace keel::cli {

Result<uint64_t> parse_mebibytes(const std::string& text) {
  const std::map<std::string, uint64_t> units{{"", 1}, {"m", 1}, {"mib", 1}, {"g", 1024}, {"gib", 1024}};
  const size_t digits = std::min(text.find_first_not_of("0123456789"), text.size());
  const Result<uint64_t> number = parse_number(text.substr(0, digits), "");
  const auto unit = units.find(boost::to_lower_copy(text.substr(digits)));
  if (!number || *number > UINT32_MAX || unit == units.end())
    return fail(Errc::invalid, "must be a size such as 512, 512M or 2G");
  return *number * unit->second;
}

Result<std::string> read_root(const std::filesystem::path& path, size_t most,
                              const std::vector<std::filesystem::path>& left_out) {
  std::error_code ignored;  // Reading it will say what is wrong.
  const auto is_image = [&] {
    return fail(Errc::invalid, reason::kRootIsImage,
                "{} is a container image. Give it with --image, not --root", path.string());
  };
  if (std::filesystem::is_directory(path, ignored))
    return folder_holds_images(path) ? is_image() : files::pack_folder(path, most, left_out);
  return read_file(path, most).and_then([&](std::string bytes) -> Result<std::string> {
    Result<std::string> tar = files::decompress(std::move(bytes), most);
    if (!tar) return reword(tar.error(), "{} {}", path.string(), tar.error().message);
    if (tar->empty()) return fail(Errc::invalid, "{} is empty", path.string());
    if (archive_holds_images(*tar)) return is_image();
    return tar;
  });
}

Result<std::shared_ptr<const files::Tree>> read_tree(const std::filesystem::path& path,
                                                     const std::vector<std::filesystem::path>& left_out) {
  return read_root(path, limits::kRoot, left_out).and_then([](std::string tar) {
    return files::Tree::from_tar(Bytes(std::move(tar)), limits::kRoot);
  });
}

// No message names the file, in case the secret itself was given by mistake.
Result<std::string> read_secret(const std::filesystem::path& file) {
  const Result<std::string> read = read_file(file, kMaxArgumentBytes);
  if (!read) {
    return fail(Errc::invalid, "its file {}",
                read.error().code == Errc::not_found   ? "does not exist"
                : read.error().code == Errc::too_large ? "is too large"
                                                       : "cannot be read");
  }
  std::string text(as_typed(*read));
  if (text.empty() || text.find('\0') != std::string::npos ||
      parse_json(to_text(text)).value_or(Json()) != text)
    return fail(Errc::invalid, "its file must hold UTF-8 text; encode a binary key with base64");
  return text;
}

}  // namespace keel::cli
