#include "cli/root_sender.h"

#include "base/codec.h"
#include "protocol/limits.h"
#include "protocol/ports/program.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

constexpr Duration kQuestionTimeout = 3min;

struct Compared {
  files::Parcel parcel;
  files::Comparison comparison;
};

template <class Answer>
Result<Answer> ask(ApiClient& api, const std::string& target, const files::Parcel& parcel, size_t& traffic) {
  const HttpCall call{.method = "POST",
                      .target = target,
                      .body = encode(parcel),
                      .content_type = "application/octet-stream",
                      .timeout = kQuestionTimeout};
  Result<HttpResponse> response = api.call(call);
  // A question has no effect to be in doubt about.
  if (!response && response.error().code == Errc::unknown)
    return fail(Errc::unavailable, "{}", response.error().message);
  if (!response) return pass_on(response);
  traffic += call.body.size() + response->body.size();
  return decode<Answer>(Bytes(std::move(response->body)));
}

// Errc::not_found may also be from a host that is yet to be upgraded, and takes only an archive.
Result<Compared> compare(ApiClient& api, const std::string& vm, const files::Tree& tree,
                         const RootOptions& options, size_t& traffic) {
  const std::string target = vm_target(vm) + "/files";
  return ask<files::Inventory>(api, target, {}, traffic)
      .and_then([&](const files::Inventory& inventory) { return tree.differences(inventory, options); })
      .and_then([&](files::Parcel parcel) {
        return ask<files::Comparison>(api, target + "?compare=true", parcel, traffic)
            .map([&](files::Comparison found) {
              return Compared{std::move(parcel), std::move(found)};
            });
      });
}

Result<> check_size(const files::Parcel& parcel) {
  size_t bytes = 0;
  for (const files::Content& content : parcel.contents) {
    for (const files::Piece& piece : content.pieces) bytes += piece.literal.size();
  }
  if (bytes <= limits::kRootChanges) return {};
  return fail(Errc::too_large, "the root has {} MiB that the VM lacks, and a restart brings at most {} MiB",
              (bytes + MiB - 1) / MiB, limits::kRootChanges / MiB);
}

}  // namespace

// A program's name is a path only in a VM with a root. The host checks this too.
bool has_root(const Json& vm) {
  const Json& program = vm.at("program");
  return !program.is_null() && program.at("name").get<std::string>().starts_with('/');
}

Result<RootCheck> check_root(ApiClient& api, const std::string& vm, const files::Tree& tree,
                             const RootOptions& options) {
  size_t traffic = 0;
  Result<Compared> compared = compare(api, vm, tree, options, traffic);
  if (!compared) return pass_on(compared);
  return RootCheck{compared->comparison.changes, std::move(compared->comparison.conflicts)};
}

Result<Json> restart_with_root(ApiClient& api, VmSpec spec, const RestartOptions& restart,
                               const files::Tree& tree, const RootOptions& options, size_t* traffic) {
  size_t bytes = 0;
  spec.program.clear();
  if (Result<Compared> compared = compare(api, spec.name, tree, options, bytes)) {
    auto& [parcel, comparison] = *compared;
    if (!comparison.conflicts.empty())
      return fail(Errc::conflict, reason::kKeepsOldProgram, "{}{}", kKeepsOldProgram,
                  conflict_message(comparison.conflicts));
    // The same files under a new name would push out the release before.
    if (comparison.changes > 0 || files::root_of(parcel.base.value_or("")) != tree.id()) {
      tree.add_contents(parcel, comparison);
      if (const Result<> small = check_size(parcel); !small) return pass_on(small);
      spec.program = encode(parcel);
      spec.differences_of = tree.id();
    }
  } else if (compared.error().code == Errc::not_found && !options.whole && options.overwrite.empty()) {
    spec.program = tree.tar().view();
  } else {
    return pass_on(compared);
  }
  if (traffic != nullptr) *traffic += bytes + spec.program.size();
  return api.restart_vm(spec, restart);
}

}  // namespace keel::cli
