// The files of an OCI layout or of `docker save`, in a folder or an archive. It throws Error.
#pragma once

#include <filesystem>
#include <map>

#include "client/json.h"
#include "protocol/wire/reasons.h"

namespace keel::cli::image {

template <class... Args>
[[noreturn]] void refuse(Reason reason, fmt::format_string<Args...> format, Args&&... args) {
  throw fail(Errc::invalid, reason, format, std::forward<Args>(args)...).value();
}

template <class T>
T or_throw(Result<T> result, std::string_view about = "") {
  if (!result) {
    const Errc code = result.error().code == Errc::too_large ? Errc::too_large : Errc::invalid;
    throw fail(code, reason::kBadImage, "{}{}", about, result.error().message).value();
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Tools write null, or nothing, for what an image does not have.
template <class T>
T field(const Json& object, const char* name, T otherwise = {}) {
  return object.contains(name) && !object.at(name).is_null() ? object.at(name).get<T>()
                                                             : std::move(otherwise);
}

struct Blob {
  std::string path;
  std::string sha256;  // Empty if the package does not say.
};

// The hexadecimal part of "sha256:...".
std::string sha256_in(const std::string& digest);

class Package {
 public:
  static Package in_folder(std::filesystem::path folder);
  // The archive is not compressed, and outlives the result.
  static Package in_archive(std::string_view tar);

  bool has(const std::string& path) const;
  // Both check the digest.
  std::string read(const Blob& blob, size_t most_bytes) const;
  Json read_json(const Blob& blob) const;

 private:
  std::optional<std::string_view> find(std::filesystem::path path) const;

  std::optional<std::filesystem::path> folder_;
  std::map<std::filesystem::path, std::string_view> files_;
  std::map<std::filesystem::path, std::filesystem::path> links_;  // `docker save` stores a repeated layer so.
};

}  // namespace keel::cli::image
