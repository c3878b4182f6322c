#include "backup/revocation_copies.h"

#include "backup/object.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

constexpr size_t kListedAtOnce = 1000;

// It has no dot, and so is no VM's.
std::string folder_of(const std::string& authority) { return "revoked-" + authority; }

Result<std::set<std::string>> names_in(ObjectStore& store, const std::string& folder) {
  std::set<std::string> names;
  for (bool more = true; more;) {
    const Result<Listing> page = store.list(folder, names.empty() ? "" : *names.rbegin(), kListedAtOnce);
    KEEL_TRY(page);
    for (const Listing::Entry& entry : page->entries) names.insert(entry.name);
    more = page->more;
  }
  return names;
}

}  // namespace

Result<> store_revocations(ObjectStore& store, const std::vector<std::string>& authorities,
                           const std::vector<std::string>& lines) {
  for (const std::string& authority : authorities) {
    const Result<std::set<std::string>> stored = names_in(store, folder_of(authority));
    KEEL_TRY(stored);
    for (const std::string& line : lines) {
      if (!stored->contains(hash_of(line))) KEEL_TRY(store.put(folder_of(authority), hash_of(line), line));
    }
  }
  return {};
}

Result<std::string> read_revocations(ObjectStore& store, const std::vector<std::string>& authorities) {
  std::string lines;
  for (const std::string& authority : authorities) {
    const std::string folder = folder_of(authority);
    const Result<std::set<std::string>> names = names_in(store, folder);
    KEEL_TRY(names);
    for (const std::string& name : *names) {
      const Result<std::string> line = store.get(folder, name);
      KEEL_TRY(line);
      if (hash_of(*line) != name) {
        return fail(Errc::corrupt, reason::kObjectDamaged,
                    "the revocation {}/{} is damaged. Remove it, and revoke its holder again", folder, name);
      }
      lines += *line;
    }
  }
  return lines;
}

}  // namespace keel::backup
