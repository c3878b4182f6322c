#include "host/api/levels.h"

#include "protocol/program/outlets.h"
#include "protocol/records/life_record.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

// The seal is read, since this host may not have heard of a rise yet.
void check_level(const Services& services, Version level, const std::string& wish, const Callback<>& done) {
  services.leases.get(kSealKey, [level, wish, done](const Result<Entry>& seal) {
    if (!seal) return done(pass_on(seal));
    if (decode_seal(*seal).level >= level) return done({});
    done(fail(Errc::conflict, reason::kOlderHost, "{} only after `keel host raise-level`", wish));
  });
}

}  // namespace

// An older holder would pass no packets.
void check_network_level(const Services& services, const Callback<>& done) {
  check_level(services, kNinthLevel, "VMs can have connections", done);
}

// An older holder would leave the next program under the old rules.
void check_release_rules_level(const Services& services, const Callback<>& done) {
  check_level(services, kTenthLevel, "TCP rules can change with a release", done);
}

void check_outlets_level(const Services& services, const Environment& environment, const Callback<>& done) {
  if (!has_many_outlets(environment)) return done({});
  check_level(services, kNinthLevel,
              fmt::format("a program can have more than {} outlets", limits::kFewOutlets), done);
}

}  // namespace keel::host
