#include "host/api/levels.h"

#include "protocol/program/outlets.h"
#include "protocol/records/life_record.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

// The seal is read, since this host may not have heard of a rise yet.
void check_ninth_level(const Services& services, const std::string& wish, const Callback<>& done) {
  services.leases.get(kSealKey, [wish, done](const Result<Entry>& seal) {
    if (!seal) return done(pass_on(seal));
    if (decode_seal(*seal).level >= kNinthLevel) return done({});
    done(fail(Errc::conflict, reason::kOlderHost, "{} only after `keel host raise-level`", wish));
  });
}

}  // namespace

// An older holder would pass no packets.
void check_network_level(const Services& services, const Callback<>& done) {
  check_ninth_level(services, "VMs can have connections", done);
}

void check_outlets_level(const Services& services, const Environment& environment, const Callback<>& done) {
  if (!has_many_outlets(environment)) return done({});
  check_ninth_level(services, fmt::format("a program can have more than {} outlets", limits::kFewOutlets),
                    done);
}

}  // namespace keel::host
