// Strict reading of TOML. A missing key, a value of the wrong type and a key that nobody asked for are
// errors that name the file, the line and the key. CRLF and a byte-order mark are accepted.
//
//   Result<Pool> pool = read_toml(file, [](const TomlTable& in) {
//     return Pool{.name = in.get<std::string>("name"), .size = in.within<uint64_t>("size", 1, 64, 8)};
//   });
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/address.h"

namespace keel {

// A cheap handle on one table of a document, for one thread. Nothing here fails: a fault is remembered
// for `finish`, and the call gives an empty value, so that a reader is a plain list of fields.
class TomlTable {
 public:
  static Result<TomlTable> load(const std::filesystem::path& file);
  static Result<TomlTable> parse(std::string_view text, const std::filesystem::path& file);

  // T is bool, int64_t, uint64_t, uint32_t, double (which also takes an integer), std::string, Address,
  // std::filesystem::path (made absolute from the file's folder), or a vector of one of them.
  template <class T>
  std::optional<T> find(std::string_view key) const;

  template <class T>
  T get(std::string_view key) const {
    if (!has(key)) reject(key, "is missing");
    return find<T>(key).value_or(T{});
  }

  template <class T>
  T get(std::string_view key, T fallback) const {
    return find<T>(key).value_or(std::move(fallback));
  }

  // A number from `least` to `most`. Without a fallback it is required.
  template <class T>
  T within(std::string_view key, T least, T most, std::optional<T> fallback = {}) const {
    if (fallback && !has(key)) return *fallback;
    const T value = get<T>(key);
    if (value >= least && value <= most) return value;
    reject(key, fmt::format("must be from {} to {}", least, most));
    return least;
  }

  // The index of the value among `choices`. Without a fallback it is required.
  size_t one_of(std::string_view key, const std::vector<std::string_view>& choices,
                std::optional<size_t> fallback = {}) const;
  // A required string that may name a VM, host, rack or client.
  std::string name(std::string_view key) const;

  TomlTable table(std::string_view key) const;                // An absent one is empty.
  std::vector<TomlTable> tables(std::string_view key) const;  // [[key]]
  bool has(std::string_view key) const;
  bool is_text(std::string_view key) const;
  bool is_list(std::string_view key) const;
  bool is_table(std::string_view key) const;
  std::vector<std::string> keys() const;

  // Reports "FILE:LINE: KEY `why`".
  void reject(std::string_view key, std::string_view why) const;
  // For the whole document. An unknown key comes first, since it is often a missing one misspelt.
  Result<> finish() const;

 private:
  struct Document;
  struct Place;
  explicit TomlTable(std::shared_ptr<const Place> place) : place_(std::move(place)) {}

  std::shared_ptr<const Place> place_;
};

template <class Reader, class T = std::invoke_result_t<Reader, const TomlTable&>>
Result<T> read_toml(const std::filesystem::path& file, Reader reader) {
  const Result<TomlTable> root = TomlTable::load(file);
  if (!root) return pass_on(root);
  T value = reader(*root);
  if (const Result<> finished = root->finish(); !finished) return pass_on(finished);
  return value;
}

// `text` as a TOML string, quotes included.
std::string toml_quote(std::string_view text);

}  // namespace keel
