#include "protocol/records/names.h"

namespace keel {

Result<> check_names_its_vm(const Submission& submission, bool name_reused) {
  if (!name_reused || submission.is_question || (submission.vm_id && !submission.id_is_the_hosts)) return {};
  return fail(Errc::id_required,
              "an earlier VM may have been named {0} too, so a request must say which it is for. For a new "
              "request, get the id from GET /v1/vms/{0}/id, and send it in the header Keel-Vm-Id",
              submission.vm);
}

}  // namespace keel

namespace keel::names {
namespace {

constexpr const char* kTrustKey = "/keel/names-trusted";

std::string trusted_in(Era era) { return fmt::format(R"({{"era":{},"format":1}})", era.value); }
std::string delete_key(std::string_view name) { return fmt::format("/keel/deletes/{}", name); }
std::string used_key(std::string_view name) { return fmt::format("/keel/used-names/{}", name); }

// These keys only ever hold commands back, so a write that may yet land has done nothing that matters.
tl::unexpected<Error> unanswered(const Error& error) {
  return fail(Errc::unavailable, "no answer from the lease store: {}", error.message);
}

}  // namespace

void read_delete_mark(LeaseStore& leases, std::string_view name, Callback<std::string> done) {
  leases.get(delete_key(name), [done = std::move(done)](const Result<Entry>& entry) {
    entry ? done(entry->value) : done(unanswered(entry.error()));
  });
}

// Each mark holds the revision of the one before, so none comes twice. If the swap loses, another delete has
// renewed the mark since this one read it, which does as well.
void renew_delete_mark(LeaseStore& leases, std::string_view name, Callback<> done) {
  leases.get(delete_key(name), [&leases, done = std::move(done)](const Result<Entry>& entry) {
    if (!entry) return done(unanswered(entry.error()));
    leases.swap(
        entry->key, entry->revision, fmt::format(R"({{"follows":{},"format":1}})", entry->revision),
        [done](const Result<Swapped>& swapped) { swapped ? done({}) : done(unanswered(swapped.error())); });
  });
}

Entry while_delete_mark_is(std::string_view name, std::string mark) {
  return {delete_key(name), std::move(mark)};
}

void read_used(LeaseStore& leases, std::string_view name, Era era, Callback<bool> done) {
  leases.get(used_key(name), [&leases, era, done = std::move(done)](const Result<Entry>& note) {
    if (!note) return done(unanswered(note.error()));
    if (note->revision != 0 || era == Seal{}.era) return done(note->revision != 0);
    leases.get(kTrustKey, [era, done](const Result<Entry>& trust) {
      trust ? done(trust->value != trusted_in(era)) : done(unanswered(trust.error()));
    });
  });
}

void note_used(LeaseStore& leases, std::string_view name, Callback<> done) {
  leases.swap(used_key(name), 0, R"({"format":1})", [done = std::move(done)](const Result<Swapped>& swapped) {
    swapped ? done({}) : done(unanswered(swapped.error()));
  });
}

void trust_notes(LeaseStore& leases, Callback<> done) {
  leases.get(kSealKey, [&leases, done = std::move(done)](const Result<Entry>& sealed) {
    if (!sealed) return done(unanswered(sealed.error()));
    if (decode_seal(*sealed).state != Seal::State::intact)
      return done(fail(Errc::conflict, "the lease store needs `keel lease-store rebuild` first"));
    leases.get(kTrustKey, [&leases, done, seal = *sealed](const Result<Entry>& old) {
      if (!old) return done(unanswered(old.error()));
      const std::string trusted = trusted_in(decode_seal(seal).era);
      leases.swap_if({seal}, kTrustKey, old->revision, trusted,
                     [done, trusted](const Result<Swapped>& swapped) {
                       if (!swapped) return done(pass_on(swapped));
                       if (swapped->now.value == trusted) return done({});
                       done(fail(Errc::conflict, "the lease store changed meanwhile, and nothing was done"));
                     });
    });
  });
}

}  // namespace keel::names
