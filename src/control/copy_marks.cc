#include "control/copy_marks.h"

namespace keel::copy_marks {
namespace {

// A mark goes from absent to one copy's to shared, and never back.
constexpr const char* kShared = R"({"format":1,"shared":true})";

std::string only(VmId copy) { return fmt::format(R"({{"format":1,"only":"{}"}})", to_hex(copy.value)); }
std::string key_of(VmId original) { return "/keel/copied/" + to_hex(original.value); }

void share_from(LeaseStore& leases, VmId original, Revision revision, Callback<> done) {
  leases.swap(key_of(original), revision, kShared,
              [&leases, original, done = std::move(done)](const Result<Swapped>& swapped) {
                if (!swapped) return done(pass_on(swapped));
                if (swapped->now.value == kShared) return done({});
                share_from(leases, original, swapped->now.revision, done);
              });
}

}  // namespace

void find_other(LeaseStore& leases, VmId original, VmId copy, std::vector<VmId> sole, Callback<bool> done) {
  if (sole.empty()) {
    return leases.get(key_of(original), [copy, done = std::move(done)](const Result<Entry>& mark) {
      done(mark.map([&](const Entry& found) { return found.revision != 0 && found.value != only(copy); }));
    });
  }
  const VmId ancestor = sole.back();
  sole.pop_back();
  leases.get(key_of(ancestor), [&leases, original, copy, sole = std::move(sole),
                                done = std::move(done)](const Result<Entry>& mark) {
    if (!mark) return done(pass_on(mark));
    mark->value == kShared ? done(true) : find_other(leases, original, copy, sole, done);
  });
}

void mark_first(LeaseStore& leases, VmId original, VmId copy, Callback<> done) {
  leases.swap(
      key_of(original), 0, only(copy), [copy, done = std::move(done)](const Result<Swapped>& swapped) {
        if (!swapped) return done(pass_on(swapped));
        swapped->now.value == only(copy) ? done({}) : done(fail(Errc::fenced, "another copy came first"));
      });
}

void mark_shared(LeaseStore& leases, VmId original, Callback<> done) {
  share_from(leases, original, 0, std::move(done));
}

}  // namespace keel::copy_marks
