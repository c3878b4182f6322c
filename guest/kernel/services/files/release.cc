#include "kernel/services/files/release.h"

#include "base/codec.h"
#include "files/copying.h"
#include "files/staging.h"
#include "kernel/process.h"
#include "kernel/services/files/mount.h"
#include "vm/executable.h"

namespace keel::kernel {
namespace {

constexpr int kMostNotes = 50;

void note_kept(const std::string& path) {
  static int count = 0;
  if (++count > kMostNotes) return;
  note(files::place_of(volume(), path).inode != 0
           ? "kept " + path + ", which the guest has written, in place of the release's"
           : "left out " + path + ", which the guest has had before, and removed");
}

void note_switching() { call_runner(vm::KernelCall::switching); }

void answer(std::string_view bytes) {
  for (size_t at = 0; at < bytes.size(); at += KEEL_MAX_REPLY)
    keel_reply(kKernelsTicket, &bytes[at], std::min<size_t>(bytes.size() - at, KEEL_MAX_REPLY));
}

void run_errand(size_t size, const std::string& release) {
  const auto errand = Decoder({nullptr, readable(vm::kPieBase, size)}).next<files::Errand>();
  if (errand.ask == files::Ask::copy_out) {
    files::PieceWriter out(
        [](std::string_view piece) { keel_reply(kKernelsTicket, piece.data(), piece.size()); });
    files::send_copy(volume(), std::string(errand.parcel.view()), out);
  } else if (errand.ask == files::Ask::has_copy) {
    const auto [id, name] = Decoder(errand.parcel).next<files::CopyQuestion>();
    if (const auto verdict = files::find_copy(volume(), id, name)) answer(encode(*verdict));
  } else {
    answer(files::run_errand(volume(), errand, release, note_kept, note_switching));
  }
  if (errand.ask != files::Ask::lay) exit_guest(0);
}

}  // namespace

void take_release() try {
  const std::string release = launch().variable(vm::kReleaseVariable).value_or("");
  vm::Region region;
  call_runner(vm::KernelCall::region_at, vm::page_of(vm::kPieBase), &region);
  if ((region.kind & vm::kMapped) == 0) {
    files::ReleaseStore store(volume(), note_switching);
    if (!store.is_at_rest_in(release)) {
      const auto choices = FileChoices::from_text(launch().variable(kFileChoicesVariable).value_or(""));
      files::return_to_release(store, release, choices, note_kept);
    }
  } else {
    run_errand(region.pages.bytes(), release);
    forward(SYS_munmap, vm::kPieBase, region.pages.bytes());
  }
  call_runner(vm::KernelCall::root_laid);
} catch (const files::Rejection& rejection) {
  note(rejection.why);
  exit_guest(kCannotRun);
}

}  // namespace keel::kernel
