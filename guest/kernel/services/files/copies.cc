#include "kernel/services/files/copies.h"

#include "files/copying.h"
#include "kernel/process.h"
#include "kernel/services/files/mount.h"
#include "kernel/threads.h"
#include "protocol/program/image_variables.h"

namespace keel::kernel {
namespace {

using State = files::CopyReceiver::State;

// A step that takes longer has mostly waited for the replicas.
constexpr int64_t kLongestRest = 250'000;

std::optional<files::CopyReceiver> receiver;
std::optional<CopyVerdict> unsent;
std::string buffer;  // Only while there are pieces.

void step();
Timer timer(step);

void tidy() try { receiver->tidy(); } catch (const Failure& failure) {
  if (failure.error == ENOMEM) throw std::bad_alloc();
  note("the file system is damaged: what a copy has left cannot be removed");
  receiver->end_tidying();
}

// False if the runner had none. It says when it has.
bool take_piece() {
  std::array<char, 16> start;  // With no memory, enough to tell whom to refuse.
  std::span<char> room = start;
  try {
    buffer.resize(files::kLargestPiece);
    room = buffer;
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
  }
  const bool amid_copy = receiver->state() == State::receiving;
  const int64_t size = call_runner(vm::KernelCall::take_piece, room.data(), room.size(), amid_copy);
  if (size == -ECANCELED) {
    receiver->cancel();
  } else if (size > 0) {
    // The program's permissions do not bind an operator.
    const auto check_search = std::exchange(volume().check_search, nullptr);
    unsent = receiver->take({room.data(), static_cast<size_t>(size)});
    volume().check_search = check_search;
  } else {
    if (!amid_copy) std::string().swap(buffer);
    return false;
  }
  return true;
}

// The program's threads get as much time as the copy does.
void step() {
  const int64_t began = now();
  if (unsent) {
    const std::string verdict = encode(*unsent);
    keel_reply(kKernelsTicket, verdict.data(), verdict.size());
    unsent.reset();
  } else if (receiver->state() == State::untidy) {
    tidy();
  } else if (!take_piece()) {
    return;
  }
  free_orphans();
  const int64_t ended = now();
  timer.set(ended + (has_ready_thread() ? std::min(ended - began, kLongestRest) : 0));
}

}  // namespace

void await_copies() {
  std::vector<uint32_t> owner = ids_in(launch().variable(kUserVariable).value_or(kRootsIds));
  owner.resize(2);
  receiver.emplace(volume(), owner[0], owner[1]);
  for (; receiver->state() == State::untidy; free_orphans()) tidy();
  piece_watcher = [] { timer.set(0); };
}

}  // namespace keel::kernel
