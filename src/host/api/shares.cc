#include "host/api/shares.h"

#include <algorithm>

#include "base/bytes.h"

namespace keel::host {
namespace {

// An answer can be some MiB, and a request that is passed on takes one of 256 connections to the other host.
constexpr size_t kMostForViewers = 96;
constexpr uint64_t kMostBytes = 1 * GiB;

}  // namespace

Shares::Shares(size_t connections)
    : shares_{{{"clients", connections / 8 * 5},
               {"viewers", std::min(connections / 16, kMostForViewers)},
               {"operators", connections / 4}}} {}

Result<std::shared_ptr<void>> Shares::take(Kind kind, const std::string& holder, uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  Share& share = shares_.at(static_cast<size_t>(kind));
  if (share.open >= share.most)
    return fail(Errc::busy, "this host has too many open requests of {}; try again", share.name);
  // The last quarter is kept for holders that have little.
  if (const auto held = share.by_holder.find(holder);
      share.open >= share.most / 4 * 3 && held != share.by_holder.end() && held->second >= share.most / 16)
    return fail(Errc::busy, "this host has too many open requests of {}; try again", holder);
  if (bytes_ + bytes > kMostBytes)
    return fail(Errc::busy, "this host has too many uploads and exports under way; try again");
  ++share.open;
  bytes_ += bytes;
  const auto held = share.by_holder.try_emplace(holder).first;
  ++held->second;
  return std::shared_ptr<void>(nullptr, [this, &share, held, bytes](void*) {
    const std::scoped_lock again(mutex_);
    --share.open;
    bytes_ -= bytes;
    if (--held->second == 0) share.by_holder.erase(held);
  });
}

}  // namespace keel::host
