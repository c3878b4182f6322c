#include "config/toml_reader.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <sstream>
#include <utility>

#include "base/codec.h"
#include "config/files.h"
#include "config/toml_depth.h"
#include "protocol/limits.h"

namespace keel {

namespace fs = std::filesystem;

namespace {

constexpr size_t kMaxFile = 16 * MiB;

std::string child_path(const std::string& parent, std::string_view key) {
  return parent.empty() ? std::string(key) : fmt::format("{}.{}", parent, key);
}

template <class T>
Result<T> convert(const toml::node& node, const fs::path& file) {
  if constexpr (kIsA<T, std::vector>) {
    if (!node.is_array()) return fail(Errc::invalid, "must be a list, in square brackets");
    T all;
    for (const toml::node& item : *node.as_array()) {
      auto value = convert<typename T::value_type>(item, file);
      if (!value) return fail(Errc::invalid, "has an item that {}", value.error().message);
      all.push_back(std::move(*value));
    }
    return all;
  } else if constexpr (std::is_same_v<T, bool>) {
    if (!node.is_boolean()) return fail(Errc::invalid, "must be true or false");
    return node.as_boolean()->get();
  } else if constexpr (std::is_integral_v<T>) {
    if (!node.is_integer()) return fail(Errc::invalid, "must be a whole number");
    const int64_t value = node.as_integer()->get();
    if (!std::in_range<T>(value)) return fail(Errc::invalid, "is {}", value < 0 ? "negative" : "too large");
    return static_cast<T>(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    const std::optional<double> value = node.value<double>();
    if (!node.is_number() || !value || !std::isfinite(*value)) return fail(Errc::invalid, "must be a number");
    return *value;
  } else {
    if (!node.is_string()) return fail(Errc::invalid, "must be text, in quotes");
    const std::string& text = node.as_string()->get();
    if constexpr (std::is_same_v<T, Address>) {
      return parse_address(text).map_error([](const Error& error) {
        return Error{Errc::invalid, "is not an address: " + error.message};
      });
    } else if constexpr (std::is_same_v<T, fs::path>) {
      if (text.empty()) return fail(Errc::invalid, "must name a file or folder");
      // It is not tidied: what `..` means after a link, only the file system knows.
      return fs::absolute(file).parent_path() / text;
    } else {
      return text;
    }
  }
}

}  // namespace

struct TomlTable::Document {
  fs::path file;
  toml::table root;
  toml::table empty;
  std::set<const toml::node*> asked;
  std::optional<Error> fault;

  std::string where(const toml::node& node) const {
    const auto line = node.source().begin.line;
    return line == 0 || &node == &root ? file.string() : fmt::format("{}:{}", file.string(), line);
  }

  Result<> check_all_asked(const toml::node& node, const std::string& path) const {
    if (const toml::table* table = node.as_table()) {
      for (const auto& [key, child] : *table) {
        const std::string name = child_path(path, key.str());
        if (!asked.contains(&child)) return fail(Errc::invalid, "{}: unknown key {}", where(child), name);
        if (Result<> checked = check_all_asked(child, name); !checked) return checked;
      }
    } else if (node.is_array_of_tables()) {
      for (const toml::node& item : *node.as_array()) {
        if (Result<> checked = check_all_asked(item, path); !checked) return checked;
      }
    }
    return {};
  }
};

struct TomlTable::Place {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;
  std::string path;

  const toml::node* ask(std::string_view key) const {
    const toml::node* node = table->get(key);
    if (node != nullptr) document->asked.insert(node);
    return node;
  }

