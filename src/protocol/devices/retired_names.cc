#include "protocol/devices/retired_names.h"

namespace keel {
namespace {

// Far more than one census retires. A name takes about 50 bytes with its part of the index.
constexpr size_t kKeptFree = 64 * MiB;

std::string key_of(RetiredNames::Print name) {
  return std::string(bytes_of(name.plain)).append(bytes_of(name.secret));
}

}  // namespace

RetiredNames::RetiredNames(Journal& journal, PageCache& pages, std::function<uint64_t()> draw)
    : journal_(journal), table_(Table::Name::retired_names, journal, pages, std::move(draw)) {}

bool RetiredNames::is_full() const { return table_.room() < kKeptFree; }

void RetiredNames::add(Print name, Owner owner) {
  // Only a forged export has no room here.
  if (table_.room() > MiB) table_.add(key_of(name), bytes_of(owner));
}

bool RetiredNames::is_anothers(Print name, std::string_view owner) {
  const std::optional<Table::Entry> entry = table_.find(key_of(name));
  const Owner last = entry ? start_of<Owner>(entry->value()) : kNobody;
  return last != kNobody && last != hash_of(owner);
}

// Names are retired in great batches, which no request should have to index.
void RetiredNames::keep_up() {
  if (table_.is_caught_up()) return;
  table_.catch_up();
  journal_.touch();  // Or an idle VM would leave the same work to each of its holders.
}

}  // namespace keel
