#include "protocol/devices/hostname_table.h"

#include "protocol/state/notes.h"
#include "protocol/wire/wire_schema.h"

namespace keel {
namespace {

// Hundreds of hostnames with the largest authorities. Beyond it, a refused host must read the lease store.
constexpr size_t kMostRecordBytes = 4 * MiB;

struct HostnameNote {
  VmId vm;
  HostnameTerms terms;
};

}  // namespace

KEEL_FIELDS(HostnameNote, (1, vm), (2, terms));

void HostnameTable::open(VmId own) {
  own_ = own;
  terms_.clear();
  record_bytes_ = 0;
  for (const std::string& hostname : all_hostnames()) {
    auto note = read_note<HostnameNote>(journal_.state(), extension::kHostname, hostname);
    record_bytes_ += note.terms.record.size();
    if (note.vm == own) terms_[hostname] = std::move(note.terms);
  }
}

bool HostnameTable::learn(HostnameTerms terms) {
  const std::string hostname = terms.edition.hostname;
  if (const HostnameTerms* known = find(hostname);
      known != nullptr && known->edition.changed_ns >= terms.edition.changed_ns)
    return false;
  record_bytes_ -=
      read_note<HostnameNote>(journal_.state(), extension::kHostname, hostname).terms.record.size();
  if (record_bytes_ + terms.record.size() > kMostRecordBytes) terms.record.clear();
  record_bytes_ += terms.record.size();
  journal_.record(as_note(extension::kHostname, hostname, HostnameNote{own_, terms}));
  terms_[hostname] = std::move(terms);
  return true;
}

const HostnameTerms* HostnameTable::find(std::string_view hostname) const {
  const auto found = terms_.find(hostname);
  return found != terms_.end() ? &found->second : nullptr;
}

bool HostnameTable::is_outdated(const HostnameEdition& edition) const {
  const HostnameTerms* known = find(edition.hostname);
  return known != nullptr && known->edition.changed_ns > edition.changed_ns;
}

std::vector<std::string> HostnameTable::all_hostnames() const {
  return note_keys(journal_.state(), extension::kHostname);
}

}  // namespace keel