  TomlTable enter(const toml::table* child, std::string_view key) const {
    return TomlTable(std::make_shared<Place>(Place{document, child, child_path(path, key)}));
  }
};

Result<TomlTable> TomlTable::load(const fs::path& file) {
  return read_file(file, kMaxFile).and_then([&](const std::string& text) { return parse(text, file); });
}

Result<TomlTable> TomlTable::parse(std::string_view text, const fs::path& file) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return fail(Errc::invalid, "{} is UTF-16; save it as UTF-8", file.string());
  }
  if (const auto line = find_deep_key(text)) {
    return fail(Errc::invalid, "{}:{}: a key has more than {} dotted parts", file.string(), *line,
                kMostKeyParts);
  }
  auto document = std::make_shared<Document>();
  document->file = file;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail(Errc::invalid, "{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
  return TomlTable(std::make_shared<Place>(Place{document, &document->root, ""}));
}

template <class T>
std::optional<T> TomlTable::find(std::string_view key) const {
  const toml::node* node = place_->ask(key);
  if (node == nullptr) return std::nullopt;
  Result<T> value = convert<T>(*node, place_->document->file);
  if (value) return std::move(*value);
  reject(key, value.error().message);
  return std::nullopt;
}

// NOLINTBEGIN(bugprone-macro-parentheses): T is a type.
#define KEEL_TOML_TYPE(T)                                            \
  template std::optional<T> TomlTable::find(std::string_view) const; \
  template std::optional<std::vector<T>> TomlTable::find(std::string_view) const;
// NOLINTEND(bugprone-macro-parentheses)
KEEL_TOML_TYPE(bool)
KEEL_TOML_TYPE(int64_t)
KEEL_TOML_TYPE(uint64_t)
KEEL_TOML_TYPE(uint32_t)
KEEL_TOML_TYPE(double)
KEEL_TOML_TYPE(std::string)
KEEL_TOML_TYPE(Address)
KEEL_TOML_TYPE(fs::path)

size_t TomlTable::one_of(std::string_view key, const std::vector<std::string_view>& choices,
                         std::optional<size_t> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const auto found = std::ranges::find(choices, get<std::string>(key));
  if (found != choices.end()) return found - choices.begin();
  reject(key, fmt::format("must be one of: {}", fmt::join(choices, ", ")));
  return 0;
}

std::string TomlTable::name(std::string_view key) const {
  auto text = get<std::string>(key);
  if (!limits::valid_name(text)) reject(key, fmt::format("must be {}", limits::kNameRule));
  return text;
}

TomlTable TomlTable::table(std::string_view key) const {
  const toml::node* node = place_->ask(key);
  if (node != nullptr && node->is_table()) return place_->enter(node->as_table(), key);
  if (node != nullptr) reject(key, "must be a table");
  return place_->enter(&place_->document->empty, key);
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  std::vector<TomlTable> all;
  const toml::node* node = place_->ask(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return all;
  if (!node->is_array_of_tables()) {
    reject(key, fmt::format("must be a list of tables, each headed [[{}]]", key));
    return all;
  }
  for (const toml::node& item : *node->as_array()) all.push_back(place_->enter(item.as_table(), key));
  return all;
}

bool TomlTable::has(std::string_view key) const { return place_->table->contains(key); }

bool TomlTable::is_text(std::string_view key) const { return (*place_->table)[key].is_string(); }
bool TomlTable::is_list(std::string_view key) const { return (*place_->table)[key].is_array(); }
bool TomlTable::is_table(std::string_view key) const { return (*place_->table)[key].is_table(); }

std::vector<std::string> TomlTable::keys() const {
  std::vector<std::string> all;
  for (const auto& [key, value] : *place_->table) all.emplace_back(key.str());
  return all;
}

void TomlTable::reject(std::string_view key, std::string_view why) const {
  Document& document = *place_->document;
  const toml::node* node = place_->ask(key);
  if (document.fault) return;
  const std::string where = document.where(node != nullptr ? *node : *place_->table);
  document.fault = Error{Errc::invalid, fmt::format("{}: {} {}", where, child_path(place_->path, key), why)};
}

Result<> TomlTable::finish() const {
  const Document& document = *place_->document;
  Result<> checked = document.check_all_asked(document.root, "");
  if (!document.fault) return checked;
  if (checked) return tl::unexpected(*document.fault);
  return fail(Errc::invalid, "{}\n{}", checked.error().message, document.fault->message);
}

std::string toml_quote(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace keel
