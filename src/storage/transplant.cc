#include "storage/transplant.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <random>

#include "base/time.h"
#include "storage/disk_store.h"
#include "storage/thread_workers.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr uint32_t kListedPages = 64 * 1024;  // At a time.
constexpr size_t kCopiedPages = 1024;
constexpr Duration kLongestFull = 5s;  // A sweep may yet make room.

uint64_t random_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

class Transplanter {
 public:
  Result<> open(std::shared_ptr<FileSystem> from, std::shared_ptr<FileSystem> to, const std::string& owner) {
    const Options options{.settings = {.owner = owner},
                          .scrub_bytes_per_s = 0,
                          .on_failure = [this](const std::string& why) { failure_ = why; }};
    const auto open_into = [&](OpenedStore& opened, std::shared_ptr<FileSystem> files) {
      return open_store(std::move(files), make_thread_workers(loop_.get_executor()), options, random_number())
          .map([&](OpenedStore fresh) { opened = std::move(fresh); });
    };
    KEEL_TRY(open_into(from_, std::move(from)));
    return open_into(to_, std::move(to));
  }

  Result<> move(VmId vm) {
    const std::vector<RecoveredReplica>& all = from_.recovered.replicas;
    const auto replica = std::ranges::find(all, vm, [](const auto& each) { return each.meta.vm; });
    if (replica == all.end() || replica->meta.copying_over) return fail(Errc::corrupt, "it is damaged");
    if (Result<> copied = copy(*replica); !copied) {
      std::ignore = wait([&](auto done) { to_.store->remove(vm, done); });
      return copied;
    }
    // No crash may leave the id in both stores, or the forsaken one could return as an old disk.
    KEEL_TRY(wait([&](auto done) { from_.store->remove(vm, done); }));
    ReplicaMeta meta = replica->meta;
    meta.salt ^= from_.recovered.identity.id.value ^ to_.recovered.identity.id.value;
    return wait([&](auto done) { to_.store->save(meta, done); });
  }

 private:
  // Runs the stores until the call that `start` makes is done.
  template <class Start>
  Result<> wait(Start start) {
    const auto done = std::make_shared<bool>();
    start([done] { *done = true; });
    for (Time had_room = std::chrono::steady_clock::now(); !*done; loop_.run_one_for(kLongestFull)) {
      const Time now = std::chrono::steady_clock::now();
      if (!failure_.empty()) return fail(Errc::io, "{}", failure_);
      if (!to_.store->stats().full && !from_.store->stats().full) had_room = now;
      if (now - had_room >= kLongestFull) return fail(Errc::busy, "the disk is full");
    }
    return {};
  }

  template <class T, class Start>
  Result<T> ask(Start start) {
    const auto answer = std::make_shared<Result<T>>();
    KEEL_TRY(wait([&](auto done) {
      start([answer, done](Result<T> got) {
        *answer = std::move(got);
        done();
      });
    }));
    return std::move(*answer);
  }

  // It leaves a whole replica under an id of its own.
  Result<> copy(const RecoveredReplica& replica) {
    ReplicaMeta meta = replica.meta;
    meta.salt = random_number();
    const VmId vm = meta.vm;
    const ReplicaMeta empty{
        .vm = vm, .name = meta.name, .sizes = meta.sizes, .salt = meta.salt, .copying_over = 0};
    KEEL_TRY(wait([&](auto done) { to_.store->remove(vm, done); }));
    KEEL_TRY(wait([&](auto done) { to_.store->save(empty, done); }));
    KEEL_TRY(wait([&](auto done) { to_.store->begin_copy(vm, replica.applied, done); }));
    for (const Space space : kSpaces) {
      const uint64_t pages = meta.sizes.pages(space);
      for (uint64_t first = 0; first < pages; first += kListedPages) {
        const auto count = static_cast<uint32_t>(std::min<uint64_t>(kListedPages, pages - first));
        KEEL_TRY(copy_pages(vm, {space, static_cast<uint32_t>(first), count}));
      }
    }
    for (const Checkpoint& checkpoint : replica.log)
      KEEL_TRY(wait([&](auto done) { to_.store->append(vm, checkpoint, done); }));
    return wait([&](auto done) { to_.store->save(meta, done); });
  }

  Result<> copy_pages(VmId vm, PageRange range) {
    const auto sums =
        ask<std::vector<uint64_t>>([&](auto done) { from_.store->read_sums(vm, range, {}, done); });
    KEEL_TRY(sums);
    for (uint32_t at = 0; at < range.count;) {
      std::vector<uint32_t> pages;
      for (; at < range.count && pages.size() < kCopiedPages; ++at) {
        if ((*sums)[at] != 0) pages.push_back(range.first + at);
      }
      if (pages.empty()) break;
      const auto changes =
          ask<Bytes>([&](auto done) { from_.store->read_pages(vm, range.space, pages, done); });
      KEEL_TRY(changes);
      KEEL_TRY(wait([&](auto done) { to_.store->write_pages(vm, *changes, done); }));
    }
    return {};
  }

  boost::asio::io_context loop_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy_{loop_.get_executor()};
  std::string failure_;
  OpenedStore from_;
  OpenedStore to_;
};

}  // namespace

std::map<VmId, std::string> transplant(const std::set<VmId>& vms, std::shared_ptr<FileSystem> from,
                                       std::shared_ptr<FileSystem> to, const std::string& owner) {
  Transplanter transplanter;
  const Result<> opened = transplanter.open(std::move(from), std::move(to), owner);
  std::map<VmId, std::string> left;
  for (const VmId vm : vms) {
    const Result<> moved = opened.and_then([&] { return transplanter.move(vm); });
    if (!moved) left[vm] = moved.error().message;
  }
  return left;
}

}  // namespace keel::storage
