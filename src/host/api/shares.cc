#include "host/api/shares.h"

#include <algorithm>

#include "base/bytes.h"

namespace keel::host {
namespace {

// An answer can be some MiB, and a request that is passed on takes one of 256 connections to the other host.
constexpr size_t kMostForViewers = 96;
constexpr uint64_t kMostBytes = 1 * GiB;
// A larger root counts as this much, so that there is one at a time.
constexpr uint64_t kMostForOne = kMostBytes / 4 * 3;

struct Bound {
  const char* name;
  uint64_t most;
};
// By use, for each kind of caller. Clients' look-ups and viewers leave operators 96 of those connections.
constexpr std::array<Bound, 3> kBounds{
    {{"unread answers", 256 * MiB}, {"programs and roots", 2 * GiB}, {"searches for VMs", 64}}};

}  // namespace

struct Shares::Place {
  Place(Shares& owner, Share& of, const std::string& holder, uint64_t body)
      : shares(owner), share(of), held(of.by_holder.try_emplace(holder).first), bytes(body) {
    ++share.all.open;
    ++held->second.open;
    shares.bytes_ += bytes;
  }
  Place(const Place&) = delete;
  ~Place() {
    const std::scoped_lock lock(shares.mutex_);
    shares.bytes_ -= bytes;
    for (Held* each : {&share.all, &held->second}) {
      --each->open;
      std::ranges::transform(each->amounts, amounts, each->amounts.begin(), std::minus());
    }
    if (held->second.open == 0) share.by_holder.erase(held);
  }

  Shares& shares;
  Share& share;
  const std::map<std::string, Held>::iterator held;
  const uint64_t bytes;
  decltype(Held::amounts) amounts{};
};

Shares::Shares(size_t connections)
    : shares_{{{"clients", connections / 8 * 5},
               {"viewers", std::min(connections / 16, kMostForViewers)},
               {"operators", connections / 4}}} {}

Result<std::shared_ptr<void>> Shares::take(Kind kind, const std::string& holder, uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  Share& share = shares_.at(static_cast<size_t>(kind));
  if (share.all.open >= share.most)
    return fail(Errc::busy, "this host has too many open requests of {}; try again", share.name);
  // The last quarter is kept for holders that have little.
  if (const auto held = share.by_holder.find(holder); share.all.open >= share.most / 4 * 3 &&
                                                      held != share.by_holder.end() &&
                                                      held->second.open >= share.most / 16)
    return fail(Errc::busy, "this host has too many open requests of {}; try again", holder);
  bytes = std::min(bytes, kMostForOne);
  if (bytes_ + bytes > kMostBytes)
    return fail(Errc::busy, "this host has too many uploads and exports under way; try again");
  return std::make_shared<Place>(*this, share, holder, bytes);
}

Result<> Shares::hold(const std::weak_ptr<void>& place, Use use, uint64_t amount) {
  const auto taken = std::static_pointer_cast<Place>(place.lock());
  if (!taken) return {};
  const auto index = static_cast<size_t>(use);
  const std::scoped_lock lock(taken->shares.mutex_);
  uint64_t& of_all = taken->share.all.amounts.at(index);
  uint64_t& of_holder = taken->held->second.amounts.at(index);
  const auto [name, most] = kBounds.at(index);
  if (of_all >= most || of_holder >= most / 4 * 3) {
    return fail(Errc::busy, "this host has too many {} of {}; try again", name,
                of_all >= most ? taken->share.name : taken->held->first);
  }
  for (uint64_t* total : {&of_all, &of_holder, &taken->amounts.at(index)}) *total += amount;
  return {};
}

}  // namespace keel::host
