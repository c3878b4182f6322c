#include "host/revocation_file.h"

#include <algorithm>
#include <sstream>

#include "host/durable_file.h"

namespace keel::host {

Json json_of(const Revocation& revocation) {
  return {{"holder", revocation.holder},
          {"issued_until_ns", revocation.issued_until_ns},
          {"keep", revocation.kept}};
}

std::string lines_of(const std::set<Revocation>& all) {
  std::string lines;
  for (const Revocation& revocation : all) lines += to_text(json_of(revocation)) + "\n";
  return lines;
}

std::set<Revocation> revocations_in(const std::string& lines) {
  std::set<Revocation> all;
  std::istringstream text(lines);
  for (std::string line; std::getline(text, line);) {
    Json in = parse_json(line).value_or(Json());
    if (in.is_object() && in["holder"].is_string() && in["issued_until_ns"].is_number_integer() &&
        in["keep"].is_string())
      all.insert({in["holder"], in["issued_until_ns"], in["keep"]});
  }
  return all;
}

std::set<Revocation> lacking(const std::set<Revocation>& all, const std::set<Revocation>& present) {
  std::set<Revocation> rest;
  std::ranges::set_difference(all, present, std::inserter(rest, rest.end()));
  return rest;
}

RevocationFile::RevocationFile(const std::filesystem::path& folder, Revocations& revoked)
    : file_(absolute(folder / "revoked.jsonl")),
      revoked_(revoked),
      saved_(revocations_in(read_all_lines(file_, kMostRevokedBytes).value_or(""))) {
  revoked.add(saved_);
}

Result<> RevocationFile::save() {
  const std::set<Revocation> fresh = lacking(revoked_.list(), saved_);
  if (fresh.empty()) return {};
  // The empty line ends one that was torn.
  return append_durably(file_, "\n" + lines_of(fresh)).map([&](uint64_t) {
    saved_.insert(fresh.begin(), fresh.end());
  });
}

}  // namespace keel::host
